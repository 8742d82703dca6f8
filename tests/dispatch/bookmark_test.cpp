// What a stored id is worth in each kind of history. backlog_reader_test.cpp has the ids of 0.6.
#include "gateway/dispatch/bookmark.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;
using State = LoggedBranch::State;

constexpr std::uint32_t birth = 10;

// Its last entry was at `end`, and the next branch began at `next`.
LoggedBranch left_branch(std::uint64_t id, Stamp end, Stamp next, State state = State::own) {
    return {{BranchId{id}}, state, WallTime(), WallTime(Duration(end)), end, next};
}

LoggedBranch present(std::uint64_t id, bool follows_loss = false) {
    return {{BranchId{id}, 0, follows_loss}};
}

ConsumerHistory history_of(const std::vector<LoggedBranches>& shards) {
    ConsumerHistory here{.issuer = Issuer{1, birth}, .restored_birth = birth, .reached = 2 * stamps_per_restore};
    for (const LoggedBranches& branches : shards) here.ancestry.add(branches);
    return here;
}

std::string verdict(const ConsumerHistory& here, Stamp stamp, Provenance provenance, std::uint32_t of_birth = birth) {
    const Standing standing = standing_of({{stamp}, 0, Issuer{1, of_birth}, provenance}, here);
    std::string text = standing.is_position_good ? "go on" : "start";
    if (standing.last_good) text = fmt::format("back to {}", standing.last_good->stamp);
    return standing.has_seen_other_history ? text + ", reset" : text;
}

TEST(BranchBookmarks, ABlackoutResetsOnlyAReaderThatSawMoreThanSomeShardHas) {
    const ConsumerHistory here =
        history_of({{left_branch(1, 500, 800), present(2)}, {left_branch(1, 600, 700), present(2)}});
    EXPECT_EQ(verdict(here, 500, {1}), "go on");
    EXPECT_EQ(verdict(here, 900, {2}), "go on");
    EXPECT_EQ(verdict(here, 501, {1}), "go on, reset");
    EXPECT_EQ(verdict(here, 701, {1}), "back to 700, reset") << "where the clocks went back with the disks";
    EXPECT_EQ(verdict(here, 400, {1}, birth - 1), "start") << "of a deleted consumer";
}

// The id was given out before the boxes parted, but those that are left know of commits only up to 500.
TEST(BranchBookmarks, StayGoodThroughARecoveryByBoxesThatHadNotLoggedTheirReading) {
    const ConsumerHistory here = history_of({{left_branch(1, 500, 900), present(2, /*follows_loss=*/true)}});
    EXPECT_EQ(verdict(here, 600, {1}), "go on, reset");
    EXPECT_EQ(verdict(here, 400, {1}), "go on, reset");
    EXPECT_EQ(verdict(here, 950, {1}), "back to 900, reset") << "of a majority that served on";
}

TEST(BranchBookmarks, OfATwinAreGoodOnlyUpToWhereItLeft) {
    const ConsumerHistory here = history_of({{left_branch(1, 5000, 6000), present(2)}});
    EXPECT_EQ(verdict(here, 9000, {7, 1, WallTime(2ms)}), "back to 2000, reset");
    EXPECT_EQ(verdict(here, 9000, {7, 1, WallTime(8ms)}), "back to 6000, reset");
    EXPECT_EQ(verdict(here, 9000, {7, 2, WallTime(8ms)}), "back to 8000, reset");
    EXPECT_EQ(verdict(here, 100, {8, 7, WallTime(8ms)}), "start, reset");
}

TEST(BranchBookmarks, KeepTheirPlaceInARestoreThoughABlackoutFollowedTheBackup) {
    const ConsumerHistory here = history_of(
        {{left_branch(1, 3000, 3000, State::cut), present(5)}, {left_branch(1, 4000, 4000, State::cut), present(5)}});
    EXPECT_EQ(verdict(here, 3000, {1}), "go on");
    EXPECT_EQ(verdict(here, 9000, {1}), "go on, reset");
    EXPECT_EQ(verdict(here, 9000, {2, 1, WallTime(5ms)}), "go on, reset");
    EXPECT_EQ(verdict(here, 9000, {2, 1, WallTime(3ms)}), "back to 3000, reset") << "of a twin from before the cut";
    EXPECT_EQ(verdict(here, 2000, {1}, birth - 1), "start, reset") << "of a consumer that the backup lacks";
}

TEST(BranchBookmarks, NameTheLastParentThatEveryShardServedIn) {
    const LoggedBranch missed{{BranchId{2}}, State::own, WallTime(9ms), WallTime(4ms), 4500, 9000};
    const ConsumerHistory here = history_of({{left_branch(1, 5500, 6000), left_branch(2, 7000, 9000), present(3)},
                                             {left_branch(1, 4500, 9000), missed, present(3)}});
    EXPECT_EQ(here.ancestry.provenance(), (Provenance{3, 1, WallTime(4ms)}));
}

}  // namespace
}  // namespace tandem
