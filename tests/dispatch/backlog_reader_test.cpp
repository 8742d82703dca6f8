#include <gmock/gmock.h>

#include "rig.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr Stamp restored = stamps_per_restore;

TEST(Bookmarks, AreGoodOnlyInTheirOwnLineOfHistory) {
    const auto judge = [](Stamp stamp, std::optional<Issuer> issuer, std::uint64_t restores_here = 1) {
        const Stamp parents = (restores_here - 1) * restored;
        const ConsumerHistory here{restores_here, Issuer{2, 20}, 10, parents + 100, parents + restored + 900};
        const Standing standing = standing_of({{stamp}, stamp / restored, issuer}, here);
        return std::string(standing.is_position_good ? "go on" : "start") +
               (standing.has_seen_other_history ? ", reset" : "");
    };
    EXPECT_EQ(judge(restored + 500, Issuer{2, 20}), "go on");
    EXPECT_EQ(judge(restored + 500, std::nullopt), "go on") << "an id of 0.5.0";
    EXPECT_EQ(judge(100, Issuer{1, 10}), "go on") << "within the backup";
    EXPECT_EQ(judge(101, Issuer{1, 10}), "go on, reset") << "past the backup";
    EXPECT_EQ(judge(50, Issuer{1, 11}), "go on, reset") << "of a consumer that the backup lacks";
    EXPECT_EQ(judge(restored + 500, Issuer{3, 30}), "start, reset") << "of another restore";
    EXPECT_EQ(judge(restored + 50, Issuer{3, 30}, 2), "start, reset") << "of a restore beside the one backed up";
    EXPECT_EQ(judge(restored + 500, Issuer{2, 19}), "start") << "of a deleted consumer";
    EXPECT_EQ(judge(restored + 500, Issuer{2, 20, 1}), "go on, reset") << "across a recovery";
}

struct BacklogReaderTest : testing::Test, BacklogSink {
    BacklogReaderTest() {
        rig.dispatcher.add(std::make_shared<BacklogReader>(rig.dispatcher.calls(), *this, "c", "", std::nullopt));
        answer_poll({.page = {.latest = 100}, .birth = 1});
    }
    void answer_poll(const answer::Followed& followed) {
        rig.pass(200ms);
        rig.answer(rig.sent().at(0).id, followed);
    }

    void on_open(Bookmark /*from*/, bool is_reset) override { seen.emplace_back(is_reset ? "reset" : "open"); }
    bool take(const KeptRecord& /*record*/, Bookmark /*bookmark*/) override { return true; }
    void on_end(End end) override { seen.emplace_back(end == End::no_consumer ? "gone" : "left behind"); }

    std::vector<std::string> seen;
    Rig rig;
};

TEST_F(BacklogReaderTest, EndsIfItsConsumerIsMadeAgainBetweenTwoPolls) {
    answer_poll({.page = {.latest = 200}, .birth = 2});
    EXPECT_THAT(seen, ElementsAre("open", "gone"));
}

TEST_F(BacklogReaderTest, EndsRatherThanSkipRecords) {
    answer_poll({.page = {.latest = 200}, .from = {100}, .birth = 1});
    EXPECT_THAT(seen, ElementsAre("open"));
    answer_poll({.page = {.latest = 300}, .from = {250}, .birth = 1});
    EXPECT_THAT(seen, ElementsAre("open", "left behind"));
}

TEST_F(BacklogReaderTest, IsResetByARecovery) {
    Map map = *rig.dispatcher.map();
    map.shards[0].forked = Epoch{5};
    rig.dispatcher.set_map(std::make_shared<const Map>(map));
    answer_poll({.page = {.latest = 200}, .birth = 1});
    EXPECT_THAT(seen, ElementsAre("open", "reset"));
}

}  // namespace
}  // namespace tandem
