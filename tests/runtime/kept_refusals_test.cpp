// A shard keeps its refusal of a client library's input under that input's key.
#include <random>

#include "protocol/notice.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class KeptRefusals : public Story {
protected:
    // With a problem, the input is invalid for now.
    answer::Any send(std::uint64_t key, std::int64_t amount, std::string_view problem = {}, bool keeps = true) {
        const KeyId id{wire::Fixed64{key}, wire::Fixed64{1}};
        const InputNotes notes{
            .digest = static_cast<InputDigest>(amount), .key = id, .outdated = problem, .keeps_refusal = keeps};
        return rig.ask(request::Input{a, id.low, 0, encode_message(Script{{{add, amount}}})}, notes);
    }
    static bool is_kept(const answer::Any& answer) {
        return notice_in(reply_in(answer), Notice::Kind::kept_refusal).has_value();
    }
};

TEST_F(KeptRefusals, EveryRepeatGetsTheFirstOutcomeWheneverItComes) {
    std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
    std::vector<bool> was_refused{false};
    std::int64_t total = 0;
    for (std::int64_t amount = 1; amount <= 200; ++amount) {
        was_refused.push_back(random() % 3 == 0);
        ASSERT_EQ(is_kept(send(static_cast<std::uint64_t>(amount), amount, was_refused.back() ? "not yet" : "")),
                  was_refused.back());
        total += was_refused.back() ? 0 : amount;
        if (random() % 50 == 0) restart_from_snapshots();
        const std::uint64_t stray = 1 + random() % static_cast<std::uint64_t>(amount);
        ASSERT_EQ(is_kept(send(stray, static_cast<std::int64_t>(stray))), was_refused[stray]);
    }
    EXPECT_EQ(rig.state(a).total, total);
}

TEST_F(KeptRefusals, TheKeyStaysFreeForAMendedInputAndForPlainHttp) {
    EXPECT_TRUE(is_kept(send(1, 100, "wrong")));
    EXPECT_TRUE(is_kept(send(1, 200, "wrong again")));
    EXPECT_TRUE(is_kept(send(1, 100)));
    EXPECT_FALSE(is_kept(send(1, 1)));
    EXPECT_TRUE(is<answer::Reused>(send(1, 200)));

    EXPECT_TRUE(is_kept(send(2, 20, "not yet")));
    EXPECT_TRUE(is<answer::Saved>(send(2, 20, "", /*keeps=*/false)));
    EXPECT_FALSE(is_kept(send(2, 20)));
    EXPECT_EQ(rig.state(a).total, 21);
}

TEST_F(KeptRefusals, AProbeFindsOneAndLeavesNone) {
    constexpr std::string_view probe = input_note::Outdated::body_is_needed;
    EXPECT_EQ(refusal(send(1, 5, probe)), probe);
    EXPECT_FALSE(is_kept(send(1, 5)));
    EXPECT_TRUE(is_kept(send(2, 6, "wrong")));
    EXPECT_TRUE(is_kept(send(2, 6, probe)));
}

}  // namespace
}  // namespace tandem::rig
