#include <gmock/gmock.h>

#include "cluster/map/branching.hpp"
#include "protocol/cut_items.hpp"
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
    EXPECT_EQ(judge(restored + 500, std::nullopt), "start, reset") << "an id of 0.5.0, of any cluster";
    EXPECT_EQ(judge(100, Issuer{1, 10}), "go on") << "within the backup";
    EXPECT_EQ(judge(101, Issuer{1, 10}), "go on, reset") << "past the backup";
    EXPECT_EQ(judge(50, Issuer{1, 11}), "start, reset") << "of a consumer that the backup lacks";
    EXPECT_EQ(judge(101, Issuer{4, 40}), "start, reset") << "of a cluster that stood in for the one backed up";
    EXPECT_EQ(judge(101, Issuer{4, 40}, 2), "start, reset") << "likewise, where that one had been restored";
    EXPECT_EQ(judge(restored + 500, Issuer{3, 30}), "start, reset") << "of another restore";
    EXPECT_EQ(judge(restored + 50, Issuer{3, 30}, 2), "start, reset") << "of a restore beside the one backed up";
    EXPECT_EQ(judge(restored + 500, Issuer{2, 19}), "start") << "of a deleted consumer";
    EXPECT_EQ(judge(restored + 500, Issuer{2, 20, 1}), "start, reset") << "after a recovery that has been undone";
    EXPECT_EQ(judge(50, Issuer{1, 10, 1}), "start, reset") << "after a recovery that the backup lacks";
}

TEST(Bookmarks, FromBeforeARecoveryThatTheBackupHasAreResetAndKeepTheirPlace) {
    const ConsumerHistory here{2, Issuer{2, 20}, restored + 10, restored + 100, 2 * restored, 3};
    for (const std::uint16_t recoveries : {0, 3}) {
        const Standing standing = standing_of({{restored + 50}, 1, Issuer{1, 10, recoveries}}, here);
        EXPECT_TRUE(standing.is_position_good);
        EXPECT_EQ(standing.has_seen_other_history, recoveries == 0);
    }
}

TEST(Bookmarks, StayGoodThroughLaterRecoveriesAndAStartFromCopies) {
    Map map{.shards = std::vector<ShardPlan>(1)};
    map.shards[0].forked = Epoch{5};
    const Bookmark stored{{500}, 0, issuer_of(map, 10)};
    map.shards[0].forked = Epoch{9};
    for (const std::uint64_t start : {0U, 40'000U}) {
        map.since_10().start_on_copies = start;
        const Standing standing = standing_of(
            stored, {.issuer = issuer_of(map, 10), .reached = 900, .accepted_losses = accepted_losses_in(map)});
        EXPECT_TRUE(standing.is_position_good && standing.has_seen_other_history);
    }
}

TEST(Bookmarks, StayGoodThroughARecoveryWithoutAMajorityOnlyIfTheyPrecedeIt) {
    Map map{.shards = std::vector<ShardPlan>(1), .origin = 3};
    const Issuer former = issuer_of(map, 10);
    map.later.since_9.parting = {.recovery = 1, .origin = 7};
    const ConsumerHistory here{.issuer = issuer_of(map, 10), .reached = 900, .shared_past = {3, 500}};
    EXPECT_TRUE(standing_of({{500}, 0, former}, here).is_position_good);
    EXPECT_FALSE(standing_of({{501}, 0, former}, here).is_position_good);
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
    void on_gap(Bookmark /*to*/) override { seen.emplace_back("gap"); }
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

TEST_F(BacklogReaderTest, IsResetByAStartFromCopiedFoldersWhichNoOperatorHasAccepted) {
    const HistoryMark mark = rig.dispatcher.history().mark();
    Map map = *rig.dispatcher.map();
    map.since_10().start_on_copies = 5;
    rig.dispatcher.set_map(std::make_shared<const Map>(map));
    EXPECT_EQ(rig.dispatcher.history().mark(), mark);
    answer_poll({.page = {.latest = 200}, .birth = 1});
    EXPECT_THAT(seen, ElementsAre("open", "reset"));
}

TEST_F(BacklogReaderTest, GoesOnThroughTheUpgradeAndIsResetByALossInALaterBranch) {
    LoggedBranches branches{{{BranchId{1}}}};
    const auto answer_twice = [&] {
        for (int poll = 0; poll < 2; ++poll) {
            rig.pass(200ms);
            const answer::Followed followed{.page = {.latest = 200}, .birth = 1};
            rig.answer(rig.sent().at(0).id, answer::FollowedOnBranch{{followed}, branches.back().branch.id, branches});
        }
    };
    answer_twice();
    branches.push_back({{BranchId{2}, 0, /*follows_loss=*/true}});
    answer_twice();
    EXPECT_THAT(seen, ElementsAre("open", "open", "reset"));
}

// A consumer on a shard that can split. Each shard has what `answers` says.
struct BacklogOfTwoShards : testing::Test, BacklogSink {
    void read_after(std::optional<Stamp> stamp) {
        std::optional<Bookmark> after;
        if (stamp) after = Bookmark{StreamPosition::last_at(*stamp), 0, issuer_of(*rig.dispatcher.map(), 0)};
        rig.dispatcher.add(std::make_shared<BacklogReader>(rig.dispatcher.calls(), *this, "c", "", after));
    }
    void split() {
        Map map = *rig.dispatcher.map();
        map.shards.push_back(map.shards[0]);
        map.splits.push_back({0, Point{1} << 31U});
        rig.dispatcher.set_map(std::make_shared<const Map>(map));
        rig.dispatcher.deliver(Rig::frame_of(to_gateway::Led{1, rig.primary}));
    }
    void answer_poll(const std::vector<answer::Followed>& answers) {
        rig.pass(200ms);
        const std::vector<SentRequest> sent = rig.sent();
        ASSERT_EQ(sent.size(), answers.size());
        for (std::size_t shard = 0; shard < sent.size(); ++shard) rig.answer(sent[shard].id, answers[shard]);
    }
    std::vector<Stamp> acknowledgements_sent_if_shards_have(Stamp first, Stamp second) {
        const std::vector<answer::Followed> answers{{.page = {.latest = 100}, .from = {first}},
                                                    {.page = {.latest = 100}, .from = {second}}};
        answer_poll(answers);
        std::vector<SentRequest> sent = rig.sent();
        if (sent.at(0).is<request::FollowPart>()) {
            for (std::size_t shard = 0; shard < sent.size(); ++shard) rig.answer(sent[shard].id, answers.at(shard));
            sent = rig.sent();
        }
        std::vector<Stamp> stamps(sent.size());
        std::ranges::transform(sent, stamps.begin(),
                               [](const SentRequest& each) { return each.as<request::Acknowledge>().through.stamp; });
        return stamps;
    }
    static std::string record_at(Stamp stamp) { return wire::encode(KeptRecord{wire::Fixed64{stamp}, "p/1", stamp}); }

    void on_open(Bookmark from, bool /*is_reset*/) override { note("open at", from); }
    void on_gap(Bookmark to) override { note("gap to", to); }
    bool take(const KeptRecord& /*record*/, Bookmark bookmark) override {
        note("record", bookmark);
        return true;
    }
    void on_end(End end) override { seen.emplace_back(end == End::no_consumer ? "gone" : "left behind"); }
    void note(const std::string& what, Bookmark at) { seen.push_back(what + " " + std::to_string(at.position.stamp)); }

    std::vector<std::string> seen;
    Rig rig;
};

TEST_F(BacklogOfTwoShards, SaysAgainWhereItResumedUntilItGetsARecord) {
    const auto reminders_within = [&](int polls, const answer::Followed& answer) {
        int reminders = 0;
        for (; polls > 0; --polls) {
            rig.pass(200ms);
            for (const SentRequest& sent : rig.sent()) {
                if (sent.is<request::FollowPart>()) {
                    EXPECT_EQ(sent.as<request::FollowPart>().read.after.stamp, 50);
                    ++reminders;
                } else {
                    rig.answer(sent.id, answer);
                }
            }
        }
        return reminders;
    };
    read_after(50);
    EXPECT_EQ(reminders_within(14, {.page = {.latest = 100}}), 1);
    const std::string record = record_at(150);
    reminders_within(1, {.page = {.records = record, .latest = 200}});
    EXPECT_EQ(reminders_within(30, {.page = {.latest = 200}}), 0);
}

TEST_F(BacklogOfTwoShards, EndsIfAChildHasDroppedWhatItsParentKeptForTheStream) {
    read_after(std::nullopt);
    answer_poll({{.page = {.latest = 100}}});
    split();
    answer_poll({{.page = {.latest = 300}}, {.page = {.latest = 300}, .from = {250}}});
    EXPECT_THAT(seen, ElementsAre("open at 0", "left behind"));
}

TEST_F(BacklogOfTwoShards, TellsAReaderThatResumesBehindAnAcknowledgementThatOnlyOneShardHas) {
    split();
    read_after(10);
    const std::string records = record_at(20) + record_at(40);
    answer_poll({{.page = {.records = records, .latest = 100}}, {.page = {.latest = 100}, .from = {30}}});
    answer_poll({{.page = {.latest = 200}, .from = {40}}, {.page = {.latest = 200}, .from = {40}}});
    EXPECT_THAT(seen, ElementsAre("open at 10", "gap to 30", "record 40"));
}

TEST_F(BacklogOfTwoShards, PassesOnAnAcknowledgementThatOnlyOneShardHas) {
    split();
    read_after(std::nullopt);
    answer_poll({{.page = {.latest = 100}}, {.page = {.latest = 100}, .from = {30}}});
    EXPECT_THAT(acknowledgements_sent_if_shards_have(0, 30), ElementsAre(30, 30));
}

TEST_F(BacklogOfTwoShards, DoesNotPassOnWhatOnlyAPartHasAcknowledged) {
    split();
    read_after(std::nullopt);
    answer_poll({{.page = {.latest = 100}}, {.page = {.latest = 100}, .from = {30}}});
    EXPECT_THAT(acknowledgements_sent_if_shards_have(0, 0), testing::Each(0));
}

TEST_F(BacklogOfTwoShards, HidesNoRecordBehindWhatAPartAcknowledgesWhileItOpens) {
    split();
    read_after(std::nullopt);
    rig.pass(200ms);
    const std::vector<SentRequest> first = rig.sent();
    rig.answer(first.at(0).id, answer::Followed{.page = {.latest = 100}});
    rig.pass(200ms);
    rig.answer(rig.sent().at(0).id, answer::Followed{.page = {.latest = 100}, .from = {30}});
    const std::string page = record_at(20);
    rig.answer(first.at(1).id, answer::Followed{.page = {.records = page, .latest = 100}});
    rig.pass(200ms);
    EXPECT_THAT(seen, ElementsAre("open at 0", "record 20"));
}

TEST_F(BacklogOfTwoShards, TellsAReaderOfAnotherRestoreOfWhatThisOneHasAcknowledged) {
    const Bookmark of_twin{{restored + 90}, 1, Issuer{7, 70}};
    rig.dispatcher.add(std::make_shared<BacklogReader>(rig.dispatcher.calls(), *this, "c", "", of_twin));
    answer_poll({{.page = {.latest = restored + 100}, .from = {restored + 30}, .birth = 1}});
    const std::string acknowledged = std::to_string(restored + 30);
    EXPECT_THAT(seen, ElementsAre("open at " + acknowledged, "gap to " + acknowledged));
}

TEST_F(BacklogOfTwoShards, HasNoGapForAReaderAtTheAcknowledgement) {
    read_after(30);
    answer_poll({{.page = {.latest = 100}, .from = StreamPosition::last_at(30)}});
    EXPECT_THAT(seen, ElementsAre("open at 30"));
}

TEST_F(BacklogOfTwoShards, StartsAReaderWithNoPositionAtTheAcknowledgementAndLetsItThroughASplit) {
    read_after(std::nullopt);
    const answer::Followed acknowledged{.page = {.latest = 100}, .from = {30}};
    answer_poll({acknowledged});
    split();
    answer_poll({acknowledged, acknowledged});
    EXPECT_THAT(seen, ElementsAre("open at 30"));
}

}  // namespace
}  // namespace tandem
