// User code that fails outside its handlers, as a process is destroyed, loaded or saved, harms no other process.
#include "fixture.hpp"

namespace tandem::containment {
namespace {

class Chores : public Contained {
protected:
    // Enough in one shard that a new process is put to rest after its first event.
    Chores() {
        for (int nth = 0; nth < crowd; ++nth) client.send(lease(nth), Add{1});
        client.flush();
    }

    static std::string lease(int nth) { return fmt::format("lease/{{bank}}{}", nth); }

    void expect_others_unharmed(Bystanders& bystanders) {
        ++rounds_;
        for (int nth = 0; nth < crowd; ++nth) ASSERT_EQ(client.ask<Total>(lease(nth), Add{1}).total, 1 + rounds_);
        expect_no_long_pause(bystanders);
    }

    static constexpr int crowd = 70;
    const std::string culprit = lease(crowd);

private:
    std::int64_t rounds_ = 0;
};

class BadDestructor : public Chores, public testing::WithParamInterface<Flaw> {
protected:
    // With two events it stays awake, so nothing has destroyed it yet.
    void spoil_awake() {
        client.call(culprit, Add{5});
        client.call(culprit, Spoil{GetParam()});
    }
};

TEST_P(BadDestructor, CostsNothingWhenManyArePutToRest) {
    Bystanders bystanders(cluster);
    for (int nth = crowd; nth < crowd + 20; ++nth) client.call(lease(nth), Spoil{GetParam()});
    EXPECT_EQ(client.ask<Total>(culprit, Add{5}).total, 5);
    expect_others_unharmed(bystanders);
    EXPECT_EQ(failovers(), 0);
}

TEST_P(BadDestructor, DoesNotPreventAKill) {
    spoil_awake();
    Bystanders bystanders(cluster);
    EXPECT_THAT(cluster.tandem({"kill", culprit}), prints());
    EXPECT_EQ(client.ask<Total>(culprit, Add{1}).total, 1);
    expect_others_unharmed(bystanders);
    EXPECT_EQ(failovers(), 0);
}

TEST_P(BadDestructor, DoesNotPreventADeploy) {
    spoil_awake();
    Bystanders bystanders(cluster);
    EXPECT_THAT(cluster.tandem({"deploy", MENDED_MODULE}), prints());
    EXPECT_EQ(client.ask<Total>(culprit, Add{1}).total, 6);
    expect_others_unharmed(bystanders);
    EXPECT_EQ(failovers(), 0);
}

INSTANTIATE_TEST_SUITE_P(ItCrashesOrLoops, BadDestructor,
                         testing::Values(Flaw::destructor_crashes, Flaw::destructor_loops));

class BadLoading : public Chores, public testing::WithParamInterface<Flaw> {};

TEST_P(BadLoading, ParksItsProcessOnWakingUntilTheCodeIsMended) {
    Bystanders bystanders(cluster);
    client.call(culprit, Spoil{GetParam()});
    client.call(culprit, Add{5});
    EXPECT_THAT(await_parking(culprit), testing::ContainsRegex("no order|SIGILL|SIGTRAP|CPU time"));
    expect_others_unharmed(bystanders);
    EXPECT_THAT(cluster.tandem({"deploy", MENDED_MODULE}), prints());
    EXPECT_THAT(cluster.tandem({"resume", culprit}), prints("Resumed"));
    EXPECT_EQ(client.ask<Total>(culprit, Add{1}).total, 6);
    expect_others_unharmed(bystanders);
    EXPECT_EQ(failovers(), 0);
}

TEST_P(BadLoading, DoesNotKeepAJoinerFromLoadingTheShard) {
    client.call(culprit, Add{5});
    client.call(culprit, Spoil{GetParam()});
    Bystanders bystanders(cluster);
    cluster.kill(cluster.boxes_of(culprit).back());
    expect_others_unharmed(bystanders);
    cluster.wait_healthy();
    client.call(culprit, Add{1});
    expect_others_unharmed(bystanders);
    cluster.wait_healthy();
}

INSTANTIATE_TEST_SUITE_P(ItThrowsOrCrashesOrLoops, BadLoading,
                         testing::Values(Flaw::loading_throws, Flaw::loading_crashes, Flaw::loading_loops));

TEST_F(Chores, AStateThatCannotBeSavedParksOnTheEventThatMadeIt) {
    Bystanders bystanders(cluster);
    client.call(culprit, Spoil{Flaw::saving_crashes});
    EXPECT_THAT(await_parking(culprit), HasSubstr("on Spoil: crashed"));
    EXPECT_THAT(cluster.tandem({"resume", culprit, "--skip"}), prints("Resumed"));
    EXPECT_EQ(client.ask<Total>(culprit, Add{5}).total, 5);
    expect_others_unharmed(bystanders);
    EXPECT_EQ(failovers(), 0);
}

TEST_F(Chores, SoDoesOneThatIsFoundOnlyByASnapshot) {
    client.call(culprit, Add{5});
    Bystanders bystanders(cluster);
    client.send(culprit, Spoil{Flaw::saving_crashes});
    client.call(lease(0), Add{0});
    client.flush();
    cluster.kill(cluster.boxes_of(culprit).back());
    expect_others_unharmed(bystanders);
    EXPECT_THAT(await_parking(culprit), HasSubstr("on Spoil: crashed"));
    EXPECT_EQ(total_of(culprit), 5);
    expect_others_unharmed(bystanders);
}

}  // namespace
}  // namespace tandem::containment
