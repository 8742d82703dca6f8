// The ways by which folders from before the previous release come to be opened, also with faults on the way.
#include "formats/saved_data.hpp"

namespace tandem::support {
namespace {

class OldFolders : public SavedFolders {};

TEST_P(OldFolders, AreRefusedAndLeftAsTheyWere) {
    for (const BoxId box : cluster().boxes()) expect_refused_and_unchanged(box);
    EXPECT_THAT(run_tandem({"up", "--dir", folder()}), fails_with("tandem migrate --dir"));
}

TEST_P(OldFolders, AreRolledOnceThePreviousReleaseHasBeenPrepared) {
    start_all(previous_program_of_build());
    ASSERT_THAT(command({"upgrade"}), prints(fmt::format("protocol {}", oldest_protocol)));
    // That upgrade has changed only the map.
    ASSERT_TRUE(eventually([&] { return stored_map(0)->protocol == oldest_protocol; }));
    cluster().stop_all();
    expect_refused_and_unchanged(0);

    start_all(previous_program_of_build());
    ASSERT_THAT(command({"upgrade", "--prepare"}), prints("Prepared."));
    cluster().use_program(tandem_program());
    for (const BoxId box : cluster().boxes()) {
        cluster().restart(box);
        cluster().wait_healthy();
    }
    expect_all_that_was_saved();
}

TEST_P(OldFolders, AreMigratedOnceTheLastOfThreeBoxesComes) {
    std::filesystem::rename(cluster().folder().cluster_file(), folder() / "away");  // A box has only its own file.
    std::list<Program> runs = begin_migrating({0, 1});
    ASSERT_TRUE(eventually([&] { return runs.front().out().find("waits for b2.") != std::string::npos; }))
        << runs.front().out();
    runs.emplace_back(on_box("migrate", 2));
    expect_migrated(std::move(runs));
    std::filesystem::rename(folder() / "away", cluster().folder().cluster_file());
    cluster().start_all();
    expect_all_that_was_saved();
}

TEST_P(OldFolders, AreMigratedWithoutABoxThatIsDownWhichFollowsLater) {
    constexpr BoxId absent = 1;
    start_all(previous_program_of_build());
    // After a stop, fewer than six boxes cannot do without one.
    for (const BoxId box : {BoxId{3}, BoxId{4}, BoxId{5}}) {
        const int port = cluster().config(0).boxes.front().port + box * ports_per_box;
        Program add({previous_program_of_build(), "box", "add", fmt::format("b{}=127.0.0.1:{}", box, port), "--cluster",
                     cluster().folder().cluster_file()});
        ASSERT_THAT(add.finish(), prints("Added"));
    }
    cluster().find_new_boxes();
    cluster().kill(absent);
    start_all_but(absent);
    const auto needs_absent = [](const ShardPlan& plan) { return plan.lists(absent); };
    ASSERT_TRUE(eventually([&] { return std::ranges::none_of(stored_map(0)->shards, needs_absent); }));
    cluster().stop_all();
    const std::vector<BoxId> others{0, 2, 3, 4, 5};
    for (const BoxId box : others) {  // As if it had been down ever since its own release ran.
        Map map = *stored_map(box);
        map.boxes[absent].equipment.protocol = oldest_protocol - 1;
        MapJournal(cluster().data(box), cluster().config(box)).write(encode_map(map));
    }

    expect_migrated(begin_migrating(others));
    cluster().use_program(tandem_program());
    start_all_but(absent);
    EXPECT_EQ(inspect("ledger/a").at("state").at("total"), total);
    EXPECT_THAT(command({"upgrade"}), fails_with("yet: b1"));
    expect_refused_and_unchanged(absent);
    expect_migrated(begin_migrating({absent}));
    cluster().start(absent);
    expect_all_that_was_saved();
}

TEST_P(OldFolders, AreMigratedThoughEveryStepIsInterrupted) {
    const auto has_raised_protocol = [&] {
        const MapPtr map = stored_map(0);
        return map && map->protocol == oldest_protocol;
    };
    std::uint64_t version = 0;
    const auto has_new_order = [&] {
        return std::ranges::any_of(stored_map(0)->erasures, [&](const Erasure& each) { return each.number > version; });
    };
    for (const auto& has_come_so_far : {std::function<bool()>(has_raised_protocol), {has_new_order}}) {
        const std::list<Program> killed = begin_migrating(cluster().boxes());
        ASSERT_TRUE(eventually(has_come_so_far)) << killed.front().out();
        version = stored_map(0)->version;
    }
    // Now only the box that gives the orders is killed, and the others go on.
    std::list<Program> runs = begin_migrating(cluster().boxes());
    ASSERT_TRUE(eventually([&] { return stored_map(0)->version > version; }));
    runs.pop_front();
    runs.emplace_back(on_box("migrate", 0));
    expect_migrated(std::move(runs));
    cluster().start_all();
    expect_all_that_was_saved();
}

TEST_P(OldFolders, AreLeftAloneByAnInstallationThatLacksThePreviousRelease) {
    const TempFolder prefix;
    std::filesystem::create_directory(prefix / "bin");
    std::filesystem::copy(tandem_program(), prefix / "bin");
    const auto before = contents_of(folder());
    EXPECT_THAT(Program({prefix / "bin/tandem", "migrate", "--dir", folder()}).finish(), fails_with("git history"));
    EXPECT_TRUE(contents_of(folder()) == before);
}

TEST_P(OldFolders, AreNotMigratedBesideARunningHostOrWithAWrongToken) {
    std::vector<std::string> words = on_box("migrate", 0);
    words.insert(words.end(), {"--token", "not-a-token-of-this-cluster"});
    start_all(previous_program_of_build());
    EXPECT_THAT(Program(words).finish(), fails_with("in use"));
    cluster().kill(0);
    EXPECT_THAT(Program(words).finish(), fails_with("refuses the token"));
}

INSTANTIATE_TEST_SUITE_P(Format, OldFolders, testing::Values("format-2", "format-3", "folders-0.5.1", "folders-0.6.0"),
                         name_of_archive);

}  // namespace
}  // namespace tandem::support
