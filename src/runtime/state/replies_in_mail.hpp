// The asks whose replies wait in a process's mail, which may be too long to search.
#pragma once

#include <set>

#include "runtime/state/envelope.hpp"

namespace tandem::runtime {

class RepliesInMail {
public:
    // These two pass over any message that is no reply.
    void add(ByteView message) {
        if (const auto reply = envelope_in(message, Envelope::Kind::reply)) asks_.insert(reply->ask);
    }
    void remove(ByteView message) {
        if (const auto reply = envelope_in(message, Envelope::Kind::reply)) asks_.extract(reply->ask);
    }

    [[nodiscard]] bool has(std::uint64_t ask) const { return asks_.contains(ask); }

private:
    std::multiset<std::uint64_t> asks_;
};

}  // namespace tandem::runtime
