// The fuzz targets on a fixed set of mutations, so that every build runs them and they cannot rot.
#include <gtest/gtest.h>

#include "protocol/cut_items.hpp"
#include "runtime/rig.hpp"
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

// The target stops the program if the state that it has restored cannot be loaded again.
TEST(FuzzedBackup, WithRecordsOfNumberZeroLeavesAStateThatLoads) {
    Buffer records;
    for (int count = 0; count < 2; ++count)
        wire::put(records, wire::Fixed64{}, rig::name_on(0), 0U, 0U, 0U, ByteView());
    Buffer items;
    put_item(items, item::Consumer{{"c", "w/"}});
    put_item(items, item::Backlog{"c", records.view()});
    const std::vector<Target> targets = node_targets();
    EXPECT_TRUE(std::ranges::find(targets, "backup_items", &Target::name)->run(items.view()));
}

}  // namespace
}  // namespace tandem::fuzz
