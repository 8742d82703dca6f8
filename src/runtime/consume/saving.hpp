// Consumers in snapshots and in backups.
#pragma once

#include "protocol/cut_items.hpp"
#include "runtime/consume/consumers.hpp"
#include "runtime/snapshot/layers.hpp"

namespace tandem::runtime {

// A snapshot's tables name the blocks, and each block is a record of its own.
void save_consumers(const ShardState& shard, Buffer& tables);
std::vector<BlockPtr> blocks_made_from(const ShardState& shard, LogIndex first_entry);
void save_record(const Block& block, Buffer& out);
// Blocks that the layers lack may be among `kept`.
void load_consumers(ShardState& shard, const std::vector<Layer>& layers, wire::Reader& tables, Spill& spill,
                    std::span<const BlockPtr> kept);
// In the order of their names. Empty if all have their defaults.
std::vector<ConsumerLife> lives_of_consumers(const ShardState& shard);
// False if they do not fit the shard's consumers.
bool load_lives_of_consumers(ShardState& shard, std::vector<ConsumerLife> lives);

// What a cut holds of a consumer until it is read: one block, or else items that are ready.
struct BacklogPart {
    std::string consumer;
    BlockPtr block;
    StreamPosition acknowledged;
    std::string items;

    void write_items(Buffer& out) const;
};
std::vector<BacklogPart> backlog_parts(const ShardState& shard);
void restore_consumer(ShardState& shard, const item::Consumer& saved);
// False if it names no consumer.
bool restore_birth(ShardState& shard, const item::ConsumerBirth& saved);
bool restore_acknowledgement(ShardState& shard, const item::Acknowledged& saved);
// Keeps the records of this shard's processes. False if the item is malformed.
bool restore_backlog(Turn& turn, const item::Backlog& part);
// Once all parts are in.
void sort_backlogs(Turn& turn);

}  // namespace tandem::runtime
