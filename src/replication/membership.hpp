// This box's part in one shard: its copy, and the role that the map gives it. Only the map changes the role.
#pragma once

#include <memory>
#include <set>

#include "replication/log/backup.hpp"
#include "replication/log/primary.hpp"
#include "replication/repair/recovery.hpp"

namespace tandem {

class Membership {
public:
    // Starts with nothing, whatever files the box has: there is one way in.
    Membership(LaneContext& lane, ShardId shard, NodeId node);

    // False if this copy must make way for a fresh one under the lane's new map.
    [[nodiscard]] bool carries_over() const;
    void follow_map(const Map* before);

    // A joiner and a recoverer fetch state, when the lane gives them their turn.
    [[nodiscard]] bool awaits_turn_to_fetch() const;
    [[nodiscard]] bool is_fetching() const;
    [[nodiscard]] std::set<BoxId> sources_that_are_out() const;
    void start_fetching();
    void on(BoxId from, const peer::Chunk& chunk);

    void on_synced(WriteNumber through);
    void sweep();
    void add_to(LaneReport& report, Instant awake_since) const;
    // How long its node has owed the results of some entry.
    [[nodiscard]] Duration node_lag() const;

    [[nodiscard]] const ShardPlan& plan() const { return lane_.map->shards[replica.shard()]; }

    bool touched = false;  // On the lane's list of shards to finish at the end of this turn.
    bool open = false;     // On its list of those whose entry is yet to be closed.
    std::optional<Backup> backup;
    std::unique_ptr<Primary> primary;
    Replica replica;
    std::optional<from_node::Census> census;

private:
    [[nodiscard]] bool every_source_may_answer() const;
    [[nodiscard]] Stall copy_lag(Instant awake_since) const;

    LaneContext& lane_;
    Instant joined_at_ = lane_.now;
    ShardPlan followed_;
    std::optional<Download> download_;
    std::optional<Recovery> recovery_;
};

}  // namespace tandem
