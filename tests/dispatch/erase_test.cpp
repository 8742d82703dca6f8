#include "gateway/dispatch/erase.hpp"

#include <gmock/gmock.h>

#include "dispatch/rig.hpp"

namespace tandem::gateway {
namespace {

using namespace std::chrono_literals;
using Outcome = ErasedFromState::Outcome;

struct Erasures : testing::Test {
    void ask(std::uint64_t number, bool is_wanted = true) {
        queue.add({"w/" + std::to_string(number),
                   ProducerId{number},
                   {[is_wanted] { return is_wanted; }},
                   [this](const ErasedFromState& erased) { outcomes.push_back(erased.outcome); }});
    }

    Rig rig;
    ErasureQueue queue{rig.dispatcher.calls()};
    std::vector<Outcome> outcomes;
};

TEST_F(Erasures, ReachAShardOneAtATimeAndOnlyWhileTheirClientsWait) {
    for (std::uint64_t number = 1; number <= 4; ++number) ask(number, number != 2);
    for (const char* name : {"w/1", "w/3", "w/4"}) {
        const std::vector<SentRequest> for_fences = rig.sent();
        ASSERT_EQ(for_fences.size(), 1);
        rig.answer(for_fences[0].id, Fence{});
        const std::vector<SentRequest> sent = rig.sent();
        ASSERT_EQ(sent.size(), 1);
        EXPECT_THAT(std::string(sent[0].as<request::Fenced>().command), testing::HasSubstr(name));
        rig.answer(sent[0].id, answer::Erased{});
        const std::vector<SentRequest> again = rig.sent();
        ASSERT_EQ(again.size(), 1);
        EXPECT_EQ(again[0].as<request::Erase>().name, name);
        rig.answer(again[0].id, answer::Erased{});
        const std::vector<SentRequest> for_remains = rig.sent();
        ASSERT_EQ(for_remains.size(), 1);
        rig.answer(for_remains[0].id, Remains{});
    }
    EXPECT_THAT(outcomes, testing::ElementsAre(Outcome::done, Outcome::withdrawn, Outcome::done, Outcome::done));
}

// The entries between the two answers may hold the process's last records.
TEST_F(Erasures, PurgeTheLogThroughTheSecondAnswer) {
    const Position second{Term{1}, LogIndex{9}};
    change::Any purge;
    erase_from_state(rig.dispatcher.calls(), {"w/1"}, [&](const ErasedFromState& erased) { purge = erased.purge; });
    rig.answer(rig.sent().at(0).id, Fence{});
    rig.answer(rig.sent().at(0).id, answer::Erased{{Term{1}, LogIndex{7}}});
    rig.answer(rig.sent().at(0).id, answer::Erased{second});
    rig.answer(rig.sent().at(0).id, Remains{});
    EXPECT_THAT(std::get<change::PurgeProcess>(purge).purge.erasures,
                testing::ElementsAre(testing::Field(&Erasure::through, second)));
}

TEST_F(Erasures, GiveTheMapTheirKeyThoughTheProcessHadNoProducer) {
    change::Any purge;
    const auto on_end = [&](const ErasedFromState& erased) { purge = erased.purge; };
    erase_from_state(rig.dispatcher.calls(), {"w/1", ProducerId{7}}, on_end, {}, /*is_bare=*/true);
    rig.answer(rig.sent().at(0).id, Fence{});
    rig.answer(rig.sent().at(0).id, answer::Erased{});
    rig.answer(rig.sent().at(0).id, answer::Erased{});
    const SentRequest read = rig.sent().at(0);
    rig.answer(read.id, Remains{"w/1", {}, ErasureKey{read.as<request::ReadRemains>().once}});
    EXPECT_EQ(std::get<change::PurgeProcessWithRemains>(purge).remains.key,
              (ErasureKey{.once = ProducerId{7}, .is_bare = true}));
}

TEST_F(Erasures, GoOnBehindOneThatGetsNoConsent) {
    const Consent refusing{.confirm = [](CommandVersion /*version*/, const Consent::Then& then) { then(false); }};
    queue.add({"w/1", {}, refusing, [this](const ErasedFromState& erased) { outcomes.push_back(erased.outcome); }});
    ask(2);
    rig.answer(rig.sent().at(0).id, Fence{});
    rig.answer(rig.sent().at(0).id, Fence{});
    EXPECT_THAT(std::string(rig.sent().at(0).as<request::Fenced>().command), testing::HasSubstr("w/2"));
    EXPECT_THAT(outcomes, testing::ElementsAre(Outcome::withdrawn));
}

TEST_F(Erasures, FailTogetherBehindAStoppedShard) {
    for (std::uint64_t number = 1; number <= 3; ++number) ask(number);
    rig.pass(11s);
    EXPECT_THAT(outcomes, testing::ElementsAre(Outcome::unanswered, Outcome::unanswered, Outcome::unanswered));
    rig.sent();
    ask(4);
    EXPECT_EQ(rig.sent().size(), 1);
}

TEST_F(Erasures, NameTheSplitThatHoldsThemUp) {
    rig.begin_split();
    std::string why;
    queue.add({"w/1", {}, {}, [&](const ErasedFromState& erased) { why = erased.why_unanswered; }});
    rig.answer(rig.sent().at(0).id, Fence{});
    rig.turn_all_away_for(11s);
    EXPECT_THAT(why, testing::HasSubstr("shard 0 is in a split"));
}

}  // namespace
}  // namespace tandem::gateway
