// A healthy cluster with the default timeouts and a workload, for tests that tell one story.
// --gtest_random_seed=N tells every story on other seeds, and TANDEM_TRACE=1 prints its faults and maps.
#pragma once

#include <gmock/gmock.h>

#include "simulation/expect_rare_path.hpp"
#include "simulation/trial.hpp"
#include "simulation/workload.hpp"

namespace tandem::sim {

using namespace std::chrono_literals;

struct Story {
    explicit Story(Options options = options_for(Shape::small, 1), Load load = {});
    Story(const Story&) = delete;
    Story& operator=(const Story&) = delete;
    // Unless the test has finished the story, this ends its faults and does so.
    ~Story();

    void settle();
    // Ends the workload, expects every promise to have held, and returns the longest wait.
    Duration finish();
    // Likewise, for a test that judges that wait by itself.
    Duration finish_however_long_clients_wait();
    // What it costs to copy that box's share of the state once. It empties the box to find out, so call it last.
    std::uint64_t bytes_of_share(BoxId box);
    // For a story that destroys more disks than any promise covers, and that cannot be finished.
    void expect_loss() { loses_data = true; }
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

    // Those whose state was copied away because they were down.
    [[nodiscard]] const std::set<BoxId>& boxes_replaced() { return cluster.map_store().replaced(); }

    const std::string cell = cell_name(0);
    Cluster cluster;
    Workload workload;
    int stayers = 0;
    bool is_finished = false;
    bool loses_data = false;
};

inline Options with_boxes(BoxId boxes, std::uint64_t seed = 1) {
    Options options = options_for(Shape::small, seed);
    options.boxes = boxes;
    options.shards = 4 * boxes;
    return options;
}

inline Options with_spares(int spares, Options options) {
    options.spares = static_cast<std::uint8_t>(spares);
    return options;
}

// For a story that is told with each number of spares.
struct EitherWay : testing::TestWithParam<int> {
    static Options boxes(BoxId count, std::uint64_t seed = 1) {
        return with_spares(GetParam(), with_boxes(count, seed));
    }
    // The fewest boxes, from five on, of which one is no member of a given shard.
    static BoxId with_an_outsider() { return GetParam() == 2 ? 6 : 5; }
    static bool has_spare() { return GetParam() > 0; }
};

// A wait that shows that nothing was noticed: a few syncs and hops.
constexpr Duration no_pause = 30ms;
constexpr Load busy{.cells = 40, .gap = 5ms};

}  // namespace tandem::sim
