// When a running cluster takes snapshots, and what they cost.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "io/storage/offline.hpp"
#include "support/test_cluster.hpp"

namespace tandem::storage {
namespace {

using support::eventually;
using support::TestCluster;

std::string random_text(std::size_t bytes) {
    std::mt19937 random(1);
    std::string text(bytes, 'a');
    for (char& letter : text) letter = static_cast<char>('a' + random() % 26);
    return text;
}

TEST(Snapshots, OnlyWhatChangedIsWrittenAndAllOfItSurvivesABlackout) {
    constexpr int processes = 20;
    constexpr std::size_t state_bytes = 200'000;
    TestCluster cluster({.module = HOARDER_MODULE, .boxes = 3, .shards = 1, .journal_bytes = 1U << 20U});
    for (int nth = 0; nth < processes; ++nth) {
        cluster.send(fmt::format("hoarder/{}", nth), "Hoard", fmt::format(R"({{"bytes":{}}})", state_bytes));
    }
    const std::string add = fmt::format(R"({{"amount":1,"padding":"{}"}})", random_text(100'000));
    int total = 0;
    const auto next_snapshot = [&](Position after) {
        Holdings held;
        EXPECT_TRUE(eventually([&] {
            cluster.send("hoarder/busy", "Add", add);
            ++total;
            held = read_holdings(cluster.data(0), 0);
            return held.snapshot_position > after;
        }));
        return held;
    };
    const Holdings base = next_snapshot(next_snapshot({}).snapshot_position);  // The first may have come early.
    EXPECT_GT(base.snapshot.size(), processes * state_bytes);
    cluster.send("hoarder/3", "Add", R"({"amount":5})");
    const Holdings later = next_snapshot(next_snapshot(base.snapshot_position).snapshot_position);
    EXPECT_TRUE(later.snapshot.starts_with(base.snapshot));
    EXPECT_LT(later.snapshot.size(), base.snapshot.size() + 2 * state_bytes);

    cluster.stop_all();
    cluster.start_all();
    cluster.wait_healthy();
    EXPECT_EQ(cluster.state("hoarder/busy").at("total"), total);
    EXPECT_EQ(cluster.state("hoarder/3").at("total"), 5);
    EXPECT_EQ(cluster.state("hoarder/4").at("hoard").as_string().size(), state_bytes);
}

TEST(Snapshots, SlowHandlersGetOneThoughTheirLogIsShort) {
    TestCluster cluster({.module = HOARDER_MODULE, .boxes = 3, .shards = 1});
    EXPECT_TRUE(eventually([&] {
        cluster.send("hoarder/a", "Toil", R"({"rounds":20000000})");
        const auto has_one = [&](BoxId box) { return !read_holdings(cluster.data(box), 0).snapshot.empty(); };
        return std::ranges::all_of(cluster.boxes(), has_one);
    }));
}

}  // namespace
}  // namespace tandem::storage
