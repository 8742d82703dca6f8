// Bounds when a process made the letters that it has yet to send, without a time for each. Deadlines wait by that
// (all/roll_call.hpp). Its defaults, which stand for the beginning of time, are always true.
#pragma once

#include <utility>

#include "base/ids.hpp"

namespace tandem::runtime {

struct UnsentAge {
    WallTime all_since;
    WallTime leaving_since;  // For those that leave the process's group.
    // All but so many of the first were made at `counted_at` or later.
    std::uint64_t counted = 0;
    WallTime counted_at;

    static UnsentAge beginning_at(WallTime now) { return {now, now, 0, now}; }

    void note_sent(std::uint64_t sent, std::uint64_t left, WallTime now) {
        if (left == 0) {
            *this = {};
        } else if (sent < counted) {
            counted -= sent;
        } else {
            all_since = std::exchange(counted_at, now);
            counted = left;
        }
    }

    friend bool operator==(const UnsentAge&, const UnsentAge&) = default;
};

}  // namespace tandem::runtime
