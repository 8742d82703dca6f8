#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class Inputs : public Story {
protected:
    answer::Any submit(std::string_view producer, std::uint64_t seq, std::vector<Action> actions) {
        return rig.ask(request::Input{a, producer_id(producer), seq, encode_message(Script{std::move(actions)})});
    }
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

TEST_F(Inputs, ARepeatOfTheLatestGetsTheSameReply) {
    submit("p", 1, {{add, 1}});
    const std::string first(std::get<answer::Saved>(submit("p", 2, {{add, 2}, {reply}})).reply);
    EXPECT_EQ(decode_message<Report>(first), (Report{3, ""}));
    restart_from_snapshots();
    EXPECT_EQ(std::get<answer::Duplicate>(submit("p", 2, {})).reply, first);
    EXPECT_EQ(std::get<answer::Duplicate>(submit("p", 1, {})).reply, "");
    submit("p", 3, {});
    EXPECT_EQ(std::get<answer::Duplicate>(submit("p", 3, {})).reply, "");
}

TEST_F(Inputs, AProducerOutlivesAnExitUntilItIsForgotten) {
    submit("p", 1, {{exit}});
    EXPECT_TRUE(is<answer::Duplicate>(submit("p", 1, {})));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{a})));
    rig.ask(0, request::ForgetProducer{producer_id("p")});
    EXPECT_TRUE(is<answer::Saved>(submit("p", 1, {})));
}

TEST_F(Inputs, AKeyIsKeptForADay) {
    submit("key", 0, {{add, 1}, {reply}});
    rig.jump(23h);
    restart_from_snapshots();
    EXPECT_NE(std::get<answer::Duplicate>(submit("key", 0, {{add, 1}})).reply, "");
    rig.jump(2h);
    EXPECT_TRUE(is<answer::Saved>(submit("key", 0, {{add, 1}})));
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
