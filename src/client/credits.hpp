// What the gateway in use allows this client to send to shards that are short of time, and who waits for more.
// It is empty while the cluster keeps up.
#pragma once

#include <deque>
#include <map>

#include "protocol/client_frames.hpp"

namespace tandem::client {

template <class Waiter>
class Credits {
public:
    struct Limit {
        std::uint64_t to = 0;
        std::uint64_t left = 0;
        std::deque<Waiter> line;

        // False if there is none left.
        bool spend() {
            if (left == 0) return false;
            --left;
            return true;
        }
    };

    // Null if the process may be sent any number of inputs.
    Limit* limit_on(std::string_view process) {
        if (limits_.empty()) return nullptr;
        const Point point = point_of(process);
        const auto later = limits_.upper_bound(point);
        if (later == limits_.begin()) return nullptr;
        Limit& limit = std::prev(later)->second;
        return point < limit.to ? &limit : nullptr;
    }

    // Gives the waiters their turns, for as long as the credit lasts. A waiter may join the line again.
    void grant(const to_client::Credit& credit, const auto& take_turn) {
        if (!credit.inputs) {
            const auto lifted = limits_.extract(credit.from);
            if (!lifted) return;
            for (const Waiter& waiter : lifted.mapped().line) take_turn(waiter);
            return;
        }
        Limit& limit = limits_.try_emplace(credit.from, Limit{.to = credit.to}).first->second;
        for (limit.left += *credit.inputs; limit.left != 0 && !limit.line.empty(); limit.line.pop_front())
            take_turn(Waiter(limit.line.front()));
    }

    void clear(const auto& leave_line) {
        for (const auto& [from, limit] : std::exchange(limits_, {})) {
            for (const Waiter& waiter : limit.line) leave_line(waiter);
        }
    }

private:
    std::map<std::uint64_t, Limit> limits_;  // By their first points.
};

}  // namespace tandem::client
