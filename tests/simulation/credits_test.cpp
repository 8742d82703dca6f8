// A cluster that is offered more than it can do.
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

// Keeps a backlog of inputs for every shard, through several clients, since each has at most 64 under way.
class Flood {
public:
    Flood(Story& story, BoxId box) {
        for (int process = 0; process < 8 * 60; ++process) {
            if (process % 60 == 0) clients_.push_back(&story.client_at(box));
            send(*clients_.back(), fmt::format("cell/flood{}", process));
        }
    }
    void end() { goes_on_ = false; }
    [[nodiscard]] bool is_over() const {
        return std::ranges::all_of(clients_, [](const Client* client) { return client->unanswered() == 0; });
    }

private:
    void send(Client& client, const std::string& process) {
        client.send(process, encode_message(Start{}), [this, &client, process](const answer::Any& /*answer*/) {
            if (goes_on_) send(client, process);
        });
    }

    std::vector<Client*> clients_;
    bool goes_on_ = true;
};

struct Credits : testing::Test {
    static Options few_shards() {
        Options options = with_boxes(5);
        options.shards = 5;
        options.lanes = 1;
        options.nodes_per_lane = 1;
        options.lane_tuning.first_inputs = 32;
        options.lane_tuning.least_inputs = 12;
        return options;
    }
    [[nodiscard]] std::ptrdiff_t led_by(BoxId box) const {
        return std::ranges::count(cluster.map().shards, box, &ShardPlan::primary);
    }
    static std::uint64_t count_of(const char* path) { return rare_paths_taken()[path]; }

    Story story{few_shards(), {.cells = 1, .steps = 0}};
    Cluster& cluster = story.cluster;
};

TEST_F(Credits, WhileEveryBoxIsShortNothingIsRefusedSentTwiceOrMovedAndACommandPassesTheFlood) {
    for (BoxId box = 0; box < 5; ++box) cluster.host(box)->slow_nodes_down(120ms);
    const ExpectRarePath rare_path("dispatch: an input waits for credit");
    const auto count_waste = [] {
        return std::array{count_of("request refused as busy"), count_of("dispatch: a request timed out"),
                          count_of("a primary hands over")};
    };
    const auto waste_before = count_waste();
    Flood flood(story, 0);
    cluster.run_for(3s);
    Client& operators = story.client_at(0);
    for (int command = 0; command < 10; ++command) {
        operators.send(fmt::format("cell/flood{}", command), encode_message(Start{}));
        EXPECT_TRUE(cluster.run_until([&] { return operators.unanswered() == 0; }, 500ms));
    }
    EXPECT_EQ(count_waste(), waste_before);
    flood.end();
    cluster.end_faults();
    EXPECT_TRUE(cluster.run_until([&] { return flood.is_over(); }));
    EXPECT_THAT(story.boxes_ever_down(), testing::IsEmpty());
}

// Its lag stays far below the second at which any primary yields.
TEST_F(Credits, ABoxThatIsShortHandsItsShardsToOthersUntilItHasRoomAgain) {
    const BoxId slow = story.member(0);
    for (BoxId box = 0; box < 5; ++box) cluster.host(box)->slow_nodes_down(box == slow ? 200ms : 10ms);
    Flood flood(story, slow);
    EXPECT_TRUE(cluster.run_until([&] { return led_by(slow) == 0; }, 3s));
    const std::uint64_t hand_overs = count_of("a primary hands over");
    cluster.run_for(3s);
    EXPECT_EQ(count_of("a primary hands over"), hand_overs);
    flood.end();
    cluster.end_faults();
    EXPECT_TRUE(cluster.run_until([&] { return flood.is_over() && led_by(slow) != 0; }));
}

using HeldInputs = testing::TestWithParam<Protocol>;

// A slow process takes a few inputs for each tick. Those that it turns away come again, and keep the log's tail full.
TEST_P(HeldInputs, LeaveRoomForTheTickThatTheirProcessAwaits) {
    Options options = with_spares(0, with_boxes(3));
    options.shards = 1;
    options.sync_delay = 30ms;
    options.protocol = GetParam();
    options.handler_clock = hasty_clock;
    Tuning& tuning = options.lane_tuning;
    std::tie(tuning.window_bytes, tuning.tail_that_slows, tuning.tail_that_stops) = std::tuple(750, 1500, 3000);
    tuning.first_inputs = tuning.least_inputs = 1;
    Story story(options, {.cells = 1, .steps = 0});
    story.promise_no_pause();
    for (std::size_t input = 0; input < 600; ++input) story.workload.send(story.workload.client(input), story.cell);
    for (std::uint64_t done = 0; done < 600; done = story.workload.history().notes_seen(story.cell)) {
        const auto has_gone_on = [&] { return story.workload.history().notes_seen(story.cell) > done; };
        ASSERT_TRUE(story.cluster.run_until(has_gone_on, 2s)) << "after " << done << " inputs";
    }
}

INSTANTIATE_TEST_SUITE_P(, HeldInputs, testing::Values(oldest_protocol, newest_protocol));

}  // namespace
}  // namespace tandem::sim
