// One consistent cut of a cluster, which may lie in that cluster or in a backup.
#pragma once

#include <functional>
#include <random>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/buffer.hpp"
#include "base/layout.hpp"
#include "protocol/cut_items.hpp"

namespace tandem::cli {

struct Cut {
    using UseItem = std::function<void(ByteView item)>;

    std::uint64_t id = 0;                 // Two cuts with the same one have the same items.
    std::uint64_t origin = 0;             // The cluster's.
    WallTime taken;                       // Nothing that happened later is in it.
    std::optional<WallTime> by_machines;  // That time by their clocks, if the cluster's was well ahead of them.
    std::vector<std::string> modules;     // The last was running.
    std::vector<Range> ranges;            // Of each shard.
    // Several threads may each read a shard.
    std::function<void(ShardId, const UseItem&)> read_shard;
    std::function<std::string(const std::string& name)> read_module;
};

// Leaves only the start of an item that is not yet whole.
inline void take_whole_items(Buffer& bytes, const Cut::UseItem& use) {
    ByteView stream = bytes.view();
    for (ByteView item = take_item(stream); !item.empty(); item = take_item(stream)) use(item);
    bytes.consume(bytes.size() - stream.size());
}

struct AnotherClustersBackup : std::runtime_error {
    explicit AnotherClustersBackup(const std::string& place)
        : std::runtime_error(place + " holds a backup of another cluster. Choose another place") {}
};

inline std::uint64_t random_bits() {
    std::random_device random;
    return std::uniform_int_distribution<std::uint64_t>()(random);
}

}  // namespace tandem::cli
