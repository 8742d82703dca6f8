// What a shard does about producers that expire (protocol/expiring_producer.hpp).
#pragma once

#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

// `name` is empty unless it came with the input.
[[nodiscard]] bool has_expired(const ShardState& shard, ProducerId producer, std::string_view name);
// For a new input of a producer that has.
[[nodiscard]] answer::Expired answer_to_expired(const ShardState& shard, ProducerId producer, std::string_view name);

// A sweep calls these at its beginning, for each process, and at its end.
void begin_forgetting_producers(ShardState& shard);
[[nodiscard]] bool may_have_expired_producers(const ShardState& shard, std::size_t place);
// False if nothing else was left of the process.
bool forget_expired_producers(ShardState& shard, std::size_t place);
void end_forgetting_producers(ShardState& shard);

}  // namespace tandem::runtime
