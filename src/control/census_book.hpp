// The latest census of each shard that this box has heard. A sum over whichever primaries answer would fall when one is
// silent, and count a shard twice while it changes hands. These lifetime counts only rise.
#pragma once

#include <map>
#include <string>

#include "cluster/load.hpp"
#include "protocol/backlog_totals.hpp"
#include "protocol/node_frames.hpp"
#include "protocol/service_totals.hpp"

namespace tandem {

using TypeCensus = from_node::Census::OfType;
using CensusByType = std::map<std::string, TypeCensus>;

class CensusBook {
public:
    void add(const from_node::Census& census);
    void add_ended_names(const std::vector<ShardLoad>& shards);
    [[nodiscard]] std::uint64_t ended_names_bytes() const;
    [[nodiscard]] CensusByType totals() const;
    [[nodiscard]] BacklogTotals backlogs() const;
    [[nodiscard]] ServiceTotals services() const;  // Those that have open calls.
    [[nodiscard]] std::size_t shards_heard() const { return shards_.size(); }
    // Of the shard that is furthest from running.
    [[nodiscard]] from_node::Census::Restore restore() const;

private:
    std::map<ShardId, CensusByType> shards_;
    std::map<ShardId, from_node::Census::Restore> restores_;
    std::map<ShardId, std::vector<BacklogSummary>> backlogs_;
    std::map<ShardId, std::uint64_t> ended_names_bytes_;
};

}  // namespace tandem
