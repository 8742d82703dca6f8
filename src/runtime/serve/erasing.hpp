// Takes all that a shard's state holds of one process out of it, except for its name and its producers' numbers. Those
// keep a late repeat of an input from bringing its data back.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

void serve_erase(Turn& turn, Subscriber client, const request::Erase& erase);
void serve_erase(Turn& turn, Subscriber client, const request::RepeatErasures& repeat);
void serve_erase(Turn& turn, Subscriber client, const request::RepeatEarlierErasures& repeat);
// In a shard that has loaded a backup. Returns how many of the processes were running.
std::uint64_t erase_what_backup_has(Turn& turn, std::span<const LedgerEntry> entries);
// In such a shard too. The hashes, perhaps with repeats, of all whose erased inputs it would know again.
std::vector<wire::Fixed64> find_erased_names(const ShardState& shard);
Remains remains_of(ShardState& shard, const request::ReadRemains& read);

// As `tandem kill` does. The caller tidies the process afterwards.
void kill_process(Turn& turn, Process& process);
// The latest erasure of that name, which is remembered for at least 23 hours.
std::optional<WallTime> lately_erased_at(const ShardState& shard, std::string_view name);
bool has_lately_erased_any(const ShardState& shard);

}  // namespace tandem::runtime
