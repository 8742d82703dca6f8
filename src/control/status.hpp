// Turns what one box knows of the cluster into the JSON of docs/status.md. It calls the cluster healthy only on fresh
// evidence: a map read from disk after a blackout may describe a perfect cluster that is long gone, and a shard
// that the map calls safe has stopped if its boxes do not answer or it leaves requests unanswered.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/lane_report.hpp"
#include "cluster/load.hpp"
#include "cluster/map/map.hpp"
#include "control/census_book.hpp"
#include "control/history/history.hpp"
#include "control/machine.hpp"
#include "control/surroundings.hpp"
#include "io/etcd/seat_frames.hpp"

namespace tandem {

struct ShardWait {
    ShardId shard = 0;
    Duration length{};
};

struct BoxFigures {
    std::uint64_t incarnation = 0;
    std::uint64_t map_version = 0;  // Of the map that its lanes have.
    etcd::MemberId seat = 0;        // Zero unless it has one that is alive.
    Duration uptime{};
    std::vector<LaneFigures> lanes;
    Duration oldest_request{};  // This and the next two are the ClientWaits of its gateways.
    Duration refusing_for{};
    std::vector<ShardWait> unanswered;
    Surroundings surroundings;
    MachineFigures machine;
};

// What the control thread knows at one moment.
struct ClusterView {
    BoxId self = 0;
    std::string keys;                                      // A hash of this box's.
    std::string trust;                                     // And one of its authorities.
    std::vector<std::pair<BoxId, std::string>> exposures;  // As exposure.hpp has them.
    WallTime now;
    MapPtr map;  // Before there is one, the map that the cluster will start with.
    bool founded = false;
    bool has_run_before = false;                // So if no box has a map, none will be made.
    std::optional<std::filesystem::path> mark;  // The file that says so, if this box has it.
    bool in_touch = false;
    std::vector<bool> heard;  // By BoxId.
    std::optional<BoxId> coordinator;
    etcd::Roster roster;
    bool quorum = false;
    std::map<BoxId, WallTime> ran_apart;  // As in Expulsions.
    bool site_etcd_is_away = false;
    // These three are added as the boxes answer.
    std::set<BoxId> answered_only_ping;
    std::map<BoxId, LoadFigures> loads;
    std::map<BoxId, std::string> work;  // JSON.
    std::optional<LastBackup> last_backup;
};

// `figures` has those of the boxes that answered.
std::string status_json(const ClusterView& view, const std::map<BoxId, BoxFigures>& figures, const CensusBook& census,
                        const std::vector<Milestone>& timeline);

}  // namespace tandem
