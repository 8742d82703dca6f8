// A node without its I/O: to_node frames go in and from_node frames come out. Each shard's state and outputs are a
// pure function of its snapshot and entries, however calls to `receive` and `work` are interleaved.
#pragma once

#include <functional>
#include <memory>

#include "base/spill.hpp"
#include "base/work.hpp"
#include "protocol/node_frames.hpp"
#include "protocol/requests.hpp"
#include "runtime/execute/activity.hpp"
#include "runtime/state/record_store.hpp"

namespace tandem {

class Module;

// Throws std::runtime_error if the module cannot be loaded. The copy that needed it then reports Damaged.
using ModuleSource = std::function<std::shared_ptr<const Module>(ModuleHash)>;

// Runs `make`, and from then on lets no handler change what that allocated. Null if `make` gives null.
using Sealer = std::shared_ptr<const void> (*)(const std::function<std::shared_ptr<const void>()>& make);

struct SnapshotOptions {
    std::size_t piece_bytes = std::size_t{256} << 10U;  // How much of a snapshot is written or loaded at a time.
    // Of their base. At 50, loading reads half as much again as the state, and saving writes three times what changed.
    std::uint64_t most_increments_percent = 50;
    Duration longest_replay = std::chrono::seconds(1);
    Instant (*clock)() =
        nullptr;  // For that. It is read twice for each entry, and only the sum counts, so it may be coarse.
};

// When a shard asks to be split.
struct SplitOptions {
    std::uint64_t large_bytes = std::uint64_t{64} << 20U;  // Beside its largest group.
    std::uint64_t key_bytes = std::uint64_t{512} << 20U;   // Of idempotency keys. A base passes through memory whole.
    Duration busy_for = std::chrono::seconds(10);          // Its entries have taken three quarters of that time.
    Duration (*cpu_time)() = nullptr;     // The node's. One that only waits for a core gains nothing from a split.
    std::uint32_t first_shard_count = 0;  // Filled in by the NodeCore.

    // A shard that no split can relieve then takes no new key.
    [[nodiscard]] std::uint64_t most_key_bytes() const { return 4 * key_bytes; }
};

struct NodeOptions {
    std::uint32_t shard_count = 0;  // Before any split.
    ModuleHash first_module{};      // What every shard runs until a deploy. Zero: no code, so inputs are refused.
    ModuleSource modules;
    Instant (*clock)() = nullptr;  // For pacing Ticks. It affects only what a primary proposes.
    NodeShelf* shelf = nullptr;
    SpillOptions spill;
    std::vector<std::uint64_t> distrusted;  // The ids of the chores in which earlier nodes died.
    SnapshotOptions snapshots;
    SplitOptions splits;
    Sealer seal = nullptr;  // For shared tables.
    ColdOptions cold;
    // The processor time that handlers have used, which may rise in coarse steps. Without it no event is told to wait.
    const std::atomic<Duration>* handler_time = nullptr;
    std::function<void(work::Task)> on_task = [](work::Task /*untimed*/) {};  // Before each piece of work.
    // Called after each entry, with its size, for the time that a simulator says it took.
    std::function<Duration(std::size_t)> simulated_time;
    bool checks_indexes = false;  // For tests, since it takes longer than the entries do. See state/index_check.hpp.
};

class NodeCore {
public:
    explicit NodeCore(const NodeOptions& options);
    NodeCore(const NodeCore&) = delete;
    NodeCore& operator=(const NodeCore&) = delete;
    ~NodeCore();

    // Takes the whole to_node frames at the start of `frames` and returns how many bytes they were. It obeys them at
    // once, except that a shard that has had its fair share of this call queues the rest of its orders for `work`.
    std::size_t receive(ByteView frames, Buffer& out);

    [[nodiscard]] bool has_backlog() const;
    // Gives each shard with queued orders one more share, writes a piece of each snapshot, and loads a piece of one.
    // While the node is behind, only what `runtime/work_order.hpp` lets go on has its turn.
    void work(Buffer& out);

    [[nodiscard]] bool leads_any() const;

    // Whether a shard, or much of one, has been dropped and its memory freed since the last call.
    bool take_dropped();

    [[nodiscard]] const Activity& activity() const;

    [[nodiscard]] const ProcessMemory& memory() const;
    // In place of ColdOptions::memory_bytes.
    void set_memory_budget(std::uint64_t bytes);

private:
    class Shards;
    std::unique_ptr<Shards> shards_;
};

}  // namespace tandem
