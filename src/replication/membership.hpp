// This box's part in one shard: its copy, its promises, and its role, which is primary, backup or neither yet.
// It lasts for as long as the map names the box, through every change of term.
#pragma once

#include <memory>

#include "replication/election/claim.hpp"
#include "replication/election/voter.hpp"
#include "replication/log/backup.hpp"
#include "replication/log/primary.hpp"
#include "replication/repair/clean_copy.hpp"
#include "replication/repair/lost_entries.hpp"
#include "replication/repair/mender.hpp"
#include "replication/spares/checkpoints.hpp"
#include "replication/spares/duties.hpp"

namespace tandem {

class Membership {
public:
    Membership(LaneContext& lane, ShardId shard, NodeId node, Epoch first_epoch, bool may_have_files);

    [[nodiscard]] const ShardPlan& plan() const { return lane_.plan_of(replica.shard()); }

    void on(BoxId from, const peer::Append& append);
    void on(BoxId from, const peer::Probe& probe);
    void on(BoxId from, const peer::Claim& claim, std::optional<Term> renews = std::nullopt);
    void on(BoxId from, const peer::Renewal& renewal);
    void on(BoxId from, const peer::Promise& promise);
    void on(BoxId from, const peer::Refusal& refusal);
    void on(BoxId from, const peer::Resign& resign);
    void on(BoxId from, const peer::Chunk& chunk);
    void on(BoxId from, const peer::Duty& duty);
    void on(BoxId from, const peer::AskForCheckpoint& ask);
    void on(BoxId from, const peer::CheckpointTaken& taken);
    void on(const from_node::SnapshotWaits& snapshot) { waiting_snapshot_ = snapshot; }
    void on(const from_node::Changes& changes);
    void on_map();
    // The disk has gone back in time, so the copy may lack entries that it held in an earlier run.
    void doubt_disk() { lost_entries_.note_loss(); }
    void on_read(std::uint64_t ticket, Holdings holdings);
    void on_synced(WriteNumber through);

    // Claims, hands over or steps down, as is due. True while the shard has no settled primary, as this box sees it.
    bool tend_role();
    // It is the primary, and no change of term or verdict is under way.
    [[nodiscard]] bool leads_steadily() const;
    [[nodiscard]] int backoff() const { return voter_.backoff(); }
    // Only as the primary.
    void hand_over_to(BoxId successor);
    void sweep();
    void add_to(LaneReport& report) const;

    // A copy without state fetches a snapshot, when the lane gives it its turn.
    [[nodiscard]] bool awaits_turn_to_fetch() const;
    [[nodiscard]] bool is_first_choice_to_fetch() const;
    [[nodiscard]] bool is_fetching() const { return download_.has_value(); }
    void start_fetching();
    // Likewise a spare that the map has moved up wakes, if the shard has two other live copies.
    [[nodiscard]] bool awaits_turn_to_wake() const;
    [[nodiscard]] bool wakes_at_leisure() const { return replica.is_waking() && has_two_live_copies(); }
    // It has never held the shard.
    [[nodiscard]] bool is_new_member() const { return is_member() && !plan().find(lane_.self.box)->has_held; }
    [[nodiscard]] bool awaits_its_disk() const;
    // As after a restart. Spares do not count, since their repair yields to whatever this box is handed.
    [[nodiscard]] bool is_catching_up() const;
    // How long its node has owed the results of some entry.
    [[nodiscard]] Duration node_lag() const;

    bool touched = false;  // On the lane's list of shards to finish at the end of this turn.
    bool open = false;     // On its list of those whose entry is yet to be closed.
    std::unique_ptr<Primary> primary;
    Replica replica;
    std::optional<from_node::Census> census;
    std::optional<std::uint64_t> ended_names_bytes;
    bool refuses_new_keys = false;

private:
    // When a primary first saw an epoch beyond its term's.
    struct NewEpoch {
        Epoch epoch{};
        std::uint64_t map_version = 0;
        Instant seen;
    };

    [[nodiscard]] bool is_member() const { return plan().find(lane_.self.box) != nullptr; }
    [[nodiscard]] bool is_to_execute(BoxId box) const { return lane_.map->executes(replica.shard(), box); }
    [[nodiscard]] bool has_two_live_copies() const;
    [[nodiscard]] bool is_served_by_others() const;
    [[nodiscard]] bool awaits_witnesses() const;
    [[nodiscard]] bool could_lead() const;
    [[nodiscard]] std::optional<Position> reach_to_tell(const peer::Claim& claim) const;
    [[nodiscard]] Duration wait_before_claiming() const;
    [[nodiscard]] bool members_have_the_map() const;

    Backup* follow(BoxId from, Term term);
    Checkpoints& checkpoints();
    void wake_if_named();
    void tend_mend();
    void replace_copy(const ShardSnapshot& snapshot);
    void ask_to_try_loading();
    void tend_primary();
    void announce_until_mapped();
    void start_claim();
    void advance_claim();
    void end_claim();
    void give_up_claim(bool for_its_log);
    void give_way_if_cut_off();
    void resign(std::optional<BoxId> successor);
    void step_down();

    LaneContext& lane_;
    Voter voter_;
    LostEntries lost_entries_{lane_, replica.shard(), voter_.first_epoch()};
    std::optional<Backup> backup_;
    std::optional<Duties> duties_;  // While it leads.
    Checkpoints checkpoints_{lane_, replica};
    CleanCopy clean_copy_{lane_, replica};
    Mender mender_{lane_, replica};
    std::optional<Claim> claim_;
    std::optional<Download> download_;
    std::optional<Instant> missing_since_;
    unsigned failed_claims_ = 0;
    unsigned cut_off_claims_ = 0;  // Given up for want of a link, since the shard last had a primary.
    Instant claim_again_at_;
    bool takes_over_ = false;   // The claim, or the term that it won, replaces a primary that did not resign.
    bool was_refused_ = false;  // As primary.
    std::optional<NewEpoch> new_epoch_;
    Term announced_{};
    Instant announce_again_at_;
    Instant wake_at_;                            // If the map names it then.
    std::vector<BoxId> executed_while_resting_;  // Empty unless this is a spare, or one that wakes unhurried.
    std::size_t sources_tried_ = 0;
    BoxId last_source_ = 0;
    from_node::SnapshotWaits waiting_snapshot_;
    Instant ask_to_try_loading_at_;
};

}  // namespace tandem
