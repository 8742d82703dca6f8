// The processes that have timers, awake or not. Each stands under a *rank*, which is the first 64 bits of a timer's
// key. That may be lower than its earliest timer's, and is put right only when it comes up. So ranks depend on history,
// but the order of firing does not.
#pragma once

#include "runtime/state/process_table.hpp"

namespace tandem::runtime {

class TimerQueue {
public:
    explicit TimerQueue(ProcessTable& processes) : processes_(processes) {}

    // Makes sure that the process comes up no later than its earliest timer.
    void enqueue(Process& process);
    // The same, for one that has just been given that timer.
    [[gnu::always_inline]] void enqueue(Process& process, TimerKey added) {
        if (!surely_ranks_above(added, process.timers.queued_rank)) enqueue(process);
    }
    // And no earlier, for one that is about to rest or be folded.
    void enqueue_exactly(Process& process);
    // The rank that this gives it.
    [[nodiscard]] static std::uint64_t earliest_rank_of(const TimerSet& timers);
    // Whether it would soon come up for a timer that has been put off. It is cheaper to put that right now, while its
    // record is in the cache, with `enqueue_exactly`.
    [[nodiscard]] static bool is_soon_stale(const Process& process, WallTime now) {
        constexpr Duration soon = std::chrono::milliseconds(1500);
        if (!surely_ranks_above({now + soon}, process.timers.queued_rank)) return false;
        const std::optional<TimerKey> earliest = process.timers.earliest();
        return !earliest || earliest->due > now + 2 * soon;
    }
    void remove(Process& process);
    // Takes out the processes whose earliest timers come no later than `last`, and wakes them. They are in the order of
    // those timers.
    std::vector<Process*> take_due(TimerKey last);
    // A `last` that lets at most that many processes through. Empty if the queue has no more. To be quick, it may
    // leave out timers that are due after `horizon`.
    [[nodiscard]] std::optional<TimerKey> cut(std::size_t most, WallTime horizon) const;
    // Starts to read the processes whose timers are due by then, unless they are very many.
    void prefetch_until(WallTime time);
    [[nodiscard]] std::uint64_t insertions() const { return insertions_; }
    [[nodiscard]] static bool comes_up_in_time(const Process& process);
    // No timer is due before this.
    [[nodiscard]] WallTime next_due() const;
    // For each timer that is set or repeats. Like ranks, this affects only when a primary asks for its Ticks.
    void note_delay(WallTime due, Duration delay) {
        if (delay < shortest_patient_delay) [[unlikely]]
            punctual_through_ = std::max(punctual_through_, due);
    }
    // Timers that are due later were set so long ahead that a few milliseconds mean little to them.
    [[nodiscard]] WallTime punctual_through() const { return punctual_through_; }

    // A rank has the time in microseconds, up to the year 2255, and then the highest bits of an id. Those are random,
    // so a Tick can take a share of the timers that are due at one instant.
    static constexpr unsigned id_bits_in_rank = 11;

private:
    static constexpr Duration shortest_patient_delay = std::chrono::seconds(1);

    static bool surely_ranks_above(TimerKey key, std::uint64_t rank) {
        return rank != LeastTree::none &&
               key.due.time_since_epoch().count() > static_cast<std::int64_t>(rank >> id_bits_in_rank);
    }
    // As `cut`, among those that share one rank, which are more than that.
    [[nodiscard]] TimerKey cut_within(std::uint64_t rank, std::size_t most) const;
    void set_rank(Process& process, std::uint64_t rank);

    ProcessTable& processes_;
    std::uint64_t insertions_ = 0;
    std::uint64_t prefetched_rank_ = 0;
    WallTime punctual_through_;
};

}  // namespace tandem::runtime
