// What a backup's node has yet to run, as the time that this would take it. That is what a take-over would wait for.
// The age of the oldest entry says little, since a second of the log usually replays in a few dozen milliseconds.
//
// While its box has no cores for its primaries, a backup *borrows* time: its node is given nothing. That ends at a hard
// bound, and it borrows no more until it has caught up and the shortage is over (journal/order-of-work.md).
#pragma once

#include "base/fifo.hpp"
#include "replication/tuning.hpp"

namespace tandem {

class ReplayDebt {
public:
    explicit ReplayDebt(const Tuning& tuning) : tuning_(tuning) {}

    void on_fed(LogIndex entry, std::size_t bytes) {
        unrun_.push_back({entry, bytes});
        unrun_bytes_ += bytes;
    }
    void on_executed(LogIndex through, Duration took, Instant now) {
        const std::size_t before = unrun_bytes_;
        for (; !unrun_.empty() && unrun_.front().entry <= through; unrun_.pop_front())
            unrun_bytes_ -= unrun_.front().bytes;
        const double kept = 1 / (1 + Seconds(took) / cost_memory);
        time_run_ = kept * time_run_ + took;
        bytes_run_ = kept * bytes_run_ + static_cast<double>(before - unrun_bytes_);
        ran_at_ = now;
    }
    void forget_node() {
        unrun_.clear();
        unrun_bytes_ = 0;
    }

    // `unfed` is the committed bytes that the node has not been given.
    bool borrows(bool do_primaries_lack_cores, std::size_t unfed, Instant now) {
        if (!do_primaries_lack_cores) {
            if (unrun_.empty()) borrows_until_.reset();
            return false;
        }
        if (!borrows_until_) borrows_until_ = now + longest_lag();
        if (time_owed(unfed) > tuning_.lag_that_slows / 2 || unfed > tuning_.kept_bytes / 2) borrows_until_ = now;
        return now < *borrows_until_;
    }

    // Its oldest entry fell due `lag` ago. If no backup is within this bound, the primary takes only a trickle.
    [[nodiscard]] bool is_too_large(Duration lag, Instant now) const {
        const Duration bound = tuning_.lag_that_slows;
        return lag > bound && (lag > longest_lag() || now - ran_at_ > bound || time_owed(0) > bound);
    }

private:
    using Seconds = std::chrono::duration<double>;
    struct Unrun {
        LogIndex entry{};
        std::size_t bytes = 0;
    };
    static constexpr Duration cost_memory = std::chrono::milliseconds(100);  // Of the node's work.

    // The cost of a byte can be far off, since a short Tick may run many timers.
    [[nodiscard]] Duration longest_lag() const { return 3 * tuning_.lag_that_slows; }
    [[nodiscard]] Seconds time_owed(std::size_t unfed) const {
        return time_run_ * static_cast<double>(unrun_bytes_ + unfed) / (bytes_run_ + 1);
    }

    const Tuning& tuning_;
    Fifo<Unrun> unrun_;
    std::size_t unrun_bytes_ = 0;
    Seconds time_run_{};
    double bytes_run_ = 0;
    Instant ran_at_;
    std::optional<Instant> borrows_until_;
};

}  // namespace tandem
