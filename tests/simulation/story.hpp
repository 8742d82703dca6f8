// A healthy cluster with the default timeouts and a workload, for tests that tell one story.
#pragma once

#include <gmock/gmock.h>

#include "simulation/trial.hpp"
#include "simulation/workload.hpp"

namespace tandem::sim {

using namespace std::chrono_literals;

struct Story {
    explicit Story(Options options = options_for(Shape::small, 1), Load load = {})
        : cluster(std::move(options)), workload(cluster, load) {
        EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    }

    void settle() {
        ASSERT_TRUE(cluster.run_until([&] { return cluster.healthy(); }));
    }
    // Ends the workload, expects every promise to have held, and returns the longest wait.
    Duration finish() {
        const Duration longest_wait = workload.finish();
        EXPECT_THAT(cluster.problems(), testing::IsEmpty());
        return longest_wait;
    }
    // For a story in which more fails than the short pause is promised for.
    void promise_no_pause() { workload.history().excuse({}, never); }

    // Of the shard of `cell`. The primary is 0.
    [[nodiscard]] BoxId member(std::size_t place) const {
        Members members = cluster.plan_of(cell).members();
        std::ranges::stable_partition(members, [&](Member each) { return each.box == cluster.primary_of(cell); });
        return members.at(place).box;
    }
    [[nodiscard]] BoxId outsider() const {
        BoxId box = 0;
        while (cluster.plan_of(cell).find(box) != nullptr) ++box;
        return box;
    }
    // A client that never leaves its box.
    Client& client_at(BoxId box) {
        Client& client = cluster.add_client(fmt::format("stayer{}", ++stayers), box);
        client.stay();
        return client;
    }
    [[nodiscard]] std::vector<BoxId> boxes_ever_down() const {
        std::vector<BoxId> boxes;
        for (BoxId box = 0; box < cluster.box_count(); ++box) {
            if (cluster.map().boxes[box].strikes > 0) boxes.push_back(box);
        }
        return boxes;
    }

    const std::string cell = cell_name(0);
    Cluster cluster;
    Workload workload;
    int stayers = 0;
};

inline Options with_boxes(BoxId boxes, std::uint64_t seed = 1) {
    Options options = options_for(Shape::small, seed);
    options.boxes = boxes;
    options.shards = 4 * boxes;
    return options;
}

}  // namespace tandem::sim
