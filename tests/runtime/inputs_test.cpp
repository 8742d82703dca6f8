#include "protocol/notice.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class Inputs : public Story {
protected:
    explicit Inputs(Protocol protocol = newest_protocol) : Story(protocol) {}

    answer::Any submit(std::string_view producer, std::uint64_t seq, std::vector<Action> actions,
                       const InputNotes& notes = {}) {
        return rig.ask(request::Input{a, producer_id(producer), seq, encode_message(Script{std::move(actions)})},
                       notes);
    }
    // The reply that a repeat gets.
    std::string repeat(std::string_view producer, std::uint64_t seq, std::vector<Action> actions) {
        return std::string(std::get<answer::Duplicate>(submit(producer, seq, std::move(actions))).reply);
    }
    std::uint64_t bytes_of_producers() {
        std::uint64_t bytes = 0;
        const auto list = std::get<answer::Producers>(rig.ask(0, request::ListProducers{}));
        for (const ProducerSummary& producer : list.producers) bytes += producer.bytes;
        return bytes;
    }

    const std::vector<Action> asking{{add, 1}, {reply}};
    const std::vector<Action> asking_for_much{{reply, 1'000'000}};
};

TEST_F(Inputs, ARepeatIsAcknowledgedAndNotApplied) {
    EXPECT_TRUE(is<answer::Saved>(submit("p", 1, {{add, 5}})));
    EXPECT_TRUE(rig.heard.back().acknowledges);
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Duplicate>(submit("p", 1, {{add, 5}})));
    EXPECT_TRUE(rig.heard.back().acknowledges);
    EXPECT_TRUE(is<answer::Saved>(submit("q", 1, {{add, 2}})));
    EXPECT_EQ(rig.state(a).total, 7);
}

TEST_F(Inputs, AGapNamesTheNumberExpectedAndStartsNothing) {
    EXPECT_EQ(std::get<answer::Gap>(submit("p", 2, {{add, 1}})).expected, 1);
    EXPECT_FALSE(rig.heard.back().acknowledges);
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{a})));
    submit("p", 1, {});
    EXPECT_EQ(std::get<answer::Gap>(submit("p", 3, {})).expected, 2);
}

TEST_F(Inputs, ADifferentInputUnderTheFirstOrLatestNumberIsNotAcknowledged) {
    for (const std::int64_t seq : {1, 2, 3}) submit("p", seq, {{add, 10 * seq}});
    restart_from_snapshots();
    EXPECT_EQ(std::get<answer::Reused>(submit("p", 1, {{add, 1000}})).next, 4);
    EXPECT_FALSE(rig.heard.back().acknowledges);
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Busy>(submit("p", 2, {{add, 2000}}, {.follows = true})));
    EXPECT_TRUE(is<answer::Busy>(submit("p", 4, {{add, 4000}}, {.follows = true})));
    EXPECT_TRUE(is<answer::Reused>(submit("p", 3, {{add, 3000}})));
    EXPECT_EQ(rig.state(a).total, 60);

    EXPECT_TRUE(is<answer::Saved>(submit("p", 4, {{add, 1}})));
    EXPECT_TRUE(is<answer::Saved>(submit("p", 5, {{add, 1}}, {.follows = true})));
    EXPECT_TRUE(is<answer::Duplicate>(submit("p", 1, {{add, 10}})));
}

TEST_F(Inputs, ARecentNumberIsToldByTheWholeDigest) {
    for (const std::uint64_t seq : {1, 2, 3}) submit("p", seq, {}, {.digest = 0x1'0007});
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Duplicate>(submit("p", 2, {}, {.digest = 0x1'0007})));
    for (const InputDigest other : {0x2'0007, 0x1'0008})
        EXPECT_TRUE(is<answer::Reused>(submit("p", 2, {}, {.digest = other})));
}

TEST_F(Inputs, AnOutdatedInputIsAcknowledgedOnlyAsARepeat) {
    submit("p", 1, asking, {.digest = 7});
    const auto outdated = [&](std::uint64_t seq) {
        return rig.ask(request::Input{a, producer_id("p"), seq}, {.digest = 7, .outdated = "no such field"});
    };
    EXPECT_NE(std::get<answer::Duplicate>(outdated(1)).reply, "");
    EXPECT_EQ(refusal(outdated(2)), "no such field");
    EXPECT_TRUE(is<answer::Saved>(submit("p", 2, {})));
}

TEST_F(Inputs, AnEarlierReplyIsKeptBrieflyAndTheLatestForMinutes) {
    const std::string first(std::get<answer::Saved>(submit("p", 1, asking)).reply);
    const std::string second(std::get<answer::Saved>(submit("p", 2, asking)).reply);
    EXPECT_EQ(decode_message<Report>(second), (Report{2, ""}));
    restart_from_snapshots();
    rig.jump(25h);
    EXPECT_EQ(repeat("p", 1, asking), first);
    rig.serve(9min);
    EXPECT_EQ(repeat("p", 1, asking), forgotten_notice());
    EXPECT_EQ(repeat("p", 2, asking), second);
    rig.serve(2min);
    EXPECT_EQ(repeat("p", 2, asking), forgotten_notice());
}

TEST_F(Inputs, AReplyGoesOnceItsClientHasIt) {
    submit("p", 1, asking_for_much);
    EXPECT_GT(bytes_of_producers(), 1'000'000);
    const request::ReleaseReplies release{a, producer_id("p"), 1};
    rig.ask(release);
    rig.ask(0, request::ReleaseOwnReplies{release, owner_id("stranger")});
    EXPECT_GT(bytes_of_producers(), 1'000'000);
    rig.ask(0, request::ReleaseOwnReplies{release, InputNotes{}.owner()});
    EXPECT_LT(bytes_of_producers(), 200);
}

TEST_F(Inputs, RepliesOutliveAnExitForTheirUsualTime) {
    submit("export", 1, asking);
    submit("closer", 1, {{reply}, {exit}});
    EXPECT_EQ(decode_message<Report>(repeat("export", 1, asking)), (Report{1, ""}));
    EXPECT_NE(repeat("closer", 1, {{reply}, {exit}}), "");
    rig.serve(11min);
    EXPECT_EQ(repeat("export", 1, asking), forgotten_notice());
}

TEST_F(Inputs, NoLargeReplyIsPushedOutWhileItsGatewayMayLackIt) {
    std::uint64_t seq = 1;
    while (is<answer::Saved>(submit("p", seq, asking_for_much, {.follows = true}))) ASSERT_LT(++seq, 20);
    EXPECT_GT(repeat("p", 1, asking_for_much).size(), 1'000'000);
    EXPECT_TRUE(is<answer::Saved>(submit("p", seq, asking_for_much)));
    EXPECT_LT(bytes_of_producers(), 2'000'000);
}

TEST_F(Inputs, AProducerOutlivesAnExitUntilItIsForgotten) {
    submit("p", 1, {{exit}});
    EXPECT_TRUE(is<answer::Duplicate>(submit("p", 1, {{exit}})));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{a})));
    rig.ask(0, request::ForgetProducer{producer_id("p")});
    EXPECT_TRUE(is<answer::Saved>(submit("p", 1, {})));
}

TEST_F(Inputs, AKeyIsKeptForADayInWhichItsShardServed) {
    submit("key", 0, asking);
    rig.jump(25h);
    restart_from_snapshots();
    rig.serve(23h + 55min);
    EXPECT_NE(repeat("key", 0, asking), "");
    rig.serve(10min);
    const std::size_t entries = rig.shards[0].entries.size();
    rig.serve(1h);
    EXPECT_EQ(rig.shards[0].entries.size(), entries) << "with nothing left to expire, the shard should sleep";
    EXPECT_TRUE(is<answer::Saved>(submit("key", 0, asking)));
}

TEST_F(Inputs, KeysDifferByAnyOf128Bits) {
    const KeyId key{wire::Fixed64{1}, wire::Fixed64{2}};
    EXPECT_TRUE(is<answer::Saved>(submit("k", 0, asking, {.key = key})));
    EXPECT_TRUE(is<answer::Saved>(submit("k", 0, asking, {.key = {key.low, wire::Fixed64{3}}})));
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Duplicate>(submit("k", 0, asking, {.key = key})));
    EXPECT_TRUE(is<answer::Reused>(submit("k", 0, {{add, 2}}, {.key = key})));
}

TEST_F(Inputs, AProcessTakesKeysBeyondTheLimitOfProtocol10) {
    for (int key = 0; key < 70; ++key) ASSERT_TRUE(is<answer::Saved>(submit(std::to_string(key), 0, asking_for_much)));
    EXPECT_GT(repeat("0", 0, asking_for_much).size(), 1'000'000);
}

class InputsOfProtocol10 : public Inputs {
protected:
    InputsOfProtocol10() : Inputs(oldest_protocol) {}
};

TEST_F(InputsOfProtocol10, AProcessFullOfKeysTakesNoNewOneAndKeepsTheOld) {
    int keys = 0;
    while (is<answer::Saved>(submit(std::to_string(keys), 0, asking_for_much))) ASSERT_LT(++keys, 100);
    EXPECT_EQ(keys, 68);
    EXPECT_THAT(std::string(std::get<answer::Full>(submit("new", 0, asking)).detail), HasSubstr("64 MiB"));
    EXPECT_GT(repeat("0", 0, asking_for_much).size(), 1'000'000);
    EXPECT_TRUE(is<answer::Saved>(submit("p", 1, asking)));
    EXPECT_TRUE(is<answer::Saved>(rig.run(beside_a, asking)));
    rig.serve(25h);
    EXPECT_TRUE(is<answer::Saved>(submit("new", 0, asking)));
}

TEST_F(InputsOfProtocol10, AShardFullOfKeysTakesNoNewOneUntilSomeExpire) {
    int keys = 0;
    while (is<answer::Saved>(rig.run(name_on(0, keys % 4), asking_for_much))) ASSERT_LT(++keys, 200);
    EXPECT_EQ(keys, 135);
    EXPECT_THAT(std::string(std::get<answer::Full>(rig.run(name_on(0, 4), {})).detail), HasSubstr("shard"));
    rig.serve(25h);
    EXPECT_TRUE(is<answer::Saved>(rig.run(name_on(0, 4), {})));
}

TEST_F(Inputs, ARefusalSaysWhyAndUsesUpNoNumber) {
    const std::string good = encode_message(Script{{{add, 1}}});
    const auto refusal_of = [&](std::string_view process, const std::string& message) {
        return refusal(rig.ask(request::Input{process, producer_id("p"), 1, message}));
    };
    EXPECT_THAT(refusal_of("nobody/1", good), HasSubstr("nobody"));
    EXPECT_THAT(refusal_of("w", good), HasSubstr("type/key"));
    EXPECT_THAT(refusal_of("w/" + std::string(201, 'k'), good), HasSubstr("200 bytes"));
    EXPECT_THAT(refusal_of("w/\xff", good), HasSubstr("UTF-8"));
    EXPECT_THAT(refusal_of(a, encode_message(v1::Pay{})), HasSubstr("Pay"));
    EXPECT_THAT(refusal_of(a, "????"), HasSubstr("fingerprint"));
    EXPECT_THAT(refusal_of(a, encode_message(Report{0, std::string(2 << 20, 'x')})), HasSubstr("1 MiB"));
    EXPECT_NE(refusal_of(a, good.substr(0, good.size() - 1)), "");
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{a})));
    rig.run(a, {});
    EXPECT_NE(refusal_of(a, good.substr(0, good.size() - 1)), "");
    EXPECT_THAT(refusal(rig.ask(1, request::Input{a, {}, 1, good})), HasSubstr("not on shard"));
    EXPECT_THAT(refusal(rig.ask_encoded(0, "\x7f")), HasSubstr("malformed"));
    EXPECT_TRUE(is<answer::Saved>(submit("p", 1, {})));
}

TEST(NoModule, InputsAreRefusedUntilADeploy) {
    Rig rig(ModuleHash{});
    EXPECT_THAT(std::string(std::get<answer::Refused>(rig.run(name_on(0), {})).detail), HasSubstr("tandem deploy"));
    rig.ask(0, request::Prepare{first_version});
    rig.ask(0, request::Switch{first_version});
    EXPECT_TRUE(is<answer::Saved>(rig.run(name_on(0), {})));
}

TEST_F(Inputs, ABlankUsesUpItsNumberAndStartsNoProcess) {
    const request::Input blank{a, producer_id("p"), 1, {}};
    EXPECT_TRUE(is<answer::Saved>(rig.ask(blank)));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{a})));
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Duplicate>(rig.ask(blank)));
    EXPECT_TRUE(is<answer::Saved>(rig.ask(request::Input{a, blank.producer, 2, encode_message(Script{{{add, 1}}})})));
    EXPECT_EQ(rig.state(a).total, 1);
}

}  // namespace
}  // namespace tandem::rig
