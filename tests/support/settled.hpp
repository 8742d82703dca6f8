// A cluster is healthy while its primaries still move, and a repeat that meets a move is answered `saved`. So a test
// that demands `duplicate` first waits until the cluster has settled. Its program must link tandem_control.
#pragma once

#include <gtest/gtest.h>

#include "cluster/map/map_codec.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/tuning.hpp"
#include "control/map_journal.hpp"
#include "support/eventually.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {

// As every box sees it.
inline bool is_every_primary_at_home(const LocalCluster& cluster) {
    const std::string stored = read_journaled_map(cluster.data(0));
    if (stored.empty()) return false;
    const MapPtr map = decode_map(stored);
    Placement placement(ClusterTuning{}.scatter_width);
    while (!placement.follow(*map)) continue;
    return std::ranges::all_of(cluster.boxes(), [&](BoxId box) {
        ClusterFile only_this_box = cluster.cluster_file();
        only_this_box.endpoints = {cluster.endpoint(box)};
        const boost::json::value members = rest::Client(only_this_box, patience).get("/v1/shards").at("shards");
        if (members.as_array().size() != map->shard_count()) return false;
        for (ShardId shard = 0; shard < map->shard_count(); ++shard) {
            if (members.at(shard).at(0).as_string() != cluster.name(placement.home(shard))) return false;
        }
        return true;
    });
}

inline void wait_settled(const LocalCluster& cluster) {
    EXPECT_TRUE(eventually([&] { return is_every_primary_at_home(cluster); })) << "the primaries have not come home";
}

}  // namespace tandem::support
