// Readers that keep only a number, in a cluster that has been restored or recovered.
#include <gmock/gmock.h>

#include "rig.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// The output had two records at the backup's cut, and has five by now.
struct PlainIdsTest : testing::Test, Reader {
    static constexpr WallTime restored_at{500'000h};
    const Era before = era_after(0, restored_at - 1h);
    const IdOffset offset = id_offset_after(0, restored_at);
    std::vector<EraStart> listed{as_listed({offset, 3}), {before, 1}, {era_after_restore(before, restored_at), 3}};
    RecordNumber first_kept = 1;

    std::vector<std::string> read_after(std::optional<std::uint64_t> position, std::optional<Era> era = std::nullopt) {
        Rig rig;
        rig.dispatcher.feeds().add(*this, "meter/1", position, era);
        for (std::vector<SentRequest> sent = rig.sent(); !sent.empty(); sent = rig.sent()) {
            for (const SentRequest& each : sent) {
                if (!each.is<request::Subscribe>()) continue;
                const auto after =
                    std::clamp<RecordNumber>(each.as<request::Subscribe>().after.value_or(5), first_kept - 1, 5);
                rig.answer(each.id, answer::Subscribed{after, records_between(after + 1, 5), false, listed});
            }
        }
        rig.dispatcher.feeds().remove(*this);
        return std::exchange(seen, {});
    }
    [[nodiscard]] std::string id(RecordNumber number) const { return std::to_string(offset + number); }

    void on_record(RecordNumber number, ByteView message) override {
        seen.push_back(std::string(message) + " as " + std::to_string(number));
    }
};

TEST_F(PlainIdsTest, AReaderIsToldOfARestoreThoughTheOutputHasGrownPastIt) {
    EXPECT_THAT(read_after(4), ElementsAre("after 4", "reset to 2", "3 as " + id(3), "4 as " + id(4), "5 as " + id(5)));
}

TEST_F(PlainIdsTest, OneThatHasSeenOnlyThisHistoryGetsNoReset) {
    EXPECT_THAT(read_after(1), ElementsAre("after 1", "2 as 2", "3 as " + id(3), "4 as " + id(4), "5 as " + id(5)));
    EXPECT_THAT(read_after(offset + 4), ElementsAre("after " + id(4), "5 as " + id(5)));
    EXPECT_THAT(read_after(offset + 5), ElementsAre("after " + id(5)));
    EXPECT_THAT(read_after(std::nullopt), ElementsAre("after " + id(5)));
}

// That restore may have been of an older backup, so not even the records before this one's cut are sure to be shared.
TEST_F(PlainIdsTest, OneThatFollowedAnotherRestoreStartsAgain) {
    for (const WallTime other : {restored_at - 1min, restored_at + 1min})
        EXPECT_THAT(read_after(id_offset_after(0, other) + 4), testing::IsSupersetOf({"reset to 0", "1 as 1"}));
    EXPECT_THAT(read_after(4, era_after_restore(before, restored_at - 1min)),
                testing::IsSupersetOf({"reset to 0", "1 as 1"}));
}

TEST_F(PlainIdsTest, ASecondLossTakesAReaderBackOnlyAsFarAsItMust) {
    const IdOffset second = id_offset_after(offset, restored_at + 1min);
    listed.insert(listed.begin() + 1, as_listed({second, 5}));
    EXPECT_THAT(read_after(offset + 5),
                ElementsAre("after " + id(5), "reset to " + id(4), "5 as " + std::to_string(second + 5)));
}

TEST_F(PlainIdsTest, AGapIsToldForEachRunOfIds) {
    first_kept = 5;
    EXPECT_THAT(read_after(0), ElementsAre("after 0", "missed 1-2", "missed " + id(3) + "-" + id(4), "5 as " + id(5)));
}

TEST_F(PlainIdsTest, AReaderOfAnErasedOutputIsResetBeforeItIsToldOfTheGap) {
    first_kept = 5;
    EXPECT_THAT(read_after(4), ElementsAre("after 4", "reset to 2", "missed " + id(3) + "-" + id(4), "5 as " + id(5)));
    EXPECT_THAT(read_after(offset + 4), ElementsAre("after " + id(4), "5 as " + id(5)));
    EXPECT_THAT(read_after(5), ElementsAre("after 5", "reset to 2", "missed " + id(3) + "-" + id(4), "5 as " + id(5)));
}

TEST_F(PlainIdsTest, AReaderWithErasGetsNumbersEvenIfItComesWithAPlainId) {
    EXPECT_THAT(read_after(4, listed.back().era), ElementsAre("after 4", "5 as 5"));
    EXPECT_THAT(read_after(offset + 4, 0), ElementsAre("after 4", "5 as 5"));
}

}  // namespace
}  // namespace tandem
