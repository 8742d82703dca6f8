#include "cluster/erasure_ledger.hpp"

#include <gmock/gmock.h>

#include "cluster/coordinator/changes.hpp"

namespace tandem {
namespace {

class ErasureLedgers : public testing::Test {
protected:
    ErasureLedgers() { spread_map(); }

    static ErasedProcess erased(std::uint64_t name, std::uint64_t at = 1) {
        return {wire::Fixed64{name}, 0, {0, {Term{1}, LogIndex{at}}}};
    }
    void spread_map() {
        for (ErasureLedger& ledger : ledgers) ledger.on_map(std::make_shared<const Map>(map));
    }
    // Returns how many entries were sent.
    std::size_t read(BoxId asker, BoxId source) {
        for (std::size_t sent = 0;;) {
            const errand::LedgerPage page = ledgers[source].answer(asker, ledgers[asker].question_for(source));
            sent += page.entries.size();
            if (!ledgers[asker].on_page(source, page)) return sent;
        }
    }
    std::size_t tick() {
        std::size_t sent = 0;
        for (const BoxId box : {0, 1, 2}) {
            for (const BoxId source : ledgers[box].take_boxes_to_ask(0)) sent += read(box, source);
        }
        return sent;
    }

    Map map{.version = 1, .boxes = std::vector<Box>(3, {.state = BoxState::up}), .shards = std::vector<ShardPlan>(1)};
    std::vector<ErasureLedger> ledgers{{0, 10}, {1, 11}, {2, 12}};
};

TEST_F(ErasureLedgers, WhatOneBoxKnowsReachesAllThroughTheCoordinatorAndIsThenSentNoMore) {
    constexpr std::size_t count = 50'000;  // Several pages.
    for (std::size_t name = 1; name <= count; ++name) ledgers[2].add(std::array{LedgerEntry{erased(name)}});
    map.later.since_9.erased = {erased(count)};
    spread_map();
    tick();
    tick();
    for (const ErasureLedger& ledger : ledgers) EXPECT_EQ(ledger.entries().size(), count);
    ErasureLedger restarted(1, 21);
    restarted.add(ledgers[1].entries());
    ledgers[1] = restarted;
    spread_map();
    EXPECT_EQ(tick(), 0);
}

TEST_F(ErasureLedgers, ALaterErasureOfTheSameNameSpreadsToo) {
    map.later.since_9.erased = {erased(1, 5)};
    spread_map();
    ledgers[0].add(std::array{LedgerEntry{erased(1, 9)}, LedgerEntry{erased(1, 7)}});
    tick();
    EXPECT_THAT(ledgers[1].entries(), testing::ElementsAre(LedgerEntry{erased(1, 5)}, LedgerEntry{erased(1, 9)}));
}

TEST_F(ErasureLedgers, RemainsLeaveTheMapAndStillReachABoxThatMissedThem) {
    const Remains remains{"customer/1", {{wire::Fixed64{7}, 9}}};
    for (std::uint64_t name = 1; name <= 200; ++name) {
        ++map.version;
        ASSERT_EQ(apply_change(map, change::PurgeProcessWithRemains{{{{Erasure{}}}, erased(name)}, remains}),
                  std::nullopt);
        ledgers[0].on_map(std::make_shared<const Map>(map));
    }
    EXPECT_LT(map.since_10().for_ledgers.size(), 200);
    spread_map();
    tick();
    EXPECT_THAT(ledgers[1].entries(), testing::Contains(LedgerEntry{erased(1), remains}));
}

TEST_F(ErasureLedgers, TheKeyOfAnErasureReachesABoxThatKnowsOnlyALaterOneOfThatName) {
    const LedgerEntry first{erased(1, 5), {"customer/1", {}, ErasureKey{wire::Fixed64{7}}}};
    const LedgerEntry second{erased(1, 9), {"customer/1", {}, ErasureKey{wire::Fixed64{8}}}};
    ledgers[0].add(std::array{first, second, first});
    ledgers[1].add(std::array{second});
    tick();
    EXPECT_THAT(ledgers[1].entries(), testing::ElementsAre(second, first));
    EXPECT_EQ(tick(), 0);
}

TEST_F(ErasureLedgers, ASetBackNeedsAFreshReadingOfEveryServingBox) {
    map.later.since_9.erased = {erased(1)};
    spread_map();
    read(0, 1);
    map.later.set_back = {{0, ++map.version}};
    spread_map();
    EXPECT_THAT(ledgers[0].unread_boxes(), testing::ElementsAre(1, 2));
    read(0, 1);
    map.boxes[2].state = BoxState::down;
    spread_map();
    EXPECT_THAT(ledgers[0].unread_boxes(), testing::IsEmpty());
}

TEST_F(ErasureLedgers, AMapListsAllThatWereMadeInItsVersion) {
    for (std::uint64_t name = 1; name <= 300; ++name)
        ASSERT_EQ(apply_change(map, change::PurgeProcess{{{Erasure{}}}, erased(name)}), std::nullopt);
    EXPECT_EQ(map.later.since_9.erased.size(), 300);
}

}  // namespace
}  // namespace tandem
