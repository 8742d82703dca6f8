// Decides which shards split. They do so in rounds, and only while every shard is sound. A round's children first stand
// by, empty, until each has its members and a primary, so that no process pauses for an election.
#pragma once

#include "cluster/map/draft.hpp"

namespace tandem {

// What a new cluster gets. Each shard costs its lanes and its nodes something in every cycle, so a node gets one copy.
// A small cluster gets more, to spread its load evenly. Every box leads as many.
std::uint32_t usual_shard_count(std::size_t nodes_of_each_box, std::size_t boxes);

void plan_splits(Draft& draft);

}  // namespace tandem
