// What the lane's thread knows of each shard's snapshot, counting the saves that are still on their way. No I/O.
#pragma once

#include <map>
#include <vector>

#include "io/storage/snapshot_files.hpp"

namespace tandem::storage {

class SnapshotTips {
public:
    struct Tip {
        SnapshotOutline outline;
        std::uint64_t replaced = 0;  // How often, so that news of damage to an earlier file can be told apart.
        bool exists = false;
        bool is_damaged = false;
    };

    // Except for what was replaced or dropped meanwhile.
    void inherit(const std::vector<SnapshotOutline>& snapshots) {
        for (const SnapshotOutline& outline : snapshots) tips_.try_emplace(outline.shard, Tip{outline, 0, true});
    }
    void replace(ShardId shard, Position position, std::uint64_t bytes) {
        tips_[shard] = {{shard, position, bytes}, of(shard).replaced + 1, true};
    }
    void extend(ShardId shard, Position position, std::uint64_t bytes) { tips_.at(shard).outline.add(position, bytes); }
    void drop(ShardId shard) { tips_[shard] = {.replaced = of(shard).replaced + 1}; }
    void note_damage(ShardId shard) { tips_.at(shard).is_damaged = true; }

    [[nodiscard]] Tip of(ShardId shard) const {
        const auto found = tips_.find(shard);
        return found == tips_.end() ? Tip{} : found->second;
    }

    // As Store::snapshot_to_extend. Finding each increment takes a read, so they stay few beside the file's size.
    [[nodiscard]] Position to_extend(ShardId shard) const {
        constexpr std::uint64_t always_allowed = 16;
        constexpr std::uint64_t bytes_for_one_more = std::uint64_t{256} << 10U;
        const Tip tip = of(shard);
        const bool has_room = tip.outline.increments < always_allowed + tip.outline.bytes / bytes_for_one_more;
        return has_room && !tip.is_damaged ? tip.outline.position : Position{};
    }

    [[nodiscard]] std::uint64_t largest_bytes() const {
        std::uint64_t largest = 0;
        for (const auto& [shard, tip] : tips_) largest = std::max(largest, tip.outline.bytes);
        return largest;
    }

    [[nodiscard]] std::vector<ShardId> shards() const {
        std::vector<ShardId> shards;
        for (const auto& [shard, tip] : tips_) {
            if (tip.exists) shards.push_back(shard);
        }
        return shards;
    }

private:
    std::map<ShardId, Tip> tips_;
};

}  // namespace tandem::storage
