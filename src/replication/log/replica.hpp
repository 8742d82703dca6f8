// One copy of a shard on this box, whatever its role: keeps the log, the disk and the node in step.
// The node's state is only ever a cache of snapshot and log, so every doubt about it has one cure: load it again.
// Where the doubt is only about its latest entries, a patch from the primary is tried first (repair/mender.hpp).
#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "replication/context.hpp"
#include "replication/log/log.hpp"
#include "replication/log/parks.hpp"
#include "replication/log/replay_debt.hpp"
#include "replication/log/shard_clock.hpp"
#include "replication/log/snapshot_orders.hpp"
#include "replication/log/transcripts.hpp"
#include "replication/repair/chain.hpp"
#include "replication/split/lineage.hpp"

namespace tandem {

class Replica {
public:
    enum class State : std::uint8_t {
        opening,  // Reading what an earlier run left on the disk. The log has not begun.
        empty,    // It logs, but lacks the state that the log begins from, so it needs a snapshot from another box.
        logging,  // A spare: its disk has a snapshot and the log, and its node has nothing.
        reading,  // Waiting for the disk or for a patch, to load the node again.
        live,
        faulted,  // A handler failed. Waiting for the primary's verdict.
    };

    // The node holds a state that is right but for the entries after `after`.
    struct Mend {
        Generation generation = 0;
        LogIndex after{};
        work::LoadCause cause{};  // Of the load that follows if it fails.
        Instant began;
        std::string changes;  // Empty until the node has listed them.
    };

    // Starts from whatever the disk has, or else at the shard's beginning.
    Replica(LaneContext& lane, ShardId shard, NodeId node, bool may_have_files);

    [[nodiscard]] ShardId shard() const { return shard_; }
    [[nodiscard]] NodeId node() const { return node_; }
    [[nodiscard]] State state() const { return state_; }
    [[nodiscard]] bool has_state() const { return state_ > State::empty; }
    // Its own disk has a snapshot, and every entry from there up to the log's durable point. A child that has yet to
    // save has its parent's files instead.
    [[nodiscard]] bool is_unbroken() const {
        return has_state() && !saved_.is_installing() && (!lineage_.birth() || has_files_of_parent());
    }
    [[nodiscard]] peer::Readiness readiness() const;
    // The furthest entry that this box holds anywhere. Empty until the disk has been read.
    [[nodiscard]] std::optional<Position> reach() const;
    // Whether that read brings what earlier runs have left.
    [[nodiscard]] bool opens_with(std::uint64_t ticket) const { return ticket == opening_ticket_; }
    // Of the latest snapshot that this run has given to the disk.
    [[nodiscard]] Position last_saved() const { return saved_.last_saved(); }
    [[nodiscard]] const SavedSnapshot& saved() const { return saved_; }
    // What would give it state again.
    [[nodiscard]] peer::SnapshotFrom snapshot_needed_from() const {
        return {snapshot_needed_from_, saved_.for_others_to_extend()};
    }
    [[nodiscard]] const Log& log() const { return log_; }
    [[nodiscard]] const Transcripts& transcripts() const { return transcripts_; }
    [[nodiscard]] Transcripts& transcripts() { return transcripts_; }
    [[nodiscard]] LogIndex fed() const { return fed_; }
    [[nodiscard]] LogIndex executed() const { return executed_; }
    [[nodiscard]] Generation load_generation() const { return load_generation_; }
    [[nodiscard]] const std::optional<event::Park>& fault() const { return fault_; }
    // Whether the node has departed from the logged digests, or failed. And the entry at which it last ceased to
    // differ.
    [[nodiscard]] const std::optional<Difference>& difference() const { return difference_; }
    [[nodiscard]] LogIndex agreed_at() const { return agreed_at_; }
    // The last committed entry that parks a process, as far as this copy has seen.
    [[nodiscard]] LogIndex latest_verdict() const { return parks_.latest_verdict(); }
    // About how long ago the oldest entry that the node has not run fell due.
    [[nodiscard]] Duration lag() const { return awaited_.empty() ? Duration{} : lane_.now - awaited_.front().since; }
    [[nodiscard]] bool lags() const { return lag() > lane_.tuning.lag_that_slows || supplied() < log_.base().index; }
    [[nodiscard]] bool is_replaying() const { return is_replaying_; }
    [[nodiscard]] bool is_node_busy() const { return executed_ < fed_; }
    // The node owes this copy an entry, and has said nothing of any shard. One that is overworked still reports.
    [[nodiscard]] bool is_node_silent() const {
        return std::min(lag(), lane_.now - lane_.node_heard_at[node_]) > lane_.tuning.lag_of_many;
    }

    // What an entry logged now would show.
    [[nodiscard]] WallTime time() const { return clock_.read(lane_.wall, lane_.now); }
    void advance_clock_to(WallTime time) { clock_.advance_to(time, lane_.now, lane_.last_packet_at); }
    void note_clock_step(Duration step) { clock_.note_step(step, lane_.wall, lane_.now); }
    Duration take_unlogged_clock_step() { return clock_.take_unlogged_step(); }

    // The log.
    // Leaves a gap: it logs on from a committed entry that it lacks. What it logged before stays on the disk.
    void skip_to(Position base);
    // Replaces state and log with what was spliced from several disks.
    void adopt(const Chain& chain);
    // The same when every disk has been heard. After a fork, a child gives up a log whose half nobody can make.
    void adopt_without_lost_half(const Chain& chain);
    void append(const Entry& entry, ByteView bytes);
    void cut_after(LogIndex index);
    void note_current() { current_at_ = time(); }  // It has all that its primary has committed.
    void mark_for_replays() const;                 // These two are as in Store.
    void end_for_replays();
    void note_synced(WriteNumber through) { log_.note_synced(through); }
    void commit_through(LogIndex index);
    void allow_replay_through(LogIndex index) { replayable_ = std::max(replayable_, index); }
    void catch_up();
    void catch_up_at_once();
    // Committed entries after this one stay in memory, as far as `most_kept_bytes` allows.
    void keep_after(LogIndex index) { kept_after_ = index; }
    [[nodiscard]] LogIndex kept_after() const { return std::clamp(kept_after_, log_.base().index, log_.committed()); }

    // Whether its node has the state, or will be given it as soon as the copy has one. At first the map decides.
    [[nodiscard]] bool executes() const { return executes_; }
    void wake();
    // From then until its node has caught up.
    [[nodiscard]] bool is_waking() const { return woken_at_.has_value(); }
    [[nodiscard]] std::size_t bytes_to_load() const { return saved_.base_bytes() + bytes_to_read_; }
    // It only logs from here on. That is put off while it is being loaded, has a doubt open, or owes a snapshot.
    void rest();

    // The node. A primary executes ahead of the commit point; a backup never does.
    void execute_ahead(bool ahead);
    // Another member may have taken over. Whatever the node ran of a tail that is then cut would cost a load, so it
    // runs only committed entries until one that is logged from now on has shown that the lead stands.
    void doubt_lead() { lead_proved_by_ = log_.last() + 1; }
    // The same, but at most until then.
    void doubt_lead_until(Instant end) { brief_doubt_ = {log_.last() + 1, end}; }
    [[nodiscard]] Instant lead_proved_at() const { return lead_proved_at_; }
    // Gives the node the entry that is to be appended next, which may gain a preface meanwhile. False if the node is
    // behind, and so would not answer soon.
    bool run_draft(const Entry& entry);
    void reload(work::LoadCause cause);
    // The same for a load that has been counted, and has waited for its turn.
    void begin_reading();
    void move_to(NodeId node);
    // These give up the state, and go on logging.
    void give_up_state();
    void mark_damaged(std::string_view why);
    // The primary has come past the step at which this backup failed. It may only have had no time for that event, so a
    // backup that had no transcript to follow tries again with one.
    void on_fault_not_shared(Step step);
    void on_read(std::uint64_t ticket, Holdings holdings);
    void on(const from_node::Executed& executed);
    void on(const from_node::Faulted& faulted);
    void on(const from_node::Differs& differs);
    void on(const from_node::Snapshot& snapshot);
    void on(const from_node::SnapshotDue& /*due*/) {
        saved_.note_long_replay(executed_);
        lane_.store.note_snapshot_due(shard_);
    }

    // Mending. The first is set from the doubt until the node is given the patch.
    [[nodiscard]] const std::optional<Mend>& mend() const { return mend_; }
    void on(const from_node::Changes& changes);
    // The log must have committed the patch's position.
    void apply_patch(const ShardSnapshot& patch);
    void give_up_mend();
    // For when the node has reported damage. True if a patch may be to blame, and the copy is being loaded again.
    bool take_back_patch();
    // For another copy. False if this one cannot make it.
    bool request_patch(LogIndex after, wire::Fixed64 ticket, ByteView changes);

    // Loading goes in pieces, which `pace_loading` shares out. This copies one from the disk's entries into the log,
    // and is false if there is none to copy.
    bool open_piece();
    // After a restart or on waking, a copy may have to wait before it reads its entries for the node.
    [[nodiscard]] bool awaits_turn_to_read() const { return state_ == State::reading && read_ticket_ == 0; }
    [[nodiscard]] std::size_t unreplayed_bytes() const;
    // Whether the node has run what it was given of a replay, and more is due.
    [[nodiscard]] bool awaits_piece() const;
    // Returns how many bytes it has gained on the log.
    std::size_t replay_piece();
    [[nodiscard]] Instant last_piece_at() const { return last_piece_at_; }

    // Snapshots. One that came from another box is saved and loaded.
    void install(const ShardSnapshot& snapshot);
    void on_snapshot_saved(Position position);
    // For the disk, or else as a copy for another box, for which `extends` is as in peer::SnapshotFrom.
    void request_snapshot(bool to_save, Position extends = {});
    // As in peer::Checkpoint. False if it is too late for that entry, this copy's state is in doubt, or there is no
    // room.
    bool request_checkpoint(LogIndex at, Position extends);
    // A spare's request only makes the snapshot wanted. It then saves one that two other members agree on, or else
    // wakes, and takes its own once its node has come that far.
    void save_agreed(const ShardSnapshot& snapshot);
    void take_wanted_snapshot();
    // Hands over a requested snapshot, once its entries and their transcripts are committed.
    [[nodiscard]] bool has_snapshot_ready() const { return is_taken_committed() && !orders_.is_taken_own_increment(); }
    [[nodiscard]] bool is_snapshot_unlogged() const {
        const auto& taken = orders_.taken();
        return taken && taken->position.index > transcripts_.logged_through() && transcripts_.has_unlogged();
    }
    ShardSnapshot take_snapshot();

    // Erasing. Call the first until it is true: then neither the latest snapshot nor the log in memory has anything
    // from before the end of that entry.
    bool leave_behind(Position through);
    void follow(const Erasure& erasure) { saved_.follow(erasure); }

    // A handler that is not deterministic can fail on being replayed. Parking it then would take back a state whose
    // sends have left, so this loads the shard again, for a short while. False if the fault must stand.
    bool retry_what_ran_before();

    // Splits (split/births.hpp).
    [[nodiscard]] const Lineage& lineage() const { return lineage_; }
    // As the parent: the entry that made the child, if this copy can be replayed from before it.
    [[nodiscard]] std::optional<Position> replayable_split(ShardId child) const;
    void on(const from_node::Divided& divided);
    // The child whose half the node keeps.
    [[nodiscard]] std::optional<ShardId> half_set_aside() const;
    [[nodiscard]] bool has_settled_half() const;
    [[nodiscard]] bool has_spent_half_of(ShardId child) const {
        return state_ == State::live && half_.generation >= load_generation_ && half_.child == child && is_half_spent_;
    }
    // The child must be on the same node. With none, the half is freed.
    void bequeath(Replica* child);
    // As the child: where the parent split, if the node has been given that half since its load.
    [[nodiscard]] std::optional<Position> given_half() const;
    // The node is held back before an event::Inherit.
    [[nodiscard]] bool awaits_half() const;

private:
    struct GivenHalf {
        Generation generation = 0;
        Position split;
    };

    // Entries that fell due at about the same time.
    struct Awaited {
        LogIndex through{};
        Instant since;
    };

    // Entries that were read from the disk. The chain points into the holdings.
    struct Stored {
        Holdings holdings;
        Chain chain;
        std::size_t next = 0;
    };

    // False if it is too late, and the node must be loaded again.
    bool give_to_node(Parks::Pending& pending);
    void open(Holdings holdings);
    // Returns how many of the chain's entries lie before the log in memory.
    std::size_t begin_log(const Chain& chain, Position committed);
    void finish_opening();
    // Loads the node with the chain's snapshot, and has it replay the chain, which must lead to the log's base or
    // beyond.
    void load(std::unique_ptr<Stored> stored);
    void remember(const Entry& entry, ByteView bytes, WriteNumber write);
    void drop_state();
    void only_log();
    void forget_node();
    void trim(LogIndex unwanted_through = {});
    // `stored` is the entries that lie between the snapshot and the log.
    void load(Position position, const BinPtr& snapshot, std::span<const ByteView> stored = {},
              std::optional<LogIndex> mends_after = std::nullopt);
    void mend_or_reload(LogIndex sound_through, work::LoadCause cause);
    void settle_transcripts();
    [[nodiscard]] bool is_lead_in_doubt() const {
        const auto [proved_by, end] = brief_doubt_;
        return log_.committed() < lead_proved_by_ || (log_.committed() < proved_by && lane_.now < end) ||
               lane_.tuning.runs_only_committed;
    }
    [[nodiscard]] LogIndex runnable() const;
    [[nodiscard]] bool gives_way();
    void feed();
    std::size_t give_due(std::size_t most_bytes = std::numeric_limits<std::size_t>::max());
    // The node needs nothing from the log up to here.
    [[nodiscard]] LogIndex supplied() const { return stored_ ? stored_->chain.end.index : fed_; }
    // Up to here, the node has run the log as every later primary will: all that steered it is committed.
    [[nodiscard]] LogIndex settled_through() const;
    [[nodiscard]] bool is_taken_committed() const {
        const auto& taken = orders_.taken();
        return taken && taken->position.index <= settled_through();
    }
    void save_committed_increment();
    void order_snapshot();
    [[nodiscard]] bool has_files_of_parent() const;

    LaneContext& lane_;
    ShardId shard_;
    NodeId node_;
    State state_ = State::opening;

    // The log and the disk.
    Log log_;
    WallTime current_at_;
    Transcripts transcripts_;
    Parks parks_;
    Lineage lineage_;
    ShardClock clock_;
    std::optional<Step> retried_with_transcript_;
    SavedSnapshot saved_{lane_, shard_};
    WriteNumber last_write_ = 0;
    LogIndex kept_after_{};
    std::size_t trimmed_bytes_ = 0;  // Since the disk was last told where the log begins.
    LogIndex snapshot_needed_from_{};
    Position reach_on_disk_;  // Of entries that the log in memory does not lead to.

    // Loading.
    std::uint64_t read_ticket_ = 0;
    std::uint64_t opening_ticket_ = 0;
    std::unique_ptr<Stored> stored_;  // What has yet to go into the log when opening, or else to the node.
    std::size_t bytes_to_read_ = 0;   // As many as opening found, or a spare has logged since its snapshot.
    bool is_replaying_ = false;       // From a load until the node is near the log's end.
    std::size_t logged_since_piece_ = 0;
    Instant last_piece_at_;
    std::optional<Mend> mend_;
    std::optional<work::LoadCause> patched_for_;  // Until the node has run an entry on top of its patch.

    // The node.
    SnapshotOrders orders_{lane_, shard_, saved_};
    bool awaits_room_ = false;  // For a snapshot that is wanted.
    bool executes_ = lane_.map->executes(shard_, lane_.self.box);
    std::optional<LogIndex> woken_at_;  // The commit point then, until the node has caught up.
    bool ahead_ = false;
    LogIndex lead_proved_by_{};
    std::pair<LogIndex, Instant> brief_doubt_;
    Instant lead_proved_at_;
    Generation load_generation_ = 0;
    LogIndex loaded_at_{};  // A patch leaves it, since the state still rests on what was run since.
    LogIndex replayable_{};
    LogIndex due_{};  // The node may run this far. Only in a replay has it been given less.
    LogIndex fed_{};
    LogIndex executed_{};
    LogIndex ran_before_{};  // Committed and executed, before the last reload.
    Fifo<Awaited> awaited_;
    ReplayDebt debt_{lane_.tuning};
    Instant replay_at_;
    Duration replay_interval_ = lane_.tuning.replay_interval;
    std::optional<event::Park> fault_;
    std::optional<Difference> difference_;
    LogIndex agreed_at_{};
    from_node::Divided half_;
    bool is_half_spent_ = false;
    GivenHalf given_half_;
};

}  // namespace tandem
