// A primary's term goes on committing while it claims the next, and that lifts no promise to a rival.
#include <gmock/gmock.h>

#include "base/protocol_12.hpp"
#include "replication/stepped_shard.hpp"

namespace tandem::stepped {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Renewal : public testing::Test {
protected:
    // The primary claims a term for the three members that are left, and gets no promise.
    void lose_a_member() {
        shard.line_up({0, 1, 2});
        run_without_promises();
    }
    void run_without_promises() {
        for (int turn = 0; turn < 8; ++turn) {
            shard.run(5);
            std::ranges::move(withhold<peer::Promise>(primary), std::back_inserter(promises));
        }
    }

    void tell_member(BoxId from, const auto& frame) {
        Buffer packet;
        wire::put_frame<peer::Any>(packet, frame);
        member.inbox.emplace_back(from, packet.view());
        member.outboxes.clear();
        member.turn(shard.now());
    }
    template <class Kind>
    bool has_member_sent(BoxId to) {
        bool found = false;
        wire::for_each_frame<peer::Any>(member.outboxes[to].view(), [&]<class Frame>(const Frame& /*frame*/) {
            found = found || std::is_same_v<Frame, Kind>;
        });
        return found;
    }
    void promise_a_renewal(Round round) {
        tell_member(0, peer::Renewal{0, later(round, 0), far_on(), first});
        ASSERT_TRUE(has_member_sent<peer::Promise>(0));
    }
    void promise_a_rival(Round round) {
        tell_member(0, peer::Resign{0, later(round, 0), 2});
        tell_member(2, peer::Claim{0, later(round, 2), far_on(), true});
        ASSERT_TRUE(has_member_sent<peer::Promise>(2));
        tell_member(2, peer::Resign{0, later(round, 2)});  // Or it would listen to no other.
    }
    bool does_member_follow_the_first_term() {
        tell_member(0, peer::Probe{.term = first});
        EXPECT_NE(has_member_sent<peer::Status>(0), has_member_sent<peer::Refusal>(0));
        return has_member_sent<peer::Status>(0);
    }
    [[nodiscard]] Term later(Round by, BoxId box) const { return term_of(epoch_of(first), round_of(first) + by, box); }
    [[nodiscard]] Position far_on() const { return {first, LogIndex{100}}; }

    Shard shard;
    Box& primary = shard.boxes[0];
    Box& member = shard.boxes[1];
    const std::vector<std::string>& heard = shard.boxes[outsider].heard;
    const Term first = primary.lane->term_led(0).value();
    std::vector<std::pair<BoxId, std::string>> promises;
};

TEST_F(Renewal, CommitsGoOnWhileThePromisesAreOnTheirWay) {
    lose_a_member();
    shard.submit(outsider, "a");
    run_without_promises();
    EXPECT_FALSE(promises.empty());
    EXPECT_EQ(primary.lane->term_led(0), first);
    EXPECT_THAT(heard, ElementsAre("record a", "saved a"));
    EXPECT_THAT(answers_to(shard, "b"), ElementsAre("record ab", "saved ab"));
    EXPECT_GT(primary.lane->term_led(0), first);
}

TEST_F(Renewal, WaitsForTheUpgrade) {
    shard.speak(since::renewals - 1);
    lose_a_member();
    shard.submit(outsider, "a");
    run_without_promises();
    EXPECT_THAT(heard, IsEmpty());
    shard.run();
    EXPECT_THAT(heard, ElementsAre("record a", "saved a"));
}

TEST_F(Renewal, AnswersToTheTermBeforeCommitItsEntriesButDoNotSettleTheNewOne) {
    lose_a_member();
    shard.submit(outsider, "a");
    std::vector<std::pair<BoxId, std::string>> acks;
    for (int turn = 0; turn < 8; ++turn) {
        shard.run(5);
        withhold<peer::Promise>(primary);
        withhold<peer::Status>(primary);
        std::ranges::move(withhold<peer::Ack>(primary), std::back_inserter(acks));
    }
    shard.cuts = {{0, 1}, {0, 2}, {0, 3}};
    std::ranges::move(promises, std::back_inserter(primary.inbox));
    shard.run(5);
    ASSERT_GT(primary.lane->term_led(0), first);
    const auto deliver_acks_of = [&](BoxId box) {
        std::ranges::copy_if(acks, std::back_inserter(primary.inbox), [&](auto& ack) { return ack.first == box; });
        shard.run(5);
    };
    deliver_acks_of(1);
    EXPECT_THAT(heard, IsEmpty());
    deliver_acks_of(2);
    EXPECT_THAT(heard, ElementsAre("record a", "saved a"));
    shard.grant_petitions();
    EXPECT_EQ(shard.plan().line_ups.size(), 2);
}

TEST_F(Renewal, LiftsNoEarlierPromiseToARival) {
    promise_a_rival(1);
    promise_a_renewal(2);
    EXPECT_FALSE(does_member_follow_the_first_term());
}

TEST_F(Renewal, EndsWithALaterPromiseToARival) {
    promise_a_renewal(1);
    promise_a_renewal(2);
    EXPECT_TRUE(does_member_follow_the_first_term());
    promise_a_rival(3);
    EXPECT_FALSE(does_member_follow_the_first_term());
    promise_a_renewal(4);
    EXPECT_FALSE(does_member_follow_the_first_term());
}

// It may come from another run of that box, which lacks what the first still logs.
TEST_F(Renewal, IsNotWhatAPlainClaimFromThePrimarysBoxGets) {
    promise_a_renewal(1);
    tell_member(0, peer::Claim{0, later(2, 0), far_on(), true});
    EXPECT_FALSE(does_member_follow_the_first_term());
}

}  // namespace
}  // namespace tandem::stepped
