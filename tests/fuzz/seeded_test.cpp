// The fuzz targets on a fixed set of mutations, so that every build runs them and they cannot rot.
#include <gtest/gtest.h>

#include "schema/samples.hpp"
#include "targets.hpp"

namespace tandem::fuzz {

void PrintTo(const Target& target, std::ostream* stream) {
    *stream << target.name;
}

namespace {

using Parser = testing::TestWithParam<Target>;

TEST_P(Parser, TakesItsSeedsAndSurvivesTheirMutations) {
    const Seeds seeds = GetParam().seeds();
    for (const std::string& seed : seeds) EXPECT_TRUE(GetParam().run(seed)) << testing::PrintToString(seed);

    const char* const asked = std::getenv("TANDEM_FUZZ_ROUNDS");
    const std::size_t rounds = asked == nullptr ? 2000 : std::stoul(asked);
    std::mt19937 random(1);
    int refused = 0;
    for (std::size_t round = 0; round < rounds; ++round) {
        if (!GetParam().run(samples::mutated(seeds[round % seeds.size()], random))) ++refused;
    }
    EXPECT_GT(refused, 0);
}

INSTANTIATE_TEST_SUITE_P(Each, Parser, testing::ValuesIn(all_targets()), testing::PrintToStringParamName());

}  // namespace
}  // namespace tandem::fuzz
