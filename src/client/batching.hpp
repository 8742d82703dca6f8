// When a busy client's inputs leave (journal/one-beat.md). A packet costs a box tens of microseconds, and its inputs
// then wait for the cluster's beat anyway. So a client that polls without a pause, and has many inputs under way, sends
// a few times in each of their round trips and not in each poll. Their answers are sure to make it poll again.
#pragma once

#include <algorithm>
#include <utility>

#include "base/ids.hpp"

namespace tandem::client {

class Batching {
public:
    struct Queued {
        std::size_t inputs = 0;
        std::size_t bytes = 0;
        bool has_other_calls = false;
    };

    explicit Batching(Duration longest_hold) : longest_hold_(longest_hold) {}

    // In each turn. `answers` counts all so far, and `open` the inputs that await one, with those that are queued.
    // Returns the time until which nothing need be sent.
    Instant hold_until(Instant now, const Queued& queued, std::uint64_t answers, std::size_t open) {
        if (answers >= awaited_answers_) {
            const Duration round_trip = now - std::exchange(awaited_since_, now);
            hold_ = std::clamp((round_trip - quick_round_trip) / sends_in_round_trip, Duration{}, longest_hold_);
            awaited_answers_ = answers + open;
        }
        if (now - std::exchange(polled_at_, now) > 2 * longest_hold_ || open < queued.inputs + many_inputs)
            busy_since_ = now;
        const bool may_hold = now - busy_since_ >= busy_for && !queued.has_other_calls && queued.bytes < full_packet;
        return may_hold ? sent_at_ + hold_ : now;
    }
    void on_sent(Instant now) { sent_at_ = now; }

private:
    // A cluster in one zone answers within this time, and its short beat would not hide the holding.
    static constexpr Duration quick_round_trip{30'000};
    static constexpr int sends_in_round_trip = 3;
    static constexpr std::size_t many_inputs = 32;
    static constexpr std::size_t full_packet = std::size_t{32} << 10U;
    static constexpr Duration busy_for{100'000};

    Duration longest_hold_;
    Duration hold_{};
    std::uint64_t awaited_answers_ = 0;  // One round trip has passed once there are so many.
    Instant awaited_since_;
    Instant polled_at_;
    Instant busy_since_;
    Instant sent_at_;
};

}  // namespace tandem::client
