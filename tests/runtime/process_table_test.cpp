#include "runtime/state/process_table.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tandem::runtime {
namespace {

TEST(ProcessTable, AgreesWithAMapThroughGrowthAndRemovals) {
    ProcessTable table;
    std::map<std::string, Process*> expected;
    std::mt19937 random(1);
    for (int round = 0; round < 100'000; ++round) {
        const std::string name = "w/" + std::to_string(random() % 3000);
        const auto known = expected.find(name);
        ASSERT_EQ(table.find(name), known == expected.end() ? nullptr : known->second);
        if (known == expected.end()) {
            expected[name] = &table.find_or_add(name);
        } else {
            table.tidy(*known->second);  // It holds nothing, so it goes.
            expected.erase(known);
        }
        ASSERT_EQ(table.size(), expected.size());
    }
}

}  // namespace
}  // namespace tandem::runtime
