// No token uses up the numbers of another's producer, and nobody gets another's reply.
#include "base/protocol_11.hpp"
#include "protocol/notice.hpp"
#include "protocol/sender_limits.hpp"
#include "runtime/fixture.hpp"
#include "support/known_bug.hpp"

namespace tandem::rig {
namespace {

class Owners : public Story {
protected:
    struct Sender {
        std::string name;
        std::optional<std::string> limits;
        std::string stands_for;
    };

    answer::Any submit(const Sender& sender, std::uint64_t seq, std::vector<Action> actions = {{add, 1}},
                       bool skips = false) {
        const std::string message = actions.empty() ? "" : encode_message(Script{std::move(actions)});
        InputNotes notes{.caller = sender.name, .limits = sender.limits};
        if (!sender.stands_for.empty()) notes.stands_for = owner_id(sender.stands_for);
        if (skips) notes.skips.emplace();
        return rig.ask(request::Input{a, producer_id("p"), seq, message}, notes);
    }
    answer::Any skip_far(const Sender& sender) { return submit(sender, 1'000'000, {}, /*skips=*/true); }
    void send_through(const Sender& sender, std::uint64_t first, std::uint64_t last, bool skips = false) {
        for (std::uint64_t seq = first; seq <= last; seq += skips ? 2 : 1)
            ASSERT_TRUE(is<answer::Saved>(submit(sender, seq, {{add, 1}}, skips)));
    }
    void push_out_digests() {
        for (std::uint64_t seq = 1; seq <= 4200; ++seq)
            rig.ask(request::Input{beside_a, producer_id("flood"), seq}, {.digest = 1});
        restart_from_snapshots();
    }

    const Sender plain{"plain", ""};
    const Sender boss{"boss", SenderLimits::encode("", {"Script"})};
    const Sender clerk{"clerk", SenderLimits::encode("", {"Put"})};
    const Sender heir{"heir", "", "boss"};
};

// Before the upgrade a producer belongs only to the limits of its latest token.
class OwnersOfProtocol10 : public Owners {
protected:
    OwnersOfProtocol10() {
        std::destroy_at(&rig);
        std::construct_at(&rig, first_version, oldest_protocol);
    }
    void upgrade() { rig.log(0, event::UseProtocol{since::owned_producers}); }
};

TEST_F(Owners, NoOtherTokenUsesANumberOrGetsARepeatsAnswer) {
    send_through(boss, 1, 9);
    push_out_digests();
    for (const Sender& other : {plain, clerk, Sender{"twin", boss.limits}, Sender{"admin", ""}}) {
        for (const std::uint64_t seq : {1, 2, 9, 10, 11})
            EXPECT_EQ(refusal(submit(other, seq)), producer_has_other_owner);
        EXPECT_EQ(refusal(skip_far(other)), producer_has_other_owner);
    }
    EXPECT_TRUE(is<answer::Saved>(submit(boss, 10)));
    EXPECT_EQ(rig.state(a).total, 10);
}

TEST_F(Owners, ATokenThatStandsForAnotherTakesTurnsWithItAndGetsItsReplies) {
    const std::vector<Action> asking{{add, 1}, {reply}};
    const std::string first(reply_in(submit(boss, 1, asking)));
    restart_from_snapshots();
    EXPECT_EQ(reply_in(submit(heir, 1, asking)), first);
    EXPECT_TRUE(is<answer::Saved>(submit(heir, 2)));
    rig.serve(2h);  // Its replies expire, and it becomes its process's first producer again.
    EXPECT_EQ(refusal(submit(plain, 3)), producer_has_other_owner);
    EXPECT_TRUE(is<answer::Saved>(submit(boss, 3)));
}

TEST_F(Owners, APositionBelongsToTheTokenThatFirstRaisedIt) {
    const auto raise = [&](const char* token, std::uint64_t to) {
        return rig.ask(0, request::RaiseOwnPosition{{{producer_id("p"), 0, to}, 0, "p"}, 0, owner_id(token)});
    };
    EXPECT_EQ(std::get<answer::ProducersPosition>(raise("boss", 5)).through, 5);
    restart_from_snapshots();
    EXPECT_EQ(refusal(raise("plain", 1000)), producer_has_other_owner);
    EXPECT_EQ(refusal(skip_far(plain)), producer_has_other_owner);
    EXPECT_EQ(std::get<answer::ProducersPosition>(raise("boss", 6)).through, 6);
    rig.ask(0, request::ForgetProducer{producer_id("p")});
    EXPECT_EQ(std::get<answer::ProducersPosition>(raise("plain", 1)).through, 1);
}

TEST_F(OwnersOfProtocol10, AStoredProducerGetsItsOwnerWithItsNextInput) {
    const std::vector<Action> asking{{add, 1}, {reply}};
    const std::string first(reply_in(submit(boss, 1, asking)));
    upgrade();
    EXPECT_EQ(refusal(submit(clerk, 2)), producer_is_anothers);
    EXPECT_EQ(reply_in(submit(heir, 1, asking)), first);
    const std::string second(reply_in(submit(plain, 2, asking)));
    restart_from_snapshots();
    EXPECT_EQ(reply_in(submit(plain, 1, asking)), forgotten_notice());
    EXPECT_EQ(reply_in(submit(plain, 2, asking)), second);
    EXPECT_EQ(refusal(submit(boss, 3)), producer_has_other_owner);
    EXPECT_EQ(rig.state(a).total, 2);
}

using KnownBugOwnersOfProtocol10 = OwnersOfProtocol10;

// Protocol 10 stored no token's name, so nothing tells the two apart.
TEST_F(KnownBugOwnersOfProtocol10, KeepTheirProducersThoughAnotherTokenSendsFirstAfterTheUpgrade) {
    ASSERT_TRUE(is<answer::Saved>(submit(plain, 1)));
    upgrade();
    submit({"other", plain.limits}, 2);
    KNOWN_BUG(EXPECT_FALSE(is<answer::Refused>(submit(plain, 2))));
}

TEST_F(OwnersOfProtocol10, ATokenWithOtherRightsUsesNoNumber) {
    std::uint64_t seq = 0;
    for (const Sender& owner : {boss, plain}) {
        ASSERT_TRUE(is<answer::Saved>(submit(owner, ++seq)));
        restart_from_snapshots();
        EXPECT_EQ(refusal(skip_far(clerk)), producer_is_anothers);
        EXPECT_EQ(refusal(submit(clerk, seq + 1, {})), producer_is_anothers);
        EXPECT_EQ(refusal(submit(clerk, seq)), producer_is_anothers);
    }
    EXPECT_TRUE(is<answer::Saved>(submit(plain, ++seq)));
    EXPECT_EQ(rig.state(a).total, 3);
}

TEST_F(OwnersOfProtocol10, ATokenThatIsMadeAnewOrWithMoreRightsGoesOn) {
    submit(boss, 1);
    const Sender successor{"successor", boss.limits};
    const Sender wider{"wider", SenderLimits::encode("", {"Put", "Script"})};
    EXPECT_TRUE(is<answer::Duplicate>(submit(successor, 1)));
    EXPECT_TRUE(is<answer::Saved>(submit(successor, 2)));
    EXPECT_TRUE(is<answer::Duplicate>(submit(wider, 2)));
    EXPECT_TRUE(is<answer::Saved>(submit(wider, 3)));
    EXPECT_EQ(rig.state(a).total, 3);
}

TEST_F(OwnersOfProtocol10, AnInputFromBeforeTheUpgradeGivesItsProducerNone) {
    submit({"boss", std::nullopt}, 1);
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Duplicate>(submit(boss, 1)));
    EXPECT_TRUE(is<answer::Saved>(submit(boss, 2)));
}

TEST_F(OwnersOfProtocol10, ATokenThatCameFirstMakesNoInputPassForARepeat) {
    ASSERT_TRUE(is<answer::Saved>(skip_far(clerk)));
    EXPECT_EQ(refusal(submit(boss, 1)), producer_is_anothers);
    EXPECT_TRUE(is<answer::Reused>(submit(plain, 1)));
    EXPECT_TRUE(is<answer::Reused>(submit(plain, 7, {{add, 1}}, /*skips=*/true)));
}

TEST_F(OwnersOfProtocol10, ATokenForTheSameMessageThatCameFirstMakesNoneOfThemPassForARepeat) {
    ASSERT_TRUE(is<answer::Saved>(skip_far(boss)));
    EXPECT_TRUE(is<answer::Reused>(submit(plain, 1)));
    EXPECT_TRUE(is<answer::Reused>(submit(plain, 7, {{add, 1}}, /*skips=*/true)));
}

TEST_F(OwnersOfProtocol10, ASuccessorMayRepeatWhatCanNoLongerBeCompared) {
    send_through(boss, 1, 9);
    push_out_digests();
    for (const Sender& sender : {plain, boss, Sender{"successor", boss.limits}}) {
        EXPECT_TRUE(is<answer::Duplicate>(submit(sender, 1)));
        EXPECT_TRUE(is<answer::Uncompared>(submit(sender, 7)));
    }
}

TEST_F(OwnersOfProtocol10, ATokenThatLostOnlyItsConsumerMayRepeatWhatCanNoLongerBeCompared) {
    send_through({"reader", SenderLimits::encode("out", {"Script"})}, 3, 9, /*skips=*/true);
    push_out_digests();
    EXPECT_TRUE(is<answer::Uncompared>(submit(boss, 7, {{add, 1}}, /*skips=*/true)));
}

TEST_F(OwnersOfProtocol10, ASuccessorMayRepeatARecordThatWasRefusedAndThenSkipped) {
    submit(boss, 100, {{add, 1}}, /*skips=*/true);
    EXPECT_TRUE(is<answer::Uncompared>(submit({"successor", boss.limits}, 7, {{add, 1}}, /*skips=*/true)));
    EXPECT_TRUE(is<answer::Reused>(submit({"counter", boss.limits}, 7)));
}

TEST_F(OwnersOfProtocol10, NumbersThatATwinHasSkippedPassForNoRepeats) {
    skip_far({"twin", boss.limits});
    restart_from_snapshots();
    for (const bool skips : {false, true}) EXPECT_TRUE(is<answer::Reused>(submit(boss, 2, {{add, 1}}, skips)));
}

TEST_F(OwnersOfProtocol10, TwoTokensMayTakeTurnsAndRepeatEachOthersInputs) {
    send_through(boss, 1, 3);
    send_through({"twin", boss.limits}, 4, 9);
    push_out_digests();
    EXPECT_TRUE(is<answer::Uncompared>(submit(boss, 3)));
    EXPECT_TRUE(is<answer::Duplicate>(submit(boss, 4)));
    EXPECT_TRUE(is<answer::Uncompared>(submit(boss, 5)));
}

TEST_F(OwnersOfProtocol10, ATokenWithTheSameLimitsUsesUpNoNumbers) {
    submit(boss, 1);
    skip_far({"twin", boss.limits});
    EXPECT_TRUE(is<answer::Reused>(submit(boss, 2)));
}

TEST_F(OwnersOfProtocol10, ALesserTokenThatForesawTheFirstInputUsesUpNoNumbers) {
    submit(boss, 1);
    skip_far(boss);
    submit(plain, 1);
    EXPECT_TRUE(is<answer::Reused>(submit(plain, 2)));
}

TEST_F(OwnersOfProtocol10, NumbersThatATwinHasUsedSincePassForNoRepeats) {
    send_through(boss, 1, 3);
    send_through({"twin", boss.limits}, 4, 9);
    push_out_digests();
    EXPECT_TRUE(is<answer::Reused>(submit(boss, 4, {{add, 2}})));
}

TEST_F(OwnersOfProtocol10, TwinsThatTakeTurnsDoNotHideTheirTakeoverFromAThird) {
    send_through(boss, 1, 3);
    for (std::uint64_t seq = 4; seq < 20; ++seq) send_through({seq % 2 == 0 ? "even" : "odd", boss.limits}, seq, seq);
    push_out_digests();
    EXPECT_TRUE(is<answer::Reused>(submit(boss, 4, {{add, 2}})));
}

TEST_F(OwnersOfProtocol10, ADeniedOrDifferentInputOrdersNoPurge) {
    const auto orders_purge = [&](const Sender& sender, std::vector<Action> actions) {
        submit(sender, 1, std::move(actions));
        return wire::Reader(rig.heard.back().payload).varint() == wire::tag_of<answer::Any, answer::NeedsPurge>;
    };
    submit(plain, 1);
    rig.ask(0, request::Erase{a, rig.fresh_key()});
    EXPECT_FALSE(orders_purge(clerk, {{add, 1}}));
    EXPECT_FALSE(orders_purge(plain, {{add, 2}}));
    EXPECT_TRUE(orders_purge(plain, {{add, 1}}));
}

TEST_F(OwnersOfProtocol10, AReplyGoesOnlyToItsCaller) {
    const std::vector<Action> asking{{add, 1}, {reply}};
    const Sender other{"other", ""};
    const auto reply_to = [&](const Sender& sender, std::uint64_t seq) {
        return std::string(std::get<answer::Duplicate>(submit(sender, seq, asking)).reply);
    };
    const std::string first(std::get<answer::Saved>(submit(plain, 1, asking)).reply);
    restart_from_snapshots();
    EXPECT_EQ(reply_to(other, 1), forgotten_notice());
    EXPECT_EQ(reply_to(plain, 1), first);
    submit(other, 2, asking);
    EXPECT_EQ(reply_to(other, 1), forgotten_notice());
    EXPECT_NE(reply_to(other, 2), forgotten_notice());
}

}  // namespace
}  // namespace tandem::rig
