#include "gateway/http/restart_safety.hpp"

#include <gmock/gmock.h>

#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

namespace json = boost::json;
using gateway::objection_to_restart;
using testing::HasSubstr;

json::object listed_box(const char* state, bool counts, bool has_run) {
    return {{"state", state}, {"counts", counts}, {"protocol", has_run ? 11 : 0}};
}

json::object whole_status(std::size_t up, int can_lose, const std::vector<json::object>& other_boxes = {}) {
    json::array boxes(up, listed_box("up", true, true));
    for (const json::object& box : other_boxes) boxes.emplace_back(box);
    return {
        {"healthy", true}, {"can_lose", can_lose}, {"shards", json::object{{"without_spare", 0}}}, {"boxes", boxes}};
}

TEST(RestartSafety, NeedsEveryBoxThatHoldsOrMayAgainHoldData) {
    EXPECT_EQ(objection_to_restart(whole_status(7, 2, {listed_box("removed", false, true)})), "");
    EXPECT_EQ(objection_to_restart(whole_status(7, 2, {listed_box("down", false, false)})), "");
    for (const json::object& box : {listed_box("down", true, true), listed_box("down", false, true),
                                    listed_box("draining", true, true), listed_box("drained", false, true)})
        EXPECT_THAT(objection_to_restart(whole_status(7, 2, {box})), HasSubstr("another box")) << box;
}

TEST(RestartSafety, NeedsHealthSparesAndSlackButForThreeBoxes) {
    json::object status = whole_status(5, 2);
    status.at("shards").at("without_spare") = 1;
    EXPECT_THAT(objection_to_restart(status), HasSubstr("without a spare"));
    status.at("healthy") = false;
    EXPECT_THAT(objection_to_restart(status), HasSubstr("not healthy"));
    EXPECT_THAT(objection_to_restart(whole_status(4, 0)), HasSubstr("cannot lose"));
    EXPECT_EQ(objection_to_restart(whole_status(3, 0)), "");
}

TEST(SafeRestart, IsDeniedFromTheMomentThatABoxStopsUntilItIsBackWhileTheOthersStayReady) {
    TestCluster cluster({.module = TALLY_MODULE});
    const auto ask = [&](const char* target) {
        return cluster.call(0, {.target = target, .headers = {{"Authorization", "Bearer unknown"}}}).status;
    };
    const auto is_safe = [&] { return ask("/v1/ready?safe=true") == 200; };
    ASSERT_TRUE(eventually(is_safe));
    EXPECT_TRUE(eventually([&] { return ask("/v1/ready?safe=perhaps") == 400; }));
    for (const bool drains : {false, true}) {
        drains ? static_cast<void>(cluster.shut_down(3)) : cluster.kill(3);
        EXPECT_FALSE(is_safe());
        cluster.wait_healthy();
        EXPECT_FALSE(is_safe());
        EXPECT_TRUE(eventually([&] { return ask("/v1/ready") == 200; }));
        cluster.start(3);
        ASSERT_TRUE(eventually(is_safe));
    }
}

}  // namespace
}  // namespace tandem::support
