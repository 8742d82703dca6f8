// What clients and operators see of damaged files, in a running cluster.
#include <random>

#include "base/page.hpp"
#include "control/map_journal.hpp"
#include "io/storage/offline.hpp"
#include "io/storage/scan.hpp"
#include "storage/bad_sector.hpp"
#include "storage/store_fixture.hpp"
#include "support/eventually_answered.hpp"
#include "support/test_cluster.hpp"

namespace tandem::storage {
namespace {

namespace fs = std::filesystem;
using support::eventually;
using support::TestCluster;
using testing::HasSubstr;

Folder lane_of(const TestCluster& cluster, BoxId box) {
    return {lane_folder(cluster.data(box), 0), cluster.config(box).cluster_id};
}

// What is left is an unbroken log, which ends in the same term.
void cut_off_last_write(const Folder& lane) {
    std::set<Serial> segments = lane.list().segments;
    const auto end_of_newest = [&] { return scan_segment(lane, {*segments.rbegin()}, {}).condition.end; };
    while (end_of_newest() == 0) segments.erase(*segments.rbegin());
    fs::resize_file(lane.segment(*segments.rbegin()), end_of_newest() - page_bytes);
}

TEST(Damage, AShardStopsIfItsOnlyDiskHasLostTheEndOfItsJournal) {
    TestCluster cluster({.module = HOARDER_MODULE, .boxes = 3, .shards = 1});
    for (int input = 0; input < 3; ++input) cluster.send("hoarder/a", "Add", R"({"amount":1})");
    const BoxId last_holder = cluster.boxes_of("hoarder/a").front();
    cluster.stop_all();
    for (const BoxId box : cluster.boxes()) {
        if (box != last_holder) cluster.wipe(box);
    }
    cut_off_last_write(lane_of(cluster, last_holder));
    cluster.start_all();

    EXPECT_TRUE(support::eventually_answered(
        [&] { return serialize(cluster.status().at("alerts")).find("shard 0 is stopped") != std::string::npos; }));
    EXPECT_FALSE(cluster.status().at("healthy").as_bool());
}

TEST(Damage, AJournalThatIsDamagedOnEveryBoxIsSavedFromMemory) {
    TestCluster cluster({.module = HOARDER_MODULE, .boxes = 3, .shards = 1});
    cluster.send("hoarder/a", "Add", R"({"amount":7})");
    for (const BoxId box : cluster.boxes()) flip(lane_of(cluster, box).segment(1), 60);
    for (const BoxId box : cluster.boxes()) {
        ASSERT_TRUE(eventually([&] { return !read_holdings(cluster.data(box), 0).snapshot.empty(); }));
        const Folder lane = lane_of(cluster, box);
        flip(lane.snapshot(0, *lane.list().snapshots.at(0).rbegin()), page_bytes + 5);
    }
    for (const BoxId box : cluster.boxes()) {
        ASSERT_TRUE(eventually([&] { return !read_holdings(cluster.data(box), 0).snapshot.empty(); }));
    }
    cluster.stop_all();
    cluster.start_all();
    cluster.wait_healthy();
    EXPECT_EQ(cluster.state("hoarder/a").at("total"), 7);
}

TEST(Damage, AThrowJustAfterEverySnapshotWasDamagedLosesNothing) {
    TestCluster cluster({.module = HOARDER_MODULE, .boxes = 3, .shards = 1, .journal_bytes = 4U << 20U});
    cluster.send("hoarder/a", "Add", R"({"amount":7})");
    const auto has_snapshot = [&](BoxId box) { return lane_of(cluster, box).list().snapshots.contains(0); };
    std::mt19937 random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): it need only defeat compression.
    ASSERT_TRUE(eventually([&] {
        std::string padding(200'000, ' ');
        for (char& letter : padding) letter = static_cast<char>('a' + random() % 26);
        cluster.send("hoarder/a", "Add", fmt::format(R"({{"padding":"{}"}})", padding));
        return std::ranges::all_of(cluster.boxes(), has_snapshot);
    }));
    cluster.send("hoarder/a", "Add", R"({"amount":1})");
    for (const BoxId box : cluster.boxes()) {
        const Folder lane = lane_of(cluster, box);
        flip(lane.snapshot(0, *lane.list().snapshots.at(0).rbegin()), page_bytes + 5);
    }
    cluster.send("hoarder/neighbour", "Add", R"({"amount":-1})");
    EXPECT_EQ(cluster.state("hoarder/a").at("total"), 8);
    cluster.wait_healthy();
}

TEST(Damage, AHostRefusesSectorsOf16KiBBeforeItJoins) {
    TestCluster cluster({.module = HOARDER_MODULE, .boxes = 3, .shards = 1});
    cluster.wipe(2);
    std::vector<std::string> words = support::preloading(LARGE_SECTORS);
    words.insert(words.end(), {support::tandem_program(), "host", "--config", cluster.folder().config("b2"), "--data",
                               cluster.data(2), "--allow-volatile-data"});
    const support::Outcome outcome = support::Program(words).finish();
    EXPECT_EQ(outcome.status, 1);
    EXPECT_THAT(outcome.err, HasSubstr("sectors of more than 4096 bytes")) << outcome;
    EXPECT_TRUE(fs::is_empty(cluster.data(2)));
}

TEST(Damage, AnUnreadableSectorOfTheNewestMapLeavesTheMapBefore) {
    const support::TempFolder data;
    const BoxConfig config{.cluster_id = 7};
    MapJournal(data.path(), config).write("first");
    MapJournal(data.path(), config).write("second");
    spoil(data / "map.1", 5);
    EXPECT_EQ(MapJournal(data.path(), config).found(), "second");
    spoil(data / "map.1", 0);
    EXPECT_EQ(MapJournal(data.path(), config).found(), "first");
    mend_sector();
}

TEST(Damage, AHostRefusesADataFolderInMemory) {
    TestCluster cluster({.module = HOARDER_MODULE, .boxes = 3, .shards = 1});
    const fs::path data = fs::path("/dev/shm") / cluster.folder().path().filename();
    const support::Outcome outcome =
        support::run_tandem({"host", "--config", cluster.folder().config("b0"), "--data", data});
    EXPECT_TRUE(fs::remove(data));
    EXPECT_EQ(outcome.status, 1);
    EXPECT_THAT(outcome.err, HasSubstr("lies in memory"));
}

}  // namespace
}  // namespace tandem::storage
