#include "storage/store_fixture.hpp"

namespace tandem::storage {
namespace {

// Its disk has 1,000 bytes, so the reserve is 100.
class FullDisk : public StoreFixture {
protected:
    FullDisk() {
        options.past = {std::chrono::hours(24), 64 << 20};
        options.measure = [free = available](const std::filesystem::path& /*folder*/) {
            return std::filesystem::space_info{1000, *free, *free};
        };
        reopen();
    }

    [[nodiscard]] std::size_t past_segments() const { return folder().past().list().segments.size(); }
    // So large that the journal grows well beyond its target.
    void on_snapshot_wanted(ShardId shard) override { save(shard, last[shard], std::string(400'000, 's')); }

    std::shared_ptr<std::atomic<std::uintmax_t>> available = std::make_shared<std::atomic<std::uintmax_t>>(1000);
};

TEST_F(FullDisk, GivesUpItsPastAndTrimsAJournalThatStandsStill) {
    for (int round = 0; round < 600; ++round) write_round();
    ASSERT_GT(past_segments(), 0);
    ASSERT_GT(store->counters().journal_bytes, 3 * options.journal_bytes);
    EXPECT_FALSE(store->is_full());

    *available = 90;
    run_until([&] { return store->is_full() && past_segments() == 0; });
    run_until([&] { return store->counters().journal_bytes <= options.journal_bytes; });

    *available = 500;
    run_until([&] { return !store->is_full(); });
    settle();
    reopen();
    for (ShardId shard = 0; shard < 10; ++shard) expect_complete(shard);
}

TEST(Reserve, IsSmallOnALargeDiskUnlessTheSnapshotsAreLarge) {
    constexpr std::uint64_t gib = std::uint64_t{1} << 30U;
    const std::filesystem::space_info space{1000 * gib, 3 * gib, 3 * gib};
    EXPECT_EQ(judge_space(space), FreeSpace::nearly_gone);
    EXPECT_EQ(judge_space(space, 2 * gib), FreeSpace::in_reserve);
    EXPECT_EQ(free_space_of("/no/such/folder"), FreeSpace::ample);
}

}  // namespace
}  // namespace tandem::storage
