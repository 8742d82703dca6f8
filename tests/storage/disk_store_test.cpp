#include <malloc.h>

#include <atomic>
#include <fstream>
#include <random>
#include <thread>

#include "io/storage/offline.hpp"
#include "storage/store_fixture.hpp"

namespace tandem::storage {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

class DiskStoreTest : public StoreFixture {
protected:
    [[nodiscard]] std::uint64_t journal_file_bytes() const {
        std::uint64_t bytes = 0;
        for (const Serial serial : folder().list().segments) {
            std::error_code recycled_meanwhile;
            const std::uint64_t size = file_size(folder().segment(serial), recycled_meanwhile);
            if (!recycled_meanwhile) bytes += size;
        }
        return bytes;
    }
};

TEST_F(DiskStoreTest, SyncedEntriesAndSnapshotsSurviveARestart) {
    stopped = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
    for (int round = 0; round < 5; ++round) write_round();
    append(1, 6'000'000);
    save(2, 3, std::string(3'000'001, 's'));
    settle();
    for (int run = 0; run < 3; ++run) {
        EXPECT_EQ(indexes(1), range(1, 6));
        const Holdings holdings = read(2);
        EXPECT_EQ(holdings.snapshot_position, at(3));
        EXPECT_TRUE(holdings.snapshot == std::string(3'000'001, 's'));
        EXPECT_EQ(indexes_in(holdings, 2), range(4, 5));
        EXPECT_THAT(indexes(99), IsEmpty());
        reopen();
    }
}

TEST_F(DiskStoreTest, SavesReadsAndDropsTakeEffectInTheOrderOfTheirCalls) {
    write_round();
    save(1, 9, "high");
    store->read(1, 1);
    save(1, 0, "");
    store->read(1, 2);
    store->drop(1);
    store->read(1, 3);
    EXPECT_EQ(await(1).snapshot, "high");
    EXPECT_EQ(await(2).snapshot_position, at(0));
    const Holdings dropped = await(3);
    EXPECT_EQ(dropped.snapshot_position, Position{});
    EXPECT_THAT(dropped.entries, IsEmpty());
    EXPECT_THAT(folder().list().snapshots, IsEmpty());
}

TEST_F(DiskStoreTest, OfManySavesAtOnceEachShardKeepsItsLast) {
    const auto state = [](ShardId shard, std::uint64_t round) { return events_of(shard, round, 5000 * round); };
    for (std::uint64_t round = 1; round <= 3; ++round) {
        for (ShardId shard = 0; shard < 25; ++shard) {
            save(shard, 9, "replaced at once");
            save(shard, round, state(shard, round));
        }
        settle();
        reopen();
        for (ShardId shard = 0; shard < 25; ++shard) EXPECT_TRUE(read(shard).snapshot == state(shard, round)) << shard;
    }
}

TEST_F(DiskStoreTest, ADropCutsExactlyBetweenTwoAppends) {
    write_round();
    reopen();
    write_round();
    append(1);
    append(2);
    store->drop(1);
    append(1);
    settle();
    EXPECT_EQ(indexes(1), range(4, 4));
    EXPECT_EQ(indexes(2), range(1, 3));

    append(1);
    store->drop(1);
    settle();
    EXPECT_THAT(indexes(1), IsEmpty());
}

TEST_F(DiskStoreTest, EntriesStayForALowerSnapshotThatFollowsASlowSave) {
    save(1, 50, "from an earlier membership");
    for (int entry = 0; entry < 20; ++entry) append(1);
    settle();
    save(1, 10, "from the primary");
    EXPECT_EQ(indexes(1), range(11, 20));
}

TEST_F(DiskStoreTest, DiskUseStaysFlatAndAStoppedShardIsCarriedForward) {
    stopped = {0};
    for (int round = 0; round < 20; ++round) write_round();
    for (int round = 0; round < 1500; ++round) {
        write_round(1);
        ASSERT_LT(journal_file_bytes(), 3 * options.journal_bytes) << "round " << round;
        if (round == 700) reopen();
    }
    EXPECT_GT(store->counters().bytes_copied_forward, 0);
    EXPECT_GT(store->counters().journal_bytes_written, 10 * options.journal_bytes);
    for (ShardId shard = 0; shard < 10; ++shard) expect_complete(shard);
    reopen();
    for (ShardId shard = 0; shard < 10; ++shard) expect_complete(shard);
    EXPECT_EQ(indexes(0), range(1, 20));
}

TEST_F(DiskStoreTest, AnOldJournalIsNotKeptInMemory) {
    constexpr std::size_t entry_bytes = 100'000;
    options.journal_bytes = 1U << 30U;
    reopen();
    for (int round = 0; round < 40; ++round) {
        for (ShardId shard = 0; shard < 10; ++shard) append(shard, entry_bytes);
        settle();
    }
    store.reset();
    const auto heap_in_use = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
    const std::size_t before = heap_in_use();
    reopen();
    for (ShardId shard = 0; shard < 10; ++shard) expect_complete(shard);
    EXPECT_LT(heap_in_use(), before + 10 * entry_bytes);
}

TEST_F(DiskStoreTest, OldSegmentsAreSortedAndGoWithTheirSortedCopies) {
    stopped = {2};  // With a snapshot of its last entry, its read would rightly need no old segment.
    for (int round = 0; round < 20; ++round) write_round();
    reopen();
    save(1, 20, "joined");
    settle();
    EXPECT_THAT(indexes(1), IsEmpty());
    expect_complete(2);
    EXPECT_THAT(sorted_files(), testing::Not(IsEmpty()));
    stopped.clear();
    for (int round = 0; round < 200; ++round) write_round();
    expect_complete(2);
    EXPECT_THAT(sorted_files(), IsEmpty());
}

TEST_F(DiskStoreTest, AReadAtTheStartFindsWhatIsDroppedRightAfterIt) {
    stopped = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
    for (int round = 0; round < 20; ++round) write_round();
    reopen();
    for (ShardId shard = 0; shard < 10; ++shard) {
        store->read(shard, shard);
        store->drop(shard);
    }
    for (ShardId shard = 0; shard < 10; ++shard) EXPECT_EQ(indexes_in(await(shard), shard), range(1, 20));
    EXPECT_THAT(indexes(1), IsEmpty());
}

TEST_F(DiskStoreTest, NothingSyncedIsLostUnderRandomUseAndRestarts) {
    options.journal_bytes = 200'000;
    reopen();
    std::mt19937 random(1);
    for (int step = 0; step < 3000 && !HasFailure(); ++step) {
        SCOPED_TRACE(step);
        const ShardId shard = random() % 10;
        const unsigned choice = random() % 100;
        if (choice < 80) {
            for (unsigned count = random() % 8; count > 0; --count) append(random() % 10, random() % 3000);
            run_until([&] { return synced + 1 >= appended; });
        } else if (choice < 83) {
            store->drop(shard);
            save(shard, last[shard], "joined");
        } else if (choice < 86) {
            if (stopped.erase(shard) == 0) stopped.insert(shard);
        } else {
            settle();
            if (choice == 99) reopen();
            expect_complete(shard);
        }
    }
}

TEST_F(DiskStoreTest, TheOfflineReaderSeesAllThatWasSyncedWhileTheHostRuns) {
    write_round();
    std::atomic<std::uint64_t> synced_index = 1;
    std::jthread reader([&](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
            const std::uint64_t at_least = synced_index;
            const Holdings holdings = read_holdings(data.path(), 3);
            const Indexes needed = range(holdings.snapshot_position.index - LogIndex{} + 1, at_least);
            ASSERT_THAT(indexes_in(holdings, 3), testing::IsSupersetOf(needed));
        }
    });
    for (int round = 0; round < 600; ++round) {
        write_round();
        synced_index = last[3];
    }
    reader = {};
    EXPECT_THAT([&] { read_holdings(options.folder, 3); },
                ThrowsMessage<std::runtime_error>(HasSubstr("not the data")));
}

TEST_F(DiskStoreTest, AFolderInUseOrOfAnotherClusterIsRefusedUnharmed) {
    write_round();
    EXPECT_THAT([&] { DiskStore second(options, shelf); }, ThrowsMessage<std::runtime_error>(HasSubstr("in use")));
    ++options.cluster_id;
    EXPECT_THAT([&] { reopen(); }, ThrowsMessage<std::runtime_error>(HasSubstr("another cluster")));
    --options.cluster_id;
    reopen();
    expect_complete(4);
}

std::uint64_t bytes_read_by_this_program() {
    std::ifstream counters("/proc/self/io");
    std::string name;
    std::uint64_t bytes = 0;
    counters >> name >> bytes;
    return bytes;
}

class IndexedJournalTest : public StoreFixture {
protected:
    static constexpr ShardId shards = 20;
    static constexpr std::uint64_t rounds = 40;

    IndexedJournalTest() {
        options.journal_bytes = std::uint64_t{1} << 30U;
        options.scrubbing = {.bytes_per_second = 1, .pause = std::chrono::hours(1)};
        reopen();
    }
    void write_rounds(std::size_t entry_bytes) {
        for (std::uint64_t round = 0; round < rounds; ++round) {
            for (ShardId shard = 0; shard < shards; ++shard) append(shard, entry_bytes);
            settle();
        }
    }
};

TEST_F(IndexedJournalTest, AShardIsReadWithoutTheOthersEntries) {
    constexpr std::size_t entry_bytes = 10'000;
    write_rounds(entry_bytes);
    const std::uint64_t before = bytes_read_by_this_program();
    expect_complete(7);
    EXPECT_LT(bytes_read_by_this_program() - before, shards * rounds * entry_bytes / 4);
}

TEST_F(IndexedJournalTest, EntriesThatAreTooSmallForAnIndexAreStillFound) {
    write_rounds(10);
    expect_complete(7);
}

TEST_F(IndexedJournalTest, ADamagedEntryIsLeftOutAndOwnedUpTo) {
    append(1, 3000);
    settle();
    append(1, 3000);
    settle();
    for (const Serial segment : folder().list().segments) {
        if (segment == 1) continue;  // It is empty since the first opening, and may be deleted at any moment.
        const std::size_t offset = os::read_file(folder().segment(segment)).find(events_of(1, 2, 3000));
        if (offset != std::string::npos) flip(folder().segment(segment), offset);
    }
    const Holdings holdings = read(1);
    EXPECT_EQ(indexes_in(holdings, 1), range(1, 1));
    EXPECT_TRUE(holdings.may_lack_entries);
}

TEST_F(DiskStoreTest, AWriteInFlightHasAnAge) {
    const Instant later = steady_now() + std::chrono::hours(1);
    append(1);
    EXPECT_EQ(store->unsynced_age(later), Duration::zero());
    store->flush();
    EXPECT_GT(store->unsynced_age(later), std::chrono::minutes(50));
    settle();
    EXPECT_EQ(store->unsynced_age(later), Duration::zero());
    EXPECT_GT(store->recent_syncs().median, Duration::zero());
    EXPECT_GE(store->recent_syncs().slow, store->recent_syncs().median);
}

}  // namespace
}  // namespace tandem::storage
