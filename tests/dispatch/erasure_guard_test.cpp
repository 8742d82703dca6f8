#include <gmock/gmock.h>

#include "cluster/coordinator/changes.hpp"
#include "dispatch/rig.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

struct GuardedErasures : testing::Test {
    void make(const change::Any& change) {
        Map map = *rig.dispatcher.map();
        ++map.version;
        ASSERT_EQ(apply_change(map, change), std::nullopt);
        rig.dispatcher.set_map(std::make_shared<const Map>(std::move(map)));
    }
    void announce(std::string_view name) { make(change::GuardName{wire::Fixed64{hash64(name)}}); }

    void send(std::string_view name, std::uint64_t seq, const InputNotes& notes = {}) {
        ASSERT_TRUE(rig.dispatcher.calls().send_input({name, producer_id("p"), seq, "secret"}, caller, seq, notes));
    }
    static std::string body_of(const SentRequest& sent) { return std::string(sent.as<request::Input>().message); }
    // As a shard answers the probe for a number that is next.
    void ask_for_body(const SentRequest& probe) { rig.answer(probe.id, answer::Refused{probe.notes.outdated}); }
    std::vector<SentRequest> sent_soon() {
        rig.pass(30ms);
        return rig.sent();
    }

    Rig rig;
    std::shared_ptr<Outcomes> caller = std::make_shared<Outcomes>();
};

TEST_F(GuardedErasures, ARepeatIsAnsweredWithNoBodySentWhileOtherNamesGoAtOnce) {
    announce("w/1");
    send("w/1", 1, {.alternative = {ModuleHash{1}, "secret too"}});
    send("w/2", 1);
    const std::vector<SentRequest> sent = rig.sent();
    EXPECT_EQ(body_of(sent.at(0)), "");
    EXPECT_EQ(sent[0].notes.alternative.message, "");
    EXPECT_EQ(sent[0].notes.digest, digest_from(hash64("secret")));
    EXPECT_EQ(body_of(sent.at(1)), "secret");
    rig.answer(sent[0].id, answer::Duplicate{});
    EXPECT_THAT(caller->seen, ElementsAre("1 duplicate"));
}

TEST_F(GuardedErasures, ANewLifesSeriesIsClearedInOneRoundTripAndKeepsItsOrder) {
    announce("w/1");
    for (const std::uint64_t seq : {5, 6, 7}) send("w/1", seq);
    const std::vector<SentRequest> probes = rig.sent();
    ask_for_body(probes.at(0));
    for (const std::size_t later : {1, 2}) rig.answer(probes.at(later).id, answer::Gap{5});
    for (const SentRequest& input : sent_soon()) {
        EXPECT_EQ(body_of(input), "secret");
        rig.answer(input.id, answer::Saved{});
    }
    EXPECT_THAT(caller->seen, ElementsAre("5 saved", "6 saved", "7 saved"));
}

TEST_F(GuardedErasures, AnInputThatWasOpenDuringItsErasureIsNotSentAgain) {
    send("w/1", 1);
    ASSERT_EQ(body_of(rig.sent().at(0)), "secret");
    announce("w/1");
    rig.fail_over();
    EXPECT_EQ(body_of(rig.sent().at(0)), "");
}

TEST_F(GuardedErasures, AProbeIsMadeAgainOnlyIfItsOwnNameIsErasedAgain) {
    announce("w/1");
    announce("w/2");
    send("w/1", 1);
    send("w/2", 1);
    for (const SentRequest& probe : rig.sent()) ask_for_body(probe);
    for (const SentRequest& input : rig.sent()) EXPECT_EQ(body_of(input), "secret");
    announce("w/1");
    rig.fail_over();
    const std::vector<SentRequest> sent = rig.sent();
    EXPECT_EQ(body_of(sent.at(0)), "");
    EXPECT_EQ(body_of(sent.at(1)), "secret");
}

TEST_F(GuardedErasures, AServicesAnswerFollowsOnlyIfItIsForALivingProcess) {
    announce("w/1");
    const request::AnswerCall outcome{"w/1", 3, "bank/pay", 9, ModuleHash{1}, "secret", "Pay", "secret too"};
    for (const std::uint64_t tag : {1, 2}) rig.dispatcher.calls().call(0, outcome, caller, tag);
    const std::vector<SentRequest> probes = rig.sent();
    EXPECT_EQ(wire::encode(probes.at(0).as<request::AnswerCall>()).find("secret"), std::string::npos);
    rig.answer(probes[0].id, answer::Done{});
    rig.answer(probes.at(1).id, answer::Modules{ModuleHash{1}});
    const std::vector<SentRequest> sent = sent_soon();
    ASSERT_EQ(sent.size(), 1);
    EXPECT_EQ(sent[0].as<request::AnswerCall>().reply, "secret");
    EXPECT_THAT(caller->seen, ElementsAre("1 other"));
}

TEST_F(GuardedErasures, AGatewayThatMayLackNamesGuardsAllUntilItHasTheLedger) {
    OnErasures give_ledger;
    rig.dispatcher.calls().erasure_guard().set_gather(
        [&](std::uint64_t /*version*/, OnErasures done) { give_ledger = std::move(done); });
    make(change::GuardName{});
    std::exchange(give_ledger, {})(std::nullopt);
    send("w/2", 1);
    EXPECT_EQ(body_of(rig.sent().at(0)), "");
    std::exchange(give_ledger, {})(std::vector{LedgerEntry{{wire::Fixed64{hash64("w/1")}}}});
    send("w/1", 1);
    send("w/3", 1);
    const std::vector<SentRequest> sent = rig.sent();
    EXPECT_EQ(body_of(sent.at(0)), "");
    EXPECT_EQ(body_of(sent.at(1)), "secret");
}

}  // namespace
}  // namespace tandem
