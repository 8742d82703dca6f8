// What clients and operators see of a shard's producers. Nothing here changes the shard.
#pragma once

#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

answer::Numbers find_numbers(ShardState& shard, const request::FindNumbers& query);
answer::Producers list_producers(const ShardState& shard);

}  // namespace tandem::runtime
