// Links that fail one after another. The sound end of the first may be taken down, and must not stay out for that.
#include "base/box_ids.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

constexpr Load light{.cells = 20, .gap = 40ms};

void cut(Cluster& cluster, BoxId one, BoxId other) {
    cluster.world().trace("b{} and b{} lose their link", one, other);
    cluster.network().cut(one, other);
    cluster.network().cut(other, one);
}

TEST_P(EitherWay, ABoxThatIsOutForALinkTakesThePlaceOfItsOtherEnd) {
    const ExpectRarePath rare_path("map: a box gives way to one that it has kept out");
    Story story(boxes(5), light);
    Cluster& cluster = story.cluster;
    story.workload.start();
    cut(cluster, 0, 4);
    cluster.run_for(4s);
    const BoxId sick = cluster.map().boxes[0].serves() ? 0 : 4;
    cluster.power_off(3);
    cluster.run_for(2s);
    cluster.set_disk_stuck(sick, true);
    cluster.run_for(8s);
    EXPECT_FALSE(cluster.map().boxes[sick].serves());
}

TEST_P(EitherWay, TwoBoxesThatLoseTheirLinksInAnyOrderStopNothing) {
    for (std::uint64_t seed = 0; seed < 6; ++seed) {
        SCOPED_TRACE(seed);
        Story story(boxes(5, seed), light);
        Random& random = story.cluster.world().random();
        const auto one = static_cast<BoxId>(random.below(5));
        const auto two = static_cast<BoxId>((one + 1 + random.below(4)) % 5);
        std::vector<std::pair<BoxId, BoxId>> links;
        for (const BoxId other : box_ids(5)) {
            if (other != one) links.emplace_back(one, other);
            if (other != one && other != two) links.emplace_back(two, other);
        }
        story.workload.start();
        while (!links.empty()) {
            std::swap(links[random.below(links.size())], links.back());
            cut(story.cluster, links.back().first, links.back().second);
            links.pop_back();
            story.cluster.run_for(6s);
        }
    }
}

}  // namespace
}  // namespace tandem::sim
