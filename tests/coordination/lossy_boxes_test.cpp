#include "cluster/liveness/lossy_boxes.hpp"

#include <gmock/gmock.h>

#include "base/box_ids.hpp"
#include "cluster/liveness/detector.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Among seven boxes, whose other links have `usual` loss.
std::vector<BoxId> found_lossy(const std::vector<BoxId>& sick, Duration usual) {
    std::vector<Trouble> links;
    for (const BoxId from : box_ids(7)) {
        for (const BoxId to : box_ids(7)) {
            if (from != to) links.push_back({from, to, std::ranges::count(sick, to) > 0 ? 200ms : usual});
        }
    }
    LossyBoxes lossy({});
    lossy.observe(links, Instant{1h});
    std::vector<BoxId> found;
    std::ranges::copy_if(box_ids(7), std::back_inserter(found), [&](BoxId box) { return lossy.contains(box); });
    return found;
}

TEST(LossyBoxes, AreOneOrTwoAndNeverTheirPartners) {
    EXPECT_THAT(found_lossy({4}, 0ms), ElementsAre(4));
    EXPECT_THAT(found_lossy({1, 4}, 40ms), ElementsAre(1, 4));
}

TEST(LossyBoxes, AreNoneWhereTheLossIsCommon) {
    EXPECT_THAT(found_lossy({1, 2, 4}, 0ms), IsEmpty());
    EXPECT_THAT(found_lossy({4}, 100ms), IsEmpty());
}

class LinkLoss : public testing::Test {
protected:
    void beat(std::int64_t more_lost, bool is_echoed = true) {
        now += 40ms;
        if (is_echoed) echo = now;
        detector.weigh_lateness({1});
        detector.on_heartbeat(1, {.sent = now, .echo = {{.sent = echo}}}, lost += more_lost, now);
    }

    Detector detector{{}};
    Instant now{1h};
    Instant echo;
    std::int64_t lost = 0;
};

TEST_F(LinkLoss, GrowsWhileOneHeartbeatInFiveIsLostAndThenFades) {
    for (int beats = 0; beats < 25; ++beats) beat(beats % 5 == 4 ? 1 : 0);
    EXPECT_GT(detector.loss(1), 120ms);
    for (int beats = 0; beats < 50; ++beats) beat(0);
    EXPECT_LT(detector.loss(1), 40ms);
}

TEST_F(LinkLoss, CountsAnOutageOnce) {
    beat(0);
    for (int beats = 0; beats < 25; ++beats) beat(1, false);
    beat(1);
    EXPECT_EQ(detector.loss(1), 40ms);
}

TEST_F(LinkLoss, LeavesOutWhatWasSentAgainNeedlessly) {
    for (int beats = 0; beats < 50; ++beats) beat(beats % 2 == 0 ? 1 : -1);
    EXPECT_EQ(detector.loss(1), 0ms);
}

}  // namespace
}  // namespace tandem
