#include "runtime/state/process_table.hpp"

#include <gtest/gtest.h>

#include <random>
#include <ranges>

#include "base/os/cpu_clock.hpp"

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

TEST(ProcessTable, FindsFewNamesByTheirPrefixWithoutAWalkOnceItIsOftenAsked) {
    ProcessTable table;
    for (int key = 0; key < 200'000; ++key) table.find_or_add("w/" + std::to_string(key));
    const auto time_of_searches = [&](int count) {
        const std::chrono::nanoseconds before = os::cpu_time();
        for (int each = 0; each < count; ++each) EXPECT_EQ(table.names_under("w/12345").size(), 11U);
        return os::cpu_time() - before;
    };
    const std::chrono::nanoseconds ten_walks = time_of_searches(10);
    time_of_searches(100);
    EXPECT_LT(time_of_searches(100), ten_walks);

    table.tidy(*table.find("w/123456"));
    table.tidy(*table.find("w/123457"));
    table.find_or_add("w/123457");
    table.find_or_add("w/123457x");
    std::vector<std::string_view> found = table.names_under("w/123457");
    std::ranges::sort(found);
    EXPECT_EQ(found, (std::vector<std::string_view>{"w/123457", "w/123457x"}));
    EXPECT_TRUE(table.names_under("w/123456").empty());
}

TEST(ProcessTable, KeepsANameOfAnyLength) {
    ProcessTable table;
    for (const std::size_t length : {0, 1, 15, 16, 254, 255, 256, 70'000}) {
        const std::string name(length, 'x');
        EXPECT_EQ(table.find_or_add(name).name(), name);
        EXPECT_EQ(table.find(name)->place, table.size() - 1);
    }
    table.check_indexes();
}

TEST(Directory, AgreesWithAListThroughGrowthAndRemovals) {
    Directory directory;
    std::vector<std::string> expected;
    std::mt19937 random(1);
    for (int round = 0; round < 30'000; ++round) {
        const auto key = random() % 600;
        const std::string name = std::string(key, 'x') + std::to_string(key);
        const auto known = std::ranges::find(expected, name);
        if (known == expected.end()) {
            ASSERT_EQ(directory.find(name, hash64(name)), std::nullopt);
            directory.add(expected.emplace_back(name));
            continue;
        }
        const auto place = static_cast<std::size_t>(known - expected.begin());
        ASSERT_EQ(directory.find(name, hash64(name)), place);
        ASSERT_EQ(directory.name_at(place), name);
        directory.remove(place, expected.back());
        *known = expected.back();
        expected.pop_back();
    }
    Directory fresh;
    for (const std::string& name : expected) fresh.add(name);
    EXPECT_EQ(directory.checksum(), fresh.checksum());
    EXPECT_LT(directory.bytes(), 3 * fresh.bytes());
}

TEST(LeastTree, AgreesWithAMap) {
    LeastTree tree;
    std::map<std::size_t, std::uint64_t> expected;
    std::mt19937 random(1);
    for (std::size_t round = 1; round < 6000; ++round) {
        const std::size_t place = random() % std::min<std::size_t>(round, 700);
        if (random() % 3 == 0) {
            tree.set(place, LeastTree::none);
            expected.erase(place);
        } else {
            tree.set(place, expected[place] = random() % 500);
        }
        const std::uint64_t bound = random() % 50;
        std::map<std::size_t, std::uint64_t> found;
        tree.for_each_up_to(bound, [&](std::size_t at, std::uint64_t number) { found[at] = number; });
        std::uint64_t least = LeastTree::none;
        std::map<std::size_t, std::uint64_t> low;
        for (const auto& [at, number] : expected) {
            least = std::min(least, number);
            if (number <= bound) low[at] = number;
        }
        ASSERT_EQ(found, low);
        ASSERT_TRUE(std::ranges::equal(tree.places_up_to(bound), std::views::keys(low)));
        ASSERT_EQ(tree.places_up_to(bound, 3).size(), std::min<std::size_t>(low.size(), 3));
        ASSERT_EQ(tree.least(), least);
        ASSERT_EQ(tree.count(), expected.size());
    }
}

}  // namespace
}  // namespace tandem::runtime
