// Every later version must open the folders and backups that `save-folders` kept, and find all that it put there.
// If this fails, teach the new version or `tandem migrate` to read the old format: do not save the folders again.
#include "formats/saved_data.hpp"

namespace tandem::support {
namespace {

TEST_P(SavedFolders, HoldSnapshotsAndEntriesAfterThem) {
    for (const BoxId box : cluster().boxes()) {
        bool has_both = false;
        for (ShardId shard = 0; shard < shards; ++shard) {
            const Holdings holdings = storage::read_holdings(cluster().data(box), shard);
            has_both = has_both || (!holdings.snapshot.empty() && !holdings.entries.empty());
        }
        EXPECT_TRUE(has_both) << cluster().name(box);
    }
}

TEST_P(SavedFolders, OpenWhole) {
    ASSERT_NO_FATAL_FAILURE(migrate_if_old());
    const auto before = contents_of(folder());
    EXPECT_THAT(run_tandem({"migrate", "--dir", folder()}), prints("Nothing was left to migrate"));
    EXPECT_TRUE(contents_of(folder()) == before);
    cluster().start_all();
    expect_all_that_was_saved();
}

TEST_P(SavedFolders, MakeANewClusterWhenMostOfThemAreNamedAsGone) {
    ASSERT_NO_FATAL_FAILURE(migrate_if_old());
    cluster().start(0);
    ASSERT_TRUE(eventually_answered(
        [&] { return client().get("/v1/status").at("shards").at("waiting_for").as_array().size() == 2; }));
    const std::string file = cluster().folder().cluster_file();
    EXPECT_THAT(run_tandem({"recover", "b1", "b2", "--yes", "--cluster", file}), prints("This is now a new cluster"));
    EXPECT_TRUE(std::filesystem::exists(file + ClusterFolder::former_ending));
}

using SavedBackups = SavedData;

TEST_P(SavedBackups, AreRestoredWhole) {
    make_cluster(shards, [](BoxConfig& /*config*/) {});
    unpack();
    cluster().start_all();
    ASSERT_TRUE(eventually([&] { return cluster().is_healthy(); }));
    const std::string file = cluster().folder().cluster_file();
    ASSERT_THAT(Program({tandem_program(), "restore", "--from", folder() / "backup", "--cluster", file}).finish(),
                prints("Restored"));
    ASSERT_THAT(Program({tandem_program(), "release", "--cluster", file}).finish(), prints("Released"));
    expect_what_format_3_added();
    expect_ledgers();
}

// 0.4.0 and 0.5.0 wrote the first two.
INSTANTIATE_TEST_SUITE_P(Format, SavedFolders,
                         testing::Values("format-2", "format-3", "folders-0.5.1", "folders-0.6.0", "folders-0.6.1",
                                         "folders-0.7.0"),
                         name_of_archive);
INSTANTIATE_TEST_SUITE_P(Format, SavedBackups,
                         testing::Values("backup-0.5.0", "backup-0.5.1", "backup-0.6.0", "backup-0.6.1",
                                         "backup-0.7.0"),
                         name_of_archive);

}  // namespace
}  // namespace tandem::support
