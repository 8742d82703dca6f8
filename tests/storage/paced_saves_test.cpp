#include "io/storage/disk_guest.hpp"
#include "storage/store_fixture.hpp"

namespace tandem::storage {
namespace {

class PacedSavesTest : public StoreFixture {};

// Each read finishes the saves that are written, in the middle of a later one.
TEST_F(PacedSavesTest, SavesInPiecesAreWholeWhateverComesBetweenThePieces) {
    store->set_urgency_of_saves(Urgency::routine);
    std::map<ShardId, std::string> states;
    for (ShardId shard = 0; shard < 8; ++shard) states[shard] = events_of(shard, 1, shard % 2 == 0 ? 100 : 3'000'000);
    for (const auto& [shard, state] : states) save(shard, 1, state);
    extend(7, 2, "more");
    states[7] += "more";
    while (saves_pending != 0) {
        append(20);
        run_until([&] { return synced >= appended; });
        expect_complete(20);
    }
    EXPECT_EQ(store->unsaved_snapshot_bytes(), 0);
    reopen();
    for (const auto& [shard, state] : states) EXPECT_TRUE(read(shard).snapshot == state) << shard;
}

TEST_F(PacedSavesTest, AfterARestartSnapshotsAreReadOnlyAsFastAsTheLaneLetsGoOfThem) {
    constexpr ShardId shards = 12;
    for (ShardId shard = 0; shard < shards; ++shard) {
        save(shard, 1, std::string(std::size_t{16} << 20U, 's'));
        settle();
    }
    reopen();
    for (ShardId shard = 0; shard < shards; ++shard) store->read(shard, shard);
    const Instant began = steady_now();
    run_until([&] { return reads.size() > 8; });
    EXPECT_GE(steady_now() - began, std::chrono::seconds(2));  // By then the first count as stuck.
    reads.clear();
    await(shards - 1);
}

TEST(DiskGuest, ItsProbesLeaveNoFileAndNeedNoFolder) {
    const support::TempFolder temp;
    for (const std::filesystem::path& folder : {temp.path(), temp.path() / "missing"}) {
        DiskGuest guest(folder);
        for (int piece = 0; piece < 80; ++piece) {
            guest.await_turn(std::uint64_t{1} << 20U);
            std::this_thread::sleep_for(std::chrono::milliseconds(2));
        }
        EXPECT_TRUE(is_empty(temp.path()));
    }
}

}  // namespace
}  // namespace tandem::storage
