// Copies that have executed the same entries must save the same bytes, whichever snapshot each began from.
#include <set>

#include "formats/saved_data.hpp"
#include "replication/repair/chain.hpp"
#include "runtime/deploy/module_folder.hpp"
#include "runtime/execute/execution.hpp"
#include "runtime/snapshot/snapshot.hpp"

namespace tandem::support {
namespace {

// The tables and then each record.
std::vector<std::string> saved_after(const NodeOptions& options, ShardId id, const Chain& chain) {
    runtime::Workspace workspace(options);
    runtime::ShardState shard;
    shard.id = id;
    shard.position = chain.start;
    runtime::load_snapshot(shard, chain.snapshot, workspace);
    std::vector<Entry> entries;
    std::vector<event::Park> parks;
    for (const ByteView bytes : chain.entries) {
        entries.push_back(wire::decode<Entry>(bytes).value());
        if (auto park = park_in(entries.back())) parks.push_back(std::move(*park));
    }
    const auto run = [&](const Entry& entry) {
        runtime::Turn turn{shard, workspace, nullptr, parks, std::nullopt};
        runtime::execute(turn, entry);
    };
    std::ranges::for_each(entries, run);

    std::vector<std::string> saved;
    const auto keep = [&](const auto& save) {
        Buffer out;
        save(out);
        saved.emplace_back(out.view());
    };
    keep([&](Buffer& out) { runtime::save_tables(shard, out); });
    for (std::size_t place = 0; place < shard.processes.size(); ++place)
        keep([&](Buffer& out) { runtime::save_record(shard.processes, place, shard.ran, out); });
    for (auto number = shard.keys.first_number(); number < shard.keys.end_number(); ++number)
        keep([&](Buffer& out) { runtime::save_record(shard.keys.pages(), number, out); });
    return saved;
}

// Each snapshot that a box has of it, with the entries of all boxes.
std::map<Position, Holdings> beginnings_of(const std::filesystem::path& cluster, ShardId shard) {
    std::map<Position, Holdings> beginnings;
    std::string entries;
    for (const char* data : {"b0.data", "b1.data", "b2.data"}) {
        const storage::Past past = storage::read_past(cluster / data, shard);
        entries += past.entries;
        for (const auto& [position, file] : past.snapshots) beginnings[position] = past.read_snapshot(position);
    }
    for (auto& [position, disk] : beginnings) disk.entries = entries;
    return beginnings;
}

class KnownBugSnapshotsOf04 : public SavedFolders {};

TEST_P(KnownBugSnapshotsOf04, LeadToOneStateWhicheverACopyBeginsFrom) {
    ASSERT_NO_FATAL_FAILURE(migrate_if_old());
    const MapPtr map = stored_map(0);
    const NodeOptions options{.shard_count = map->shard_count(),
                              .first_module = parse_module_hash(map->modules.first),
                              .modules = modules_for_debugging_in(folder() / "b0.data/modules")};
    std::size_t replays = 0;
    for (ShardId shard = 0; shard < map->shard_count(); ++shard) {
        std::set<std::vector<std::string>> states;
        for (const auto& [position, disk] : beginnings_of(folder(), shard)) {
            const std::optional<Chain> chain = chain_to({&disk, 1}, furthest_position({&disk, 1}));
            if (!chain) continue;
            states.insert(saved_after(options, shard, *chain));
            ++replays;
        }
        EXPECT_EQ(states.size(), 1U) << "shard " << shard;
    }
    EXPECT_GT(replays, map->shard_count());
}

INSTANTIATE_TEST_SUITE_P(, KnownBugSnapshotsOf04, testing::Values("format-2"), name_of_archive);

}  // namespace
}  // namespace tandem::support
