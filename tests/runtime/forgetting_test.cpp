// A shard cannot keep everything about old inputs, and must never answer as if it knew what it has forgotten.
#include <fmt/format.h>

#include "protocol/notice.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class Forgetting : public Story {
protected:
    answer::Any submit(std::uint64_t seq, std::vector<Action> actions, InputNotes notes = {}) {
        if (seq == 1) notes.producer = producer;
        return rig.ask(request::Input{a, producer_id(producer), seq, encode_message(Script{std::move(actions)})},
                       notes);
    }
    answer::Any blank(std::uint64_t seq, const InputNotes& notes = {}) {
        return rig.ask(request::Input{a, producer_id(producer), seq}, notes);
    }
    void push_out_recent_inputs() {
        for (std::uint64_t seq = 1; seq <= 4200; ++seq)
            rig.ask(request::Input{beside_a, producer_id("flood"), seq}, {.digest = 1});
    }
    void let_producer_expire_in(std::chrono::seconds time) {
        producer = fmt::format("tandem-until-{}-x", (rig.now + time).time_since_epoch() / 1s);
    }
    std::vector<ProducerSummary> producers() {
        return std::get<answer::Producers>(rig.ask(0, request::ListProducers{})).producers;
    }

    std::string producer = "p";
    const std::vector<Action> asking{{add, 1}, {reply}};
    const std::vector<Action> refusing{{refuse, 0, "no"}};
};

TEST_F(Forgetting, ARepeatIsToldForGoodThatItsReplyOrRefusalIsGone) {
    submit(1, refusing);
    submit(2, asking);
    submit(3, {});
    rig.serve(30min);
    const std::size_t entries = rig.shards[0].entries.size();
    rig.serve(1h);
    EXPECT_EQ(rig.shards[0].entries.size(), entries) << "with nothing left to expire, the shard should sleep";
    restart_from_snapshots();
    EXPECT_EQ(reply_in(submit(1, refusing)), perhaps_refused_notice());
    EXPECT_EQ(reply_in(submit(2, asking)), forgotten_notice());
    EXPECT_EQ(std::get<answer::Duplicate>(submit(3, {})).reply, "");
}

TEST_F(Forgetting, AnErasureTurnsNoRefusalIntoAnAcknowledgement) {
    submit(1, refusing);
    submit(2, asking);
    submit(0, refusing);
    rig.ask(0, request::Erase{a, rig.fresh_key()});
    EXPECT_EQ(reply_in(submit(1, refusing)), perhaps_refused_notice());
    EXPECT_EQ(reply_in(submit(2, asking)), forgotten_notice());
    EXPECT_THAT(notice_in(reply_in(submit(0, refusing)), Notice::Kind::refused).value().text, HasSubstr("erased"));
}

TEST_F(Forgetting, AnInputUnderAnOldNumberIsToldThatItWasNotCompared) {
    for (const std::uint64_t seq : {1, 2, 3}) submit(seq, {{add, 1}});
    push_out_recent_inputs();
    EXPECT_EQ(std::get<answer::Uncompared>(submit(2, {{add, 100}})).next, 4);
    EXPECT_TRUE(rig.heard.back().acknowledges);
    EXPECT_TRUE(is<answer::Duplicate>(submit(3, {{add, 1}})));
    EXPECT_EQ(rig.state(a).total, 3);
}

TEST_F(Forgetting, ADifferentInputUnderAnOldNumberIsRefusedIfItsProducerSaysWhatIsAcknowledged) {
    for (std::uint64_t seq = 1; seq <= 4200; ++seq)
        blank(seq, {.digest = 7, .acknowledged = std::min<std::uint64_t>(seq - 1, 5)});
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Reused>(blank(2, {.digest = 8})));
    EXPECT_TRUE(is<answer::Reused>(blank(6, {.digest = 8})));
    EXPECT_TRUE(is<answer::Duplicate>(blank(6, {.digest = 7})));
}

TEST_F(Forgetting, AnInputUnderAnOldNumberIsAcknowledgedOnlyIfItIsKnownOrItsSenderVouches) {
    const InputNotes unvouched{.is_unvouched = true};
    for (const std::uint64_t seq : {1, 2, 3}) submit(seq, {{add, 1}}, unvouched);
    push_out_recent_inputs();
    restart_from_snapshots();
    EXPECT_EQ(std::get<answer::Unvouched>(submit(2, {{add, 100}}, unvouched)).next, 4);
    EXPECT_FALSE(rig.heard.back().acknowledges);
    EXPECT_TRUE(is<answer::Duplicate>(submit(2, {{add, 1}}, unvouched)));

    submit(0, {});  // Its key keeps the shard sweeping.
    rig.serve(10min);
    EXPECT_TRUE(is<answer::Unvouched>(submit(2, {{add, 1}}, unvouched)));
    EXPECT_TRUE(is<answer::Uncompared>(submit(2, {{add, 1}}, {.acknowledged = 1})));
    EXPECT_EQ(rig.state(a).total, 3);
}

TEST_F(Forgetting, AnHonestRepeatIsKnownAfterManyMoreOfItsProducersInputs) {
    const auto notes_of = [](std::uint64_t seq) {
        return InputNotes{.digest = static_cast<InputDigest>(seq), .is_unvouched = true};
    };
    for (std::uint64_t seq = 1; seq <= 9000; ++seq) blank(seq, notes_of(seq));
    for (std::uint64_t seq = 2; seq <= 9000; seq += 97) {
        EXPECT_TRUE(is<answer::Duplicate>(blank(seq, notes_of(seq)))) << seq;
        blank(seq, notes_of(seq + 1));
        EXPECT_FALSE(rig.heard.back().acknowledges) << seq;
    }
}

TEST_F(Forgetting, EachOpenInputIsComparedWithItsOwnDigest) {
    for (const std::int64_t seq : {1, 2, 3, 4, 5}) submit(seq, {{add, seq}}, {.acknowledged = seq / 3});
    push_out_recent_inputs();
    for (const std::int64_t seq : {2, 3, 4}) {
        EXPECT_TRUE(is<answer::Reused>(submit(seq, {{add, seq + 1}})));
        EXPECT_TRUE(is<answer::Duplicate>(submit(seq, {{add, seq}})));
    }
    submit(6, {});
    EXPECT_TRUE(is<answer::Uncompared>(submit(3, {{add, 3}})));
}

TEST_F(Forgetting, OnlyABlankThatUsedItsNumberIsToldSo) {
    submit(1, {});
    blank(2);
    submit(3, {});
    submit(4, {});
    push_out_recent_inputs();
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Reused>(submit(2, {})));
    EXPECT_TRUE(is<answer::Duplicate>(blank(2)));
    EXPECT_TRUE(is<answer::Uncompared>(blank(3)));
}

TEST_F(Forgetting, AnExpiredProducerHasItsRepeatsAnsweredForADayInWhichItsShardServed) {
    let_producer_expire_in(1h);
    submit(1, {{add, 1}});
    rig.jump(100h);
    restart_from_snapshots();
    rig.serve(23h);
    EXPECT_TRUE(is<answer::Duplicate>(submit(1, {{add, 1}})));
    for (const std::uint64_t seq : {2, 3}) EXPECT_FALSE(std::get<answer::Expired>(submit(seq, asking)).is_forgotten);
    EXPECT_EQ(rig.state(a).total, 1);
}

TEST_F(Forgetting, ItsNumbersThenGoAndNoCopyOfItsInputsIsAppliedAgain) {
    submit(1, {});
    let_producer_expire_in(1h);
    submit(1, asking);
    for (int nth = 1; nth < 100; ++nth)  // So many that they rest.
        rig.ask(request::Input{name_on(0, nth), producer_id(producer), 1,
                               encode_message(Script{{{nth % 2 == 0 ? exit : add}}})});
    rig.jump(2h);
    EXPECT_THAT(producers(), SizeIs(2));
    rig.serve(25h);
    EXPECT_THAT(producers(), ElementsAre(testing::Field(&ProducerSummary::name, "p")));
    restart_from_snapshots();
    EXPECT_TRUE(std::get<answer::Expired>(submit(1, asking)).is_forgotten);
    EXPECT_TRUE(std::get<answer::Expired>(submit(2, asking, {.producer = producer})).is_forgotten);
    EXPECT_EQ(rig.state(a).total, 1);
    EXPECT_THAT(rig.snapshot_of(0, true), testing::Not(HasSubstr(producer)));
}

}  // namespace
}  // namespace tandem::rig
