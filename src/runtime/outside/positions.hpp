// A shard's part of the producers' positions (protocol/position_requests.hpp).
#pragma once

#include "protocol/cut_items.hpp"
#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

void serve_position(Turn& turn, Subscriber client, const request::RaisePosition& raise);
void serve_position(Turn& turn, Subscriber client, const request::RaiseOwnPosition& own);
void serve_position(Turn& turn, Subscriber client, const request::ReadPosition& read);
// Acknowledged inputs may have been undone. Each position then rises only once it has been read again.
void doubt_positions(ShardState& shard);
void forget_positions(ShardState& shard, ProducerId producer);
// Keeps the lowest that any of the backup's shards had, and the highest of their furthest numbers.
void restore_positions(ShardState& shard, const item::Positions& saved);
// For an input that has been taken. Its producer must have a position, which bounds how many of these there are.
void note_furthest_number(ShardState& shard, ProducerId producer, std::uint64_t reach, std::uint64_t number);

std::uint64_t position_of(const ShardState& shard, ProducerId producer, std::uint64_t reach);
// Whether another than `sender` owns the producer's position for that prefix.
bool is_anothers_position(const ShardState& shard, ProducerId producer, std::uint64_t reach, OwnerId sender);

}  // namespace tandem::runtime
