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

// The snapshot of it that each box would begin from, with the entries of all boxes.
std::vector<Holdings> beginnings_of(const std::filesystem::path& cluster, ShardId shard) {
    std::vector<Holdings> beginnings;
    std::string entries;
    for (const char* data : {"b0.data", "b1.data", "b2.data"}) {
        const storage::Past past = storage::read_past(cluster / data, shard);
        entries += past.entries;
        const auto newest = std::ranges::max_element(
            past.snapshots, {}, [](const auto& each) { return std::pair(each.second, each.first); });
        if (newest != past.snapshots.end()) beginnings.push_back(past.read_snapshot(newest->first));
    }
    for (Holdings& disk : beginnings) disk.entries = entries;
    return beginnings;
}

class SnapshotsOf04 : public SavedFolders {
protected:
    // Only while no box runs.
    std::vector<ShardId> find_shards_with_unlike_copies() {
        const MapPtr map = stored_map(0);
        const NodeOptions options{.shard_count = map->shard_count(),
                                  .first_module = parse_module_hash(map->modules.first),
                                  .modules = modules_for_debugging_in(folder() / "b0.data/modules")};
        std::vector<ShardId> unlike;
        for (ShardId shard = 0; shard < map->shard_count(); ++shard) {
            std::set<std::vector<std::string>> states;
            const std::vector<Holdings> beginnings = beginnings_of(folder(), shard);
            EXPECT_EQ(beginnings.size(), boxes);
            for (const Holdings& disk : beginnings)
                states.insert(saved_after(options, shard, chain_to({&disk, 1}, furthest_position({&disk, 1})).value()));
            if (states.size() != 1) unlike.push_back(shard);
        }
        return unlike;
    }
};

TEST_P(SnapshotsOf04, LeadToOneStateWhicheverACopyBeginsFrom) {
    ASSERT_NO_FATAL_FAILURE(migrate_if_old());
    const std::vector<ShardId> unlike = find_shards_with_unlike_copies();
    ASSERT_FALSE(unlike.empty());
    start_all(tandem_program());
    ASSERT_THAT(command({"upgrade"}), prints("protocol"));
    for (const ShardId shard : unlike) {
        const std::string alert = fmt::format("the copy of shard {} is fetched again", shard);
        ASSERT_TRUE(eventually([&] { return testing::Value(command({"status"}).out, HasSubstr(alert)); }));
    }
    // Two copies of a shard are fetched one after the other, and the cluster is healthy in between.
    EXPECT_TRUE(eventually([&] {
        cluster().wait_healthy();
        cluster().stop_all();
        const bool are_alike = find_shards_with_unlike_copies().empty();
        start_all(tandem_program());
        return are_alike;
    }));
    for (const char* name : {"ledger/a", "ledger/b", "ledger/c", "ledger/d"})
        EXPECT_EQ(inspect(name).at("state").at("total"), total);
}

INSTANTIATE_TEST_SUITE_P(, SnapshotsOf04, testing::Values("format-2"), name_of_archive);

}  // namespace
}  // namespace tandem::support
