#include "tools/cli/migration/old_data.hpp"

#include <fmt/format.h>

#include <set>

#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "io/storage/block.hpp"
#include "io/storage/disk_store.hpp"
#include "io/storage/scan.hpp"
#include "io/storage/snapshot_files.hpp"
#include "protocol/heap_shelf.hpp"
#include "runtime/old_rules.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::cli {
namespace {

constexpr std::uint32_t map_format_of_0_4 = 1;
constexpr std::uint32_t disk_format_of_0_4 = 2;

// A file is used again under a new serial, so a first block that names another is left from an earlier use.
bool is_of_0_4(const std::filesystem::path& path, storage::Serial serial) {
    const auto file = storage::open_stored(path);
    const auto header = file ? storage::read_first_header(*file) : std::nullopt;
    return header && header->place.file == serial && header->format == disk_format_of_0_4;
}

// A copy begins from its snapshot, or else from its shard's first entry. The protocol never falls after that.
std::optional<std::string> find_old_copy(const storage::Folder& lane, std::uint32_t first_shard_count) {
    const auto old_copy_of = [](ShardId shard) {
        return fmt::format("its copy of shard {} begins from a state of an earlier release", shard);
    };
    const storage::Listing listing = lane.list();
    std::set<ShardId> with_snapshot;
    for (const auto& [shard, serials] : listing.snapshots) {
        const storage::Serial serial = *serials.rbegin();
        if (is_of_0_4(lane.snapshot(shard, serial), serial)) return old_copy_of(shard);
        HeapShelf shelf;
        const std::optional<Holdings> held = storage::load_snapshot(lane, shard, serial, shelf);
        if (!held || held->snapshot.empty()) continue;  // The host repairs damage.
        try {
            if (runtime::needs_older_rules(held->snapshot, first_shard_count)) return old_copy_of(shard);
        } catch (const std::runtime_error&) {
            continue;  // Likewise.
        }
        with_snapshot.insert(shard);
    }
    for (const storage::Serial serial : listing.segments) {
        if (is_of_0_4(lane.segment(serial), serial)) return "0.4.0 wrote a part of its journal";
        for (const auto& [shard, found] : storage::scan_segment(lane, {serial}, {.other_shards = true}).found) {
            if (with_snapshot.contains(shard)) continue;
            bool is_old = false;
            for_each_entry(found.entries, [&](const Entry& entry, ByteView /*bytes*/) {
                is_old = is_old || (entry.position.index == LogIndex{1} && runtime::needs_older_rules(entry));
            });
            if (is_old) return old_copy_of(shard);
        }
    }
    return std::nullopt;
}

}  // namespace

std::optional<std::string> find_old_data(const std::filesystem::path& data, const BoxConfig& config) {
    if (!std::filesystem::is_directory(data)) return std::nullopt;
    const std::string stored = read_journaled_map(data);
    if (!stored.empty() && wire::Reader(stored).get<std::uint32_t>() == map_format_of_0_4) return "0.4.0 wrote it";
    if (const MapPtr map = decode_map(stored)) {
        if (map->protocol < oldest_protocol)
            return fmt::format("its cluster ran protocol {}, which is that of an earlier release", map->protocol);
        for (ShardId shard = 0; shard < map->shard_count(); ++shard) {
            if (map->shards[shard].birth == Birth::awaited && !map->is_born_in_place(shard))
                return fmt::format("shard {} is amid a split that an earlier release began", shard);
        }
        // Reading every snapshot takes time, so only the first start after the earlier release does it.
        const BoxId self = config.self;
        if (self < map->boxes.size() && map->boxes[self].equipment.protocol > oldest_protocol) return std::nullopt;
    }
    for (LaneId lane = 0; std::filesystem::is_directory(storage::lane_folder(data, lane)); ++lane) {
        const std::filesystem::path folder = storage::lane_folder(data, lane);
        if (is_of_0_4(folder / "identity", 0)) return "0.4.0 wrote it";
        if (auto found = find_old_copy({folder, config.cluster_id}, config.shards)) return found;
    }
    return std::nullopt;
}

void refuse_old_data(const std::filesystem::path& data, const BoxConfig& config, std::string_view migrate_options) {
    const std::optional<std::string> found = find_old_data(data, config);
    if (!found) return;
    throw std::runtime_error(fmt::format(
        "Tandem {0} cannot open {1} yet, because {2}. Nothing in it has been changed.\n"
        "If the cluster is running Tandem {3}, start this box with that again, and run `tandem upgrade --prepare`.\n"
        "Otherwise run this, and likewise on every other box that is stopped:\n"
        "  tandem migrate {4}",
        program_version(), data.string(), *found, previous_version, migrate_options));
}

}  // namespace tandem::cli
