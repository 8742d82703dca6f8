// The TLS handshakes that wait for a gateway's thread. Each takes up to milliseconds, so they go one at a time, between
// the turns of the clients that are connected. When more come than it can do, the newest go first, since the oldest are
// the ones whose clients are about to give up (journal/handshakes-in-a-crowd.md).
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <deque>
#include <functional>

#include "base/ids.hpp"

namespace tandem::gateway {

class Handshakes {
public:
    // False if its client has left, so that it has taken no time.
    using Begin = std::function<bool()>;

    // `io` must not run once this has ended. A connection closes itself once it has waited for `patience`.
    Handshakes(boost::asio::io_context& io, Duration patience) : io_(io), patience_(patience) {}

    [[nodiscard]] bool empty() const { return waiting_.empty(); }
    void add(Begin begin, Instant now) {
        while (!waiting_.empty() && now - waiting_.front().since > patience_) waiting_.pop_front();
        waiting_.push_back({std::move(begin), now});
        take_a_turn_soon();
    }

private:
    static constexpr Duration longest_fair_wait = std::chrono::milliseconds(250);

    struct Waiting {
        Begin begin;
        Instant since;
    };

    void take_a_turn_soon() {
        if (waiting_.empty() || std::exchange(has_turn_, true)) return;
        boost::asio::post(io_, [this] {
            has_turn_ = false;
            while (!waiting_.empty() && !take_next()()) continue;
            take_a_turn_soon();
        });
    }
    Begin take_next() {
        const bool is_crowded = steady_now() - waiting_.front().since > longest_fair_wait;
        Begin next = std::move((is_crowded ? waiting_.back() : waiting_.front()).begin);
        is_crowded ? waiting_.pop_back() : waiting_.pop_front();
        return next;
    }

    boost::asio::io_context& io_;
    Duration patience_;
    std::deque<Waiting> waiting_;
    bool has_turn_ = false;
};

}  // namespace tandem::gateway
