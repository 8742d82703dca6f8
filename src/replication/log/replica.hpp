// One copy of a shard on this box, whatever its role: keeps the log, the disk and the node in step.
// The node's state is only ever a cache of snapshot and log, so every doubt about it has one cure: load it again.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replication/context.hpp"
#include "replication/log/log.hpp"
#include "replication/log/shard_clock.hpp"

namespace tandem {

struct ShardSnapshot {
    Position position;
    BinPtr state;
};

class Replica {
public:
    enum class State : std::uint8_t {
        empty,    // A joiner without a snapshot yet.
        reading,  // Waiting for the disk, to load the node again.
        live,
        faulted,  // A handler failed. Waiting for the primary's verdict.
        damaged,  // Diverged or unreadable. Waiting to be made a joiner.
    };

    Replica(LaneContext& lane, ShardId shard, NodeId node) : lane_(lane), shard_(shard), node_(node) {}

    [[nodiscard]] ShardId shard() const { return shard_; }
    [[nodiscard]] NodeId node() const { return node_; }
    [[nodiscard]] State state() const { return state_; }
    [[nodiscard]] const Log& log() const { return log_; }
    [[nodiscard]] LogIndex executed() const { return executed_; }
    [[nodiscard]] Generation load_generation() const { return load_generation_; }
    [[nodiscard]] const std::optional<event::Park>& fault() const { return fault_; }
    // The last committed entry that parks a process, as far as this copy has seen.
    [[nodiscard]] LogIndex latest_verdict() const { return latest_verdict_; }
    // About how long ago the node was given the oldest entry that it has not run.
    [[nodiscard]] Duration lag() const { return awaited_.empty() ? Duration{} : lane_.now - awaited_.front().since; }

    // What an entry logged now would show.
    [[nodiscard]] WallTime time() const { return clock_.read(lane_.wall, lane_.now); }
    void advance_clock_to(WallTime time) { clock_.advance_to(time, lane_.now); }

    // The log.
    void start_log_after(Position base) { log_.start_after(base); }
    void append(const Entry& entry, ByteView bytes);
    void cut_after(LogIndex index);
    void note_synced(WriteNumber through) { log_.note_synced(through); }
    void commit_through(LogIndex index);
    void catch_up();

    // The node. A primary executes ahead of the commit point; a backup never does.
    void start_empty();
    void execute_ahead(bool ahead);
    void reload();
    void mark_damaged(std::string_view why);
    // No copy that ran the entries up to here is left, so there is nobody to join if they now run otherwise.
    void excuse_through(LogIndex index) { excused_through_ = index; }
    void on_read(std::uint64_t ticket, const Holdings& holdings);
    void on(const from_node::Executed& executed);
    void on(const from_node::Faulted& faulted);
    void on(const from_node::Snapshot& snapshot);

    // Snapshots. One that came from another box is saved and loaded; `installed` tells when it is on disk.
    void install(const ShardSnapshot& snapshot);
    void on_snapshot_saved(Position position);
    [[nodiscard]] bool installed() const { return state_ != State::empty && !installing_; }
    void request_snapshot(bool to_save);
    [[nodiscard]] bool has_snapshot() const { return taken_.has_value(); }
    // Hands over a requested snapshot, once its last entry is committed.
    [[nodiscard]] bool has_snapshot_ready() const { return taken_ && taken_->position.index <= log_.committed(); }
    ShardSnapshot take_snapshot();

    // A handler that is not deterministic can fail on being replayed. Parking it then would take back sends that have
    // left, so this loads the shard again, a few times at most. False if the fault must stand.
    bool retry_what_ran_before();

private:
    // Entries that the node was given at about the same time.
    struct Awaited {
        LogIndex through{};
        Instant since;
    };

    void load(Position position, const BinPtr& snapshot);
    void feed();
    void save(const ShardSnapshot& snapshot);

    LaneContext& lane_;
    ShardId shard_;
    NodeId node_;
    State state_ = State::empty;
    bool ahead_ = false;
    bool snapshot_requested_ = false;
    bool snapshot_to_save_ = false;
    Generation load_generation_ = 0;
    Log log_;
    ShardClock clock_;
    WriteNumber last_write_ = 0;
    LogIndex fed_{};
    LogIndex executed_{};
    LogIndex ran_before_{};  // Committed and executed, before the last reload.
    std::map<Step, unsigned> retries_;
    Fifo<Awaited> awaited_;
    Instant replay_at_;
    std::vector<std::pair<LogIndex, event::Park>> uncommitted_parks_;
    std::optional<ShardSnapshot> taken_;
    std::optional<Position> installing_;
    std::uint64_t read_ticket_ = 0;
    std::vector<event::Park> verdicts_;  // Committed parks of steps after the saved snapshot.
    LogIndex excused_through_{};
    LogIndex latest_verdict_{};
    std::optional<event::Park> fault_;
};

}  // namespace tandem
