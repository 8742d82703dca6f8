// Once a change of tokens is confirmed, no box serves without it.
#include "base/box_ids.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

struct ConfirmedRevocation : testing::TestWithParam<BoxId> {
    ConfirmedRevocation() {
        story.promise_no_pause();
        EXPECT_EQ(cluster.change(change::AddToken{{.name = "leaked", .hash = "0123"}}), std::nullopt);
    }

    // The shell serves until the time that the agent last gave it, however long the agent then hears nothing.
    void expect_no_box_to_take_it() {
        for (const BoxId box : box_ids(cluster.box_count())) {
            const Host* const host = cluster.host(box);
            if (host == nullptr || cluster.host(box)->agent().newest()->tokens.empty()) continue;
            EXPECT_FALSE(host->is_current()) << "box " << box;
        }
    }
    Duration revoke() {
        const Instant began = cluster.world().now();
        EXPECT_EQ(cluster.change(change::RevokeToken{"leaked"}), std::nullopt);
        expect_no_box_to_take_it();
        return cluster.world().now() - began;
    }

    Story story{with_boxes(GetParam())};
    Cluster& cluster = story.cluster;
    BoxId last = GetParam() - 1;
};

TEST_P(ConfirmedRevocation, IsQuickWhileEveryBoxAnswers) {
    EXPECT_LT(revoke(), 500ms);
}

TEST_P(ConfirmedRevocation, OutlastsABoxThatHasJustBeenCutOff) {
    cluster.partition({last});
    revoke();
    cluster.network().heal_all();
    for (int look = 0; look < 200; ++look) {
        cluster.run_for(2ms);
        expect_no_box_to_take_it();
    }
}

TEST_P(ConfirmedRevocation, OutlastsABoxThatHearsOthersButNotTheOneAsked) {
    cluster.network().cut(0, last);
    cluster.network().cut(last, 0);
    revoke();
}

TEST_P(ConfirmedRevocation, DoesNotWaitForABoxThatHasLongBeenDown) {
    cluster.power_off(last);
    cluster.run_for(5s);
    EXPECT_LT(revoke(), 500ms);
}

INSTANTIATE_TEST_SUITE_P(Boxes, ConfirmedRevocation, testing::Values(5, 40));

}  // namespace
}  // namespace tandem::sim
