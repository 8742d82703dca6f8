// Boxes that are drained or away, and come back.
#include <gmock/gmock.h>

#include "cluster/agent.hpp"
#include "cluster/frames.hpp"
#include "cluster/map/map_codec.hpp"
#include "cluster/placement/box_planner.hpp"
#include "coordination/placed_map.hpp"

namespace tandem {
namespace {

class DrainingBox : public testing::Test {
protected:
    DrainingBox() { map.boxes[4].state = BoxState::draining; }

    void judge(const Condition& condition) {
        std::vector<Condition> conditions(map.boxes.size());
        conditions[4] = condition;
        Draft draft(map);
        plan_boxes(draft, conditions, {}, {});
        map = Map(draft.map());
    }
    BoxState after_returning_as(std::uint64_t incarnation) {
        judge({.fault = BoxFault::silent});
        const agent_frame::Report report{
            .incarnation = incarnation, .recorded = 1, .equipment = {.protocol = newest_protocol}};
        judge({.well = true, .report = &report});
        return map.boxes[4].state;
    }

    Map map = placed_map(5, 5);
};

TEST_F(DrainingBox, GoesOnDrainingAfterAStall) {
    EXPECT_EQ(after_returning_as(1), BoxState::draining);
}

TEST_F(DrainingBox, ServesAgainAfterARestart) {
    EXPECT_EQ(after_returning_as(2), BoxState::up);
}

TEST(DrainedBox, HoldsUpAnUpgradeWhileItHasTheOldProgram) {
    Map map = placed_map(5, 5);
    for (Box& box : map.boxes) box.equipment.protocol = newest_protocol;
    map.boxes[4].equipment.protocol = map.protocol = newest_protocol - 1;
    map.boxes[4].state = BoxState::drained;
    map.boxes[4].enlisted = false;
    EXPECT_THAT(apply_change(map, change::Upgrade{}), testing::Optional(testing::HasSubstr("b4")));
    map.boxes[4].state = BoxState::removed;
    EXPECT_EQ(apply_change(map, change::Upgrade{}), std::nullopt);
}

struct AddressRecorder : AgentShell {
    void send(BoxId to, ByteView /*frame*/) override { addressed.push_back(to); }
    void try_swap(std::uint64_t /*expected*/, std::uint64_t /*version*/, Blob /*bytes*/) override {}
    void journal(MapPtr /*map*/, Blob /*bytes*/) override {}
    void adopt(MapPtr /*map*/) override {}
    void on_change_done(std::uint64_t /*id*/, std::optional<std::string> /*refusal*/) override {}
    void on_pong(BoxId /*from*/, Instant /*stamp*/) override {}
    void note(std::string_view /*line*/) override {}

    std::vector<BoxId> addressed;
};

TEST(ReturningBox, FetchesTheMapFromABoxThatWasAddedWhileItWasAway) {
    AddressRecorder shell;
    Agent agent({.self = 4, .incarnation = 2, .known_boxes = 5}, shell, {});
    ASSERT_TRUE(agent.on_map(encode_map(placed_map(5, 5)), {}));
    Map later = placed_map(6, 5);
    later.version += 100;
    const auto hear = [&](const auto& frame) {
        Buffer bytes;
        wire::put_frame<agent_frame::Any>(bytes, frame);
        agent.on_frame(5, bytes.view(), {});
    };
    hear(agent_frame::Heartbeat{.map_version = later.version});
    EXPECT_THAT(shell.addressed, testing::Contains(5));
    hear(agent_frame::PushMap{later.version, encode_map(later)});
    EXPECT_EQ(agent.newest()->version, later.version);
}

}  // namespace
}  // namespace tandem
