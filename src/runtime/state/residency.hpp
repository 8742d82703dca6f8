// Chooses which of a shard's processes rest, and moves the records of those that do out of runs that have emptied. All
// of this depends on timing and on the node's memory, and none of it affects execution.
//
// A process stays awake until the node is short of memory, so that a storm costs no waking and no fresh memory. The
// exception is a small one that takes several times as much awake, or that has only been started. If that wakes after a
// quiet while, it rests again at the end of the entry, while it is in the processor's cache. A settled one that
// has had an event is likewise settled again there, unless it is busy. And a small one is folded for as long as it is
// quiet.
#pragma once

#include "runtime/state/process_table.hpp"

namespace tandem::runtime {

struct ShardState;

class Residency {
public:
    explicit Residency(ShardState& shard) : shard_(shard) {}

    // Between two runs, while the processes that have just run are still in the cache. It moves none.
    void settle_stirred();
    // After each entry. It does a bounded amount of work.
    void tend(RecordStore& store);
    // For a node that is short of memory, whose shards may have no entries. `now` is the time of its latest. It reads
    // no record.
    void give_up_memory(RecordStore& store, WallTime now);
    // For a process that has just been loaded, or woken without an event. True if it now rests.
    bool rest_if_idle(std::size_t place, RecordStore& store);

    // For one whose state has been loaded since then.
    void fold_if_settled(std::size_t place, Folds::PatternNumber likely = 0);

    // Old runs may hold earlier records of a process that has been erased.
    void note_erasure() {
        has_erased_ = true;
        annexes_ = {};
    }
    [[nodiscard]] bool must_purge() const { return has_erased_ || purge_ != Purge::none; }
    // With each snapshot, since an erasure ends with one.
    void begin_purge();
    // Moves about so many bytes out of those runs. True once the file has nothing of them.
    bool purge_piece(std::size_t bytes);

private:
    enum class Purge : std::uint8_t { none, moving, wiping };

    [[nodiscard]] bool should_rest(const Process& process, bool is_quiet, const RecordStore& store) const;
    bool choose_form(std::size_t place, bool is_quiet, RecordStore& store);
    void keep_awake(Process& process, bool may_settle);
    void settle(std::size_t place);
    void tend_stirred(RecordStore& store);
    void unsettle_all();
    bool rest(Process& process, RecordStore& store);
    void look_at_awake(RecordStore& store, WallTime now);
    void fold_again(RecordStore& store);
    void look_at_settled(RecordStore& store, WallTime now, Duration passed);
    void recount(RecordStore& store);
    void plan_moves(bool only_condemned);
    void move_records(std::size_t bytes);

    ShardState& shard_;
    WallTime tended_at_;
    WallTime run_closed_at_;
    WallTime looked_at_;
    WallTime unsettled_at_;
    // Of the running entry: those that `settle_stirred` could not settle, and those whose timers' ranks are stale.
    std::vector<std::uint32_t> changed_in_form_;
    std::vector<std::uint32_t> soon_stale_;
    std::size_t next_place_ = 0;    // Of the lap through those that are unsettled.
    std::size_t next_settled_ = 0;  // Likewise.
    TimerSet::Annexes annexes_;
    std::vector<std::uint32_t> to_move_;  // Places. A removal may have given one to another process.
    WallTime moves_planned_at_;
    bool has_erased_ = false;
    Purge purge_ = Purge::none;
};

}  // namespace tandem::runtime
