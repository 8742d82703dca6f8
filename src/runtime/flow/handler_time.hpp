// The processor time that a node's handlers have used. The guard's timer adds to it in steps of 10 ms, whenever it
// interrupts one. So no event reads a clock, and a node that only waits for a core blames nobody.
#pragma once

#include <atomic>
#include <utility>

#include "base/ids.hpp"

namespace tandem::runtime {

class HandlerTime {
public:
    // As NodeOptions::handler_time.
    explicit HandlerTime(const std::atomic<Duration>* total) : total_(total != nullptr ? *total : no_time) {}

    [[nodiscard, gnu::always_inline]] Duration total() const { return total_.load(std::memory_order_relaxed); }
    // Whether the event that has just run is to be charged.
    [[nodiscard, gnu::always_inline]] bool has_sample() const { return total() != seen_; }
    // The time since the last one.
    Duration take_sample() {
        seen_ = total();
        return seen_ - std::exchange(taken_, seen_);
    }
    // Makes `has_sample` true, so that the end of an event needs only that one test.
    void ask_for_sample() { seen_ = Duration::min(); }

private:
    static constexpr std::atomic<Duration> no_time{};

    const std::atomic<Duration>& total_;
    Duration seen_{};
    Duration taken_{};
};

}  // namespace tandem::runtime
