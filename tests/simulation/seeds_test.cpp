// The fixed seeds that every change must pass. tandem-simulate runs new ones, and replays these.
#include <gmock/gmock.h>

#include "simulation/trial.hpp"

namespace tandem::sim {
namespace {

using testing::IsEmpty;

constexpr std::uint64_t seeds_per_batch = 50;

class Seeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Seeds, KeepEveryPromise) {
    for (std::uint64_t seed = GetParam(); seed < GetParam() + seeds_per_batch; ++seed) {
        ASSERT_THAT(run_trial(seed).problems, IsEmpty()) << "tandem-simulate --replay " << seed;
    }
}

INSTANTIATE_TEST_SUITE_P(Fixed, Seeds, testing::Range<std::uint64_t>(0, FIXED_SEEDS, seeds_per_batch));

TEST(Simulator, RepeatsARunExactlyFromItsSeed) {
    for (std::uint64_t seed = 0; seed < 10; ++seed) {
        const std::uint64_t fingerprint = run_trial(seed).fingerprint;
        EXPECT_NE(run_trial(seed + 1).fingerprint, fingerprint);
        EXPECT_EQ(run_trial(seed).fingerprint, fingerprint);
    }
}

}  // namespace
}  // namespace tandem::sim
