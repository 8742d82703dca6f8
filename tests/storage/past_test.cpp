// The files that are kept for replays, and what a purge leaves of them and of all the others.
#include "io/storage/offline.hpp"
#include "storage/search.hpp"
#include "storage/store_fixture.hpp"

namespace tandem::storage {
namespace {

using namespace std::chrono_literals;

constexpr ShardId erased = 3;
const std::string old_state = "the state before the erasure";

class PastAndPurge : public StoreFixture {
protected:
    void open_with(PastBounds bounds) {
        options.past = bounds;
        reopen();
    }
    void write_rounds(int count) {
        for (int round = 0; round < count; ++round) write_round();
    }
    Indexes past_indexes(ShardId shard) {
        return indexes_in({.entries = read_past(data.path(), shard).entries}, shard);
    }
    std::uint64_t past_bytes() {
        std::uint64_t bytes = 0;
        for (const auto& file : std::filesystem::directory_iterator(options.folder)) {
            if (file.path().filename().native().starts_with("past-")) bytes += size_if_any(file);
        }
        return bytes;
    }

    // Of the entries so far, and of a large state that lies in snapshots which have been replaced.
    std::uint64_t traces_of_erased(std::uint64_t through) {
        std::uint64_t traces = files_that_hold(options.folder, old_state).size();
        const std::string all = look_through(options.folder, [&] {
            std::string bytes;
            for (const auto& file : std::filesystem::directory_iterator(options.folder)) {
                if (!file.path().filename().native().starts_with("high-water")) bytes += os::read_file(file);
            }
            return bytes;
        });
        for (std::uint64_t index = 1; index <= through; ++index) {
            traces += all.find(events_of(erased, index, 1500).substr(700, 16)) != std::string::npos ? 1 : 0;
        }
        return traces;
    }
    std::uint64_t write_what_is_erased() {
        for (int lap = 0; lap < 4; ++lap) {
            write_rounds(50);
            save(erased, last[erased], std::string(5000, ' ') + old_state);
            save(erased + 1, last[erased + 1], std::string(4200, ' '));
        }
        write_rounds(3);
        return last[erased];
    }
    void purge(std::uint64_t through, ErasureNumber number) {
        store->purge({{erased, at(through), number}}, number);
        run_until([&] { return !store->is_purging(); });
    }
};

TEST_F(PastAndPurge, EveryEntryStaysWithinTheBoundsAndThroughARestart) {
    open_with({24h, 64 << 20});
    const WallTime since = store->counters().replay_since;
    write_rounds(300);
    reopen();
    write_rounds(100);
    store.reset();
    ASSERT_FALSE(indexes_in(read_holdings(data.path(), 1), 1).contains(1));
    EXPECT_EQ(past_indexes(1), range(1, 400));
    const Past past = read_past(data.path(), 1);
    const Position oldest = past.snapshots.begin()->first;
    EXPECT_LT(oldest, at(100));
    EXPECT_EQ(past.read_snapshot(oldest).snapshot, std::to_string(oldest.index - LogIndex{}));
    reopen();
    EXPECT_EQ(store->counters().replay_since, since);
}

TEST_F(PastAndPurge, TheOldestFilesGoAtEitherBoundAndTheStoreSaysSo) {
    open_with({24h, 2 << 20});
    const WallTime since = store->counters().replay_since;
    write_rounds(600);
    EXPECT_GT(store->counters().replay_since, since);
    EXPECT_LT(past_bytes(), 3 << 20);
    EXPECT_FALSE(past_indexes(1).contains(100));
    EXPECT_TRUE(past_indexes(1).contains(500));

    open_with({1us, 2 << 20});
    write_rounds(10);
    run_until([&] { return past_bytes() < 1 << 20; });
}

TEST_F(PastAndPurge, APurgeMovesTheTimeThatReplaysReachBackTo) {
    open_with({24h, 64 << 20});
    const std::uint64_t through = write_what_is_erased();
    save(erased, through, "clean");
    const auto before = std::chrono::system_clock::now();
    purge(through, 1);
    reopen();
    EXPECT_GT(store->counters().replay_since, before);
}

TEST_F(PastAndPurge, AShardThatIsDroppedBeforeEachRestartKeepsEachSnapshotAndEachMark) {
    for (const std::uint64_t index : {10U, 20U, 30U}) {
        open_with({24h, 64 << 20});
        save(1, index, "state");
        store->mark_for_replays(1, at(index + 1));
        store->mark_for_replays(1, at(index + 2));
        run_until([&] { return saves_pending == 0; });
        store->drop(1);
        read(1);  // It waits for the drop.
    }
    store.reset();
    const Past past = read_past(data.path(), 1);
    EXPECT_EQ(past.snapshots.size(), 3);
    EXPECT_EQ(past.committed, (std::map<Position, WallTime>{{at(12), {}}, {at(22), {}}, {at(32), {}}}));
}

TEST_F(PastAndPurge, ASecondPurgeWritesOnlyTheFilesThatMayHoldItsShard) {
    open_with({24h, 64 << 20});
    const auto erase = [&](ShardId shard, ErasureNumber number) {
        save(shard, last[shard], "clean");
        store->purge({{shard, at(last[shard]), number}}, number);
        run_until([&] { return !store->is_purging(); });
    };
    write_what_is_erased();
    erase(1, 5);
    const Folder past = read_past(data.path(), erased).lane.past();
    const std::filesystem::path oldest = past.segment(*past.list().segments.begin());
    std::filesystem::create_hard_link(oldest, data.path() / "link");

    const std::uint64_t through = write_what_is_erased();
    erase(1, 6);
    EXPECT_TRUE(std::filesystem::equivalent(oldest, data.path() / "link"));
    EXPECT_TRUE(past_indexes(1).empty());

    ASSERT_GT(traces_of_erased(through), 0);
    erase(erased, 7);
    EXPECT_EQ(traces_of_erased(through), 0);
}

class Purges : public PastAndPurge, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(Purges, LeaveNoByteOfTheShardsPastAndAllOfTheOthers) {
    open_with({24h, GetParam()});
    stopped = {7};  // Its entries must be copied forward.
    const std::uint64_t through = write_what_is_erased();
    save(erased, through, "clean");
    stopped.insert(erased);
    write_rounds(2);
    ASSERT_GT(traces_of_erased(through), 3);
    const Indexes neighbours = past_indexes(1);

    purge(through, 9);
    EXPECT_EQ(traces_of_erased(through), 0);
    if (GetParam() > 10 << 20) {
        EXPECT_EQ(past_indexes(1), neighbours);
    }
    reopen();
    EXPECT_EQ(store->purged(), 9);
    for (ShardId shard = 0; shard < 10; ++shard) expect_complete(shard);
    EXPECT_EQ(read(erased).snapshot, "clean");
}

TEST_P(Purges, ReachAShardThatWasDroppedBeforeARestart) {
    open_with({24h, GetParam()});
    const std::uint64_t through = write_what_is_erased();
    store->drop(erased);
    read(0);  // The drop has been carried out by then.
    reopen();
    store->drop(erased);
    ASSERT_GT(traces_of_erased(through), 0);
    purge(through, 5);
    EXPECT_EQ(traces_of_erased(through), 0);
}

TEST_P(Purges, LoseNothingAndStartAgainAfterACrashAtAnyPoint) {
    open_with({24h, GetParam()});
    const std::uint64_t through = write_what_is_erased();
    stopped.insert(erased);
    save(erased, through, "clean");
    settle();
    for (int turns = 1; store->purged() == 0; turns += 1 + turns / 4) {
        store->purge({{erased, at(through), 4}}, 4);
        run_until([&, left = turns]() mutable { return left-- == 0 || !store->is_purging(); });
        reopen();
        for (ShardId shard = 0; shard < 10; ++shard) expect_complete(shard);
    }
    EXPECT_EQ(traces_of_erased(through), 0);
}

INSTANTIATE_TEST_SUITE_P(WithAPastOf, Purges, testing::Values(0, 1 << 20, 64 << 20));

TEST_F(PastAndPurge, APurgeIsTakenBackOnDiskBeforeTheErasedEntriesReturn) {
    append(erased);
    save(erased, 5, "clean");
    purge(5, 9);
    append(erased);
    store->take_back_purge(7);
    EXPECT_EQ(store->purged(), 6);
    store->flush();
    EXPECT_FALSE(store->is_writing());
    settle();
    reopen();
    EXPECT_EQ(store->purged(), 6);

    store->purge({{erased, at(5), 7}}, 9);
    store->take_back_purge(7);
    run_until([&] { return !store->is_purging(); });
    EXPECT_EQ(store->purged(), 6);
}

TEST_F(PastAndPurge, ADiskThatNeverHeldTheShardRewritesNothing) {
    write_rounds(20);
    const std::uint64_t written = store->counters().journal_bytes_written;
    store->purge({{77, at(1), 2}}, 2);
    run_until([&] { return store->purged() == 2; });
    EXPECT_EQ(store->counters().journal_bytes_written, written);
}

}  // namespace
}  // namespace tandem::storage
