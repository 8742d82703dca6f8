// The full-size shapes, each through the silent death of its coordinator.
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

// Returns the bytes of control traffic that a box outside the council sends in a quiet second.
std::uint64_t ride_out_a_death(Shape shape) {
    Story story(options_for(shape, 1), {.cells = 200, .clients = 10, .gap = 5ms});
    story.cluster.run_for(200ms);
    Network& network = story.cluster.network();
    const std::array before{network.control_bytes(20), network.packets(20), network.packets(0)};
    story.cluster.run_for(1s);
    const std::uint64_t bytes = network.control_bytes(20) - before[0];
    const std::uint64_t packets = network.packets(20) - before[1];
    EXPECT_LT(network.packets(0) - before[2], packets * 5 / 4) << "the coordinator has too many packets";

    story.workload.start();
    story.cluster.power_off(0);
    story.cluster.run_for(400ms);
    story.settle();
    EXPECT_LT(story.finish(), 500ms);
    EXPECT_THAT(story.boxes_ever_down(), testing::ElementsAre(0));
    return bytes;
}

TEST(Shapes, AThousandNodes) {
    EXPECT_LT(ride_out_a_death(Shape::thousand_nodes), 10'000);
}

TEST(Shapes, FourHundredBoxes) {
    EXPECT_LT(ride_out_a_death(Shape::four_hundred), 10'000);
}

}  // namespace
}  // namespace tandem::sim
