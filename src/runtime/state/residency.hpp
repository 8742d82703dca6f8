// Chooses which of a shard's processes rest, and moves the records of those that do out of runs that have emptied. All
// of this depends on timing and on the node's memory, and none of it affects execution.
//
// A process that wakes after a quiet while rests again at the end of that entry, when it is still in the processor's
// cache. One that wakes again soon stays awake until it falls quiet. Only small processes gain by resting in memory, so
// the others stay awake until the node is short of it.
#pragma once

#include "runtime/state/process_table.hpp"

namespace tandem::runtime {

struct ShardState;

class Residency {
public:
    explicit Residency(ShardState& shard) : shard_(shard) {}

    // After each entry. It does a bounded amount of work.
    void tend(RecordStore& store);
    // For a node that is short of memory, whose shards may have no entries. `now` is the time of its latest. It reads
    // no record.
    void give_up_memory(RecordStore& store, WallTime now);
    // For a process that has just been loaded, or woken without an event. True if it now rests.
    bool rest_if_idle(std::size_t place, RecordStore& store);

    // Old runs may hold earlier records of a process that has been erased.
    void note_erasure() { has_erased_ = true; }
    [[nodiscard]] bool must_purge() const { return has_erased_ || purge_ != Purge::none; }
    // With each snapshot, since an erasure ends with one.
    void begin_purge();
    // Moves about so many bytes out of those runs. True once the file has nothing of them.
    bool purge_piece(std::size_t bytes);

private:
    enum class Purge : std::uint8_t { none, moving, wiping };

    [[nodiscard]] bool should_rest(const Process& process, bool is_quiet, const RecordStore& store) const;
    bool settle(std::size_t place, bool is_quiet, RecordStore& store);
    bool rest(Process& process, RecordStore& store);
    void look_at_awake(RecordStore& store, WallTime now);
    void recount(RecordStore& store);
    void plan_moves(bool only_condemned);
    void move_records(std::size_t bytes);

    ShardState& shard_;
    WallTime tended_at_;
    WallTime run_closed_at_;
    WallTime looked_at_;
    std::size_t next_slot_ = 0;           // In the index of those that are awake.
    std::vector<std::uint32_t> to_move_;  // Places. A removal may have given one to another process.
    WallTime moves_planned_at_;
    bool has_erased_ = false;
    Purge purge_ = Purge::none;
};

}  // namespace tandem::runtime
