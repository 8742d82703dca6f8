// Which inputs are in a process's mail, and who waits for the answer to each. The first follows from the mail. The
// second is known only to a primary, and losing it costs only time, since a gateway also asks again now and then.
#pragma once

#include <map>
#include <optional>

#include "protocol/requests.hpp"

namespace tandem::runtime {

class InputsInMail {
public:
    struct Caller {
        Endpoint gateway;
        std::uint64_t id = 0;
        bool has_repeated = false;
    };
    using Id = std::pair<ProducerId, std::uint64_t>;  // With its number, which is zero for a key.

    void add(Id input) { callers_.emplace(input, std::nullopt); }
    void remove(Id input) {
        if (const auto found = callers_.find(input); found != callers_.end()) callers_.erase(found);
    }
    [[nodiscard]] bool contains(Id input) const { return callers_.contains(input); }

    // It replaces any earlier one.
    void set_caller(Id input, Caller caller) {
        if (const auto found = callers_.find(input); found != callers_.end()) found->second = caller;
    }
    [[nodiscard]] std::optional<Caller> caller_of(Id input) const {
        const auto found = callers_.find(input);
        return found == callers_.end() ? std::nullopt : found->second;
    }

private:
    std::multimap<Id, std::optional<Caller>> callers_;
};

}  // namespace tandem::runtime
