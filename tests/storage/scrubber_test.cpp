#include <thread>

#include "base/page.hpp"
#include "storage/bad_sector.hpp"
#include "storage/store_fixture.hpp"

namespace tandem::storage {
namespace {

class ScrubberTest : public StoreFixture {
protected:
    ScrubberTest() {
        options.scrubbing = {std::uint64_t{1} << 30U, std::chrono::milliseconds(1)};
        store.reset();
        std::filesystem::remove_all(options.folder);
        reopen();
    }

    void await_repair() {
        snapshots_wanted = 0;
        run_until([&] { return snapshots_wanted != 0; });
        settle();
    }
};

TEST_F(ScrubberTest, ADamagedOrMissingSnapshotIsAskedForAgainWhole) {
    last[1] = 5;
    save(1, 4, "base");
    extend(1, 5, "increment");
    settle();
    stopped = {1};
    flip(snapshot_file(1), 3 * page_bytes);
    await_repair();
    EXPECT_EQ(store->snapshot_to_extend(1), Position{});
    stopped = {};
    await_repair();
    EXPECT_EQ(read(1).snapshot, "5");
    EXPECT_EQ(store->snapshot_to_extend(1), at(5));

    std::filesystem::remove(snapshot_file(1));
    await_repair();
    EXPECT_EQ(read(1).snapshot, "5");
}

TEST_F(ScrubberTest, EveryShardThatNeedsADamagedSegmentIsAskedAndTheSegmentGoes) {
    write_round();
    flip(folder().segment(1), 100);
    await_repair();
    for (ShardId shard = 0; shard < 10; ++shard) EXPECT_EQ(read(shard).snapshot_position, at(1));
    for (int round = 0; round < 50; ++round) write_round();
    EXPECT_FALSE(exists(folder().segment(1)));
    reopen();
    for (ShardId shard = 0; shard < 10; ++shard) expect_complete(shard);
}

TEST_F(ScrubberTest, ASnapshotThatAPurgeHasRemovedIsNotKeptOpen) {
    options.scrubbing.bytes_per_second = 1;
    reopen();
    save(1, 1, "the state before the erasure");
    settle();
    for (int turn = 0; turn < 30; ++turn) {  // For the check to begin.
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
        store->poll(*this);
    }
    save(1, 2, "clean");
    store->purge({{1, at(2), 5}}, 5);
    run_until([&] { return !store->is_purging(); });
    for (const auto& open : std::filesystem::directory_iterator("/proc/self/fd")) {
        std::error_code closed;
        EXPECT_THAT(read_symlink(open, closed).filename().native(), testing::Not(testing::HasSubstr("snapshot")));
    }
}

TEST_F(ScrubberTest, APurgeWaitsForASlowReadOfTheSnapshotThatItRemoves) {
    save(1, 1, "the state before the erasure");
    settle();
    hold_next_read(snapshot_file(1), 0);
    while (!is_read_held()) store->poll(*this);
    save(1, 2, "clean");
    store->purge({{1, at(2), 5}}, 5);
    for (int turn = 0; turn < 100; ++turn) {
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
        store->flush();
        store->poll(*this);
    }
    EXPECT_TRUE(store->is_purging());
    mend_sector();
    run_until([&] { return !store->is_purging(); });
}

TEST_F(ScrubberTest, SoundFilesAreNeverDoubtedWhileTheyAreReplaced) {
    options.journal_bytes = std::uint64_t{1} << 30U;
    reopen();
    for (int round = 0; round < 200; ++round) {
        write_round();
        const auto shard = static_cast<ShardId>(round % 10);
        const std::string state = events_of(shard, last[shard], 50'000);
        if (round % 3 != 0 && store->snapshot_to_extend(shard) != Position{}) {
            extend(shard, last[shard], state);
        } else {
            save(shard, last[shard], state);
        }
    }
    EXPECT_EQ(snapshots_wanted, 0);
}

}  // namespace
}  // namespace tandem::storage
