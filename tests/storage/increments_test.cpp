#include "base/page.hpp"
#include "io/storage/offline.hpp"
#include "storage/store_fixture.hpp"

namespace tandem::storage {
namespace {

using IncrementsTest = StoreFixture;

TEST_F(IncrementsTest, ASnapshotIsItsBaseAndThenItsIncrements) {
    EXPECT_EQ(store->snapshot_to_extend(1), Position{});
    std::string whole = events_of(1, 1, 1'500'000);
    save(1, 1, whole);
    for (std::uint64_t index = 2; index < 8; ++index) {
        ASSERT_EQ(store->snapshot_to_extend(1), at(index - 1));
        const std::string increment = events_of(1, index, 3000 * index);
        extend(1, index, increment);
        whole += increment;
        if (index % 3 != 0) continue;
        settle();
        reopen();
        EXPECT_TRUE(read(1).snapshot == whole);
    }
    const Holdings holdings = read(1);
    EXPECT_EQ(holdings.snapshot_position, at(7));
    EXPECT_TRUE(holdings.snapshot == whole);
    EXPECT_TRUE(read_holdings(data.path(), 1).snapshot == whole);

    save(1, 8, "new base");
    EXPECT_EQ(read(1).snapshot, "new base");
    store->drop(1);
    EXPECT_EQ(store->snapshot_to_extend(1), Position{});
}

TEST_F(IncrementsTest, AnIncrementLetsGoOfTheEntriesThatItCovers) {
    for (int round = 0; round < 5; ++round) write_round();
    save(1, 2, "base");
    extend(1, 5, "+");
    settle();
    EXPECT_EQ(read(1).entries, "");
}

TEST_F(IncrementsTest, ADamagedIncrementCostsItselfAndThoseAfterIt) {
    save(1, 1, "base");
    for (std::uint64_t index = 2; index <= 4; ++index) extend(1, index, std::to_string(index));
    settle();
    flip(snapshot_file(1), 5 * page_bytes);
    const Holdings holdings = read(1);
    EXPECT_EQ(holdings.snapshot, "base2");
    EXPECT_EQ(holdings.snapshot_position, at(2));
    EXPECT_TRUE(holdings.may_lack_entries);
}

TEST_F(IncrementsTest, WhatFollowedALostIncrementDoesNotFollowTheOneInItsPlace) {
    save(1, 1, "base");
    extend(1, 2, "2");
    extend(1, 3, "3");
    settle();
    flip(snapshot_file(1), 2 * page_bytes);
    reopen();
    read(1);
    ASSERT_EQ(store->snapshot_to_extend(1), at(1));
    extend(1, 9, "9");
    EXPECT_EQ(read(1).snapshot, "base9");
}

TEST_F(IncrementsTest, ASmallSnapshotTakesOnlyAFew) {
    save(1, 1, "base");
    std::uint64_t index = 1;
    while (store->snapshot_to_extend(1) != Position{} && index < 100) extend(1, ++index, "+");
    EXPECT_EQ(index, 17);
}

}  // namespace
}  // namespace tandem::storage
