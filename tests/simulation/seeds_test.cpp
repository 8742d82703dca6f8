// The fixed seeds that every change must pass. tandem-simulate runs new ones, and replays these.
#include <gmock/gmock.h>

#include "base/rare.hpp"
#include "simulation/markers.hpp"
#include "simulation/trial.hpp"

namespace tandem::sim {
namespace {

using testing::IsEmpty;

constexpr std::uint64_t fixed_seeds = 1000;
constexpr std::uint64_t seeds_per_batch = 50;

class Seeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Seeds, KeepEveryPromise) {
    for (std::uint64_t seed = GetParam(); seed < GetParam() + seeds_per_batch; ++seed) {
        ASSERT_THAT(run_trial(seed).problems, IsEmpty()) << "tandem-simulate --replay " << seed;
    }
}

INSTANTIATE_TEST_SUITE_P(Fixed, Seeds, testing::Range<std::uint64_t>(0, fixed_seeds, seeds_per_batch));

// Each of these once failed for a fault of its own. A change in the product's timing may lead one elsewhere.
TEST(Simulator, KeepsEveryPromiseOnTheSeedsThatOnceFailed) {
    for (const std::uint64_t seed : std::initializer_list<std::uint64_t>{
             910473,   910809,  133155644, 140960574, 150008685, 160313038, 180019558, 510923,   504360,
             37000692, 1303778, 2009068,   3007449,   3014449,   5004393,   902842,    7215614,  7235902,
             7243676,  7256331, 7283206,   11017328,  11024578,  12003842,  12032683,  30048250, 7100013745})
        EXPECT_THAT(run_trial(seed).problems, IsEmpty()) << "tandem-simulate --replay " << seed;
}

// On real machines that begins with the long beat, which the simulator does not keep.
TEST(Simulator, KeepsEveryPromiseWhileLanesShareTheirPackets) {
    const auto share = [](Options& options) {
        options.lanes = std::max<LaneId>(options.lanes, 2);
        options.lane_tuning.always_shares_packets = true;
        options.lane_tuning.least_compact_bytes = 64;
    };
    for (std::uint64_t seed = 0; seed < seeds_per_batch; ++seed)
        EXPECT_THAT(run_trial(seed, Shape::small, Trace::off, share).problems, IsEmpty()) << seed;
}

// The load is so light that hardly an entry or a packet would be long enough otherwise.
TEST(Simulator, KeepsEveryPromiseWithShortEntriesAndPacketsInTheCompactForm) {
    const auto pack_all = [](Options& options) {
        options.lane_tuning.least_compact_bytes = 64;
        options.zones = std::max<BoxId>(options.zones, 2);
    };
    for (std::uint64_t seed = 0; seed < seeds_per_batch; ++seed)
        EXPECT_THAT(run_trial(seed, Shape::small, Trace::off, pack_all).problems, IsEmpty()) << seed;
}

TEST(Simulator, KeepsEveryPromiseWhileSomeCopiesFoldTheirRecords) {
    const auto first_folds = [] { return rare_paths_taken()["a fold has a new pattern"]; };
    std::uint64_t seeds_that_fold = 0;
    for (std::uint64_t seed = first_seed_with_dials; seed < first_seed_with_dials + 2 * seeds_per_batch; ++seed) {
        const std::uint64_t before = first_folds();
        EXPECT_THAT(run_trial(seed).problems, IsEmpty()) << "tandem-simulate --replay " << seed;
        if (first_folds() > before) ++seeds_that_fold;
    }
    EXPECT_GE(seeds_that_fold, 25);
}

// The rarest are met once in several hundred seeds, so this goes on past the fixed ones for as long as it must.
TEST(Simulator, ReachesEveryRarePathThatNoStoryDoes) {
#ifdef __SANITIZE_ADDRESS__
    GTEST_SKIP() << "the release build counts the same paths, in a tenth of the time";
#endif
    std::set<std::string> left = names_marked("TANDEM_RARE(");
    const auto strike_off = [&](const std::set<std::string>& names) {
        for (const std::string& name : names) left.erase(name);
    };
    // The simulator stands in for these.
    strike_off(names_marked("TANDEM_RARE(", "src/io"));
    strike_off(names_marked("ExpectRarePath rare_path(", "tests/simulation"));
    strike_off(names_marked("rare_paths_taken()[", "tests/simulation"));
    // Cells neither watch nor flood, and no simulated fault hands a node a snapshot or an entry that it cannot read.
    strike_off({"a watch on a process that has just ended", "pressure passed upstream", "a copy cannot go on"});
    strike_off({"keys go to disk"});  // The workload numbers its inputs.
    for (std::uint64_t seed = 0; seed < 5 * fixed_seeds && !left.empty(); ++seed) {
        run_trial(seed);
        for (const auto& [name, count] : rare_paths_taken()) left.erase(name);
    }
    EXPECT_THAT(left, IsEmpty());
}

TEST(Simulator, RepeatsARunExactlyFromItsSeed) {
    for (std::uint64_t seed = 0; seed < 10; ++seed) {
        const std::uint64_t fingerprint = run_trial(seed).fingerprint;
        EXPECT_NE(run_trial(seed + 1).fingerprint, fingerprint);
        EXPECT_EQ(run_trial(seed).fingerprint, fingerprint);
    }
}

}  // namespace
}  // namespace tandem::sim
