// Puts one request to many shards at once.
#pragma once

#include <functional>

#include "gateway/dispatch/calls.hpp"

namespace tandem::gateway {

std::vector<ShardId> every_shard(const Calls& calls);
// The shards that own some of the part.
std::vector<ShardId> owners_of(const Calls& calls, Range part);

// How many shards go on with a long job at a time.
enum class Haste : bool { few_for_each_box, all_at_once };

// Calls `on_answer` for each shard that answers, and then `on_done`, once, with the shards that did not.
// If one splits before it has answered, both halves are asked, so the answers still cover each name once.
// One that answers Unfinished is asked again, so a job goes no faster than its shard commits.
void ask_shards(Calls& calls, const std::vector<ShardId>& shards, const request::Any& request,
                std::function<void(ShardId, const answer::Any&)> on_answer,
                std::function<void(std::vector<ShardId> silent)> on_done, Haste haste = Haste::few_for_each_box);
// Asks every shard, for a long job that may crash the nodes that try it. One shard begins, and each answer lets one
// more work at a time, up to a few for each box. While one shard's answer is late, the others do only a few more
// slices, and if it never comes they stop. Once `goes_on` is false, the unfinished shards count as silent.
void ask_shards_warily(Calls& calls, const request::Any& request,
                       std::function<void(ShardId, const answer::Any&)> on_answer,
                       std::function<void(std::vector<ShardId> silent)> on_done, std::function<bool()> goes_on);
// As `ask_shards`, for a request whose answers nobody awaits.
void tell_shards(Calls& calls, const std::vector<ShardId>& shards, const request::Any& request);

// Whether the map shows the shard as a parent or a child in a split that has not ended. It then takes inputs, but may
// turn away what concerns both halves.
bool is_amid_split(const Calls& calls, ShardId shard);
std::string explain_unended_split(ShardId shard);

}  // namespace tandem::gateway
