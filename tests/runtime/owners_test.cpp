// A token that names its messages cannot use up the numbers of another's producer, and nobody gets another's reply.
#include "protocol/notice.hpp"
#include "protocol/sender_limits.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class Owners : public Story {
protected:
    struct Sender {
        std::string name;
        std::optional<std::string> limits;
    };

    answer::Any submit(const Sender& sender, std::uint64_t seq, std::vector<Action> actions = {{add, 1}},
                       bool skips = false) {
        const std::string message = actions.empty() ? "" : encode_message(Script{std::move(actions)});
        InputNotes notes{.caller = sender.name, .limits = sender.limits};
        if (skips) notes.skips.emplace();
        return rig.ask(request::Input{a, producer_id("p"), seq, message}, notes);
    }
    answer::Any skip_far(const Sender& sender) { return submit(sender, 1'000'000, {}, /*skips=*/true); }

    const Sender plain{"plain", ""};
    const Sender boss{"boss", SenderLimits::encode("", {"Script"})};
    const Sender clerk{"clerk", SenderLimits::encode("", {"Put"})};
};

TEST_F(Owners, ATokenWithOtherRightsUsesNoNumber) {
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

TEST_F(Owners, ATokenThatIsMadeAnewOrWithMoreRightsGoesOn) {
    submit(boss, 1);
    const Sender successor{"successor", boss.limits};
    const Sender wider{"wider", SenderLimits::encode("", {"Put", "Script"})};
    EXPECT_TRUE(is<answer::Duplicate>(submit(successor, 1)));
    EXPECT_TRUE(is<answer::Saved>(submit(successor, 2)));
    EXPECT_TRUE(is<answer::Duplicate>(submit(wider, 2)));
    EXPECT_TRUE(is<answer::Saved>(submit(wider, 3)));
    EXPECT_EQ(rig.state(a).total, 3);
}

TEST_F(Owners, AnInputFromBeforeTheUpgradeGivesItsProducerNone) {
    submit({"boss", std::nullopt}, 1);
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Duplicate>(submit(boss, 1)));
    EXPECT_TRUE(is<answer::Saved>(submit(boss, 2)));
}

TEST_F(Owners, ATokenThatCameFirstMakesNoInputPassForARepeat) {
    ASSERT_TRUE(is<answer::Saved>(skip_far(clerk)));
    EXPECT_EQ(refusal(submit(boss, 1)), producer_is_anothers);
    EXPECT_TRUE(is<answer::Reused>(submit(plain, 1)));
    EXPECT_TRUE(is<answer::Reused>(submit(plain, 7, {{add, 1}}, /*skips=*/true)));
}

TEST_F(Owners, ATokenForTheSameMessageThatCameFirstMakesNoneOfThemPassForARepeat) {
    ASSERT_TRUE(is<answer::Saved>(skip_far(boss)));
    EXPECT_TRUE(is<answer::Reused>(submit(plain, 1)));
    EXPECT_TRUE(is<answer::Reused>(submit(plain, 7, {{add, 1}}, /*skips=*/true)));
}

// After the skip nothing is known of number 7, as if its digest had long been dropped.
TEST_F(Owners, ATokenWithMoreRightsMayRepeatWhatCanNoLongerBeCompared) {
    submit(boss, 1);
    submit(boss, 100, {{add, 1}}, /*skips=*/true);
    EXPECT_TRUE(is<answer::Duplicate>(submit(plain, 1)));
    EXPECT_TRUE(is<answer::Uncompared>(submit(plain, 7)));
}

using KnownBugOwners = Owners;

TEST_F(KnownBugOwners, ATokenWithTheSameLimitsUsesUpNoNumbers) {
    submit(boss, 1);
    skip_far({"twin", boss.limits});
    EXPECT_FALSE(is<answer::Uncompared>(submit(boss, 2)));
}

TEST_F(KnownBugOwners, ALesserTokenThatForesawTheFirstInputUsesUpNoNumbers) {
    submit(boss, 1);
    skip_far(boss);
    submit(plain, 1);
    EXPECT_FALSE(is<answer::Uncompared>(submit(plain, 2)));
}

TEST_F(KnownBugOwners, ATokenThatLostOnlyItsConsumerMayRepeatWhatCanNoLongerBeCompared) {
    const Sender reader{"reader", SenderLimits::encode("out", {"Script"})};
    submit(reader, 1);
    submit(reader, 100, {{add, 1}}, /*skips=*/true);
    EXPECT_FALSE(is<answer::Reused>(submit(boss, 7, {{add, 1}}, /*skips=*/true)));
}

TEST_F(Owners, AReplyGoesOnlyToItsCaller) {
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
