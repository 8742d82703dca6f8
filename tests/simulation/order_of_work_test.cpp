// Boxes whose cores cannot run all their copies through a storm.
#include "base/box_ids.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

class ShortOfCores : public testing::Test {
protected:
    static constexpr BoxId box_count = 5;
    static constexpr Duration cost = 1ms;  // Of one input, on each of three copies.

    static Options options() {
        Options options = with_spares(2, with_boxes(box_count));
        options.shards = 20;
        options.lanes = 1;
        options.nodes_per_lane = 3;
        options.node_costs = {.cores = 1, .per_kilobyte = cost};
        options.entries_per_snapshot = 100'000;
        return options;
    }

    ShortOfCores() {
        story.promise_no_pause();
        for (int client = 0; client < 20; ++client) clients.push_back(&story.client_at(client % (box_count - 1)));
        storm(100ms);
        cluster.run_for(1s);
    }

    // Of inputs that keep every box's primaries busy for that long.
    void storm(Duration work) {
        unsent = box_count * work / cost;
        for (Client* client : clients) {
            for (int process = 0; process < 60; ++process) send(*client, process);
        }
    }
    void send(Client& client, int process) {
        if (unsent == 0) return;
        --unsent;
        Start start{.ballast = std::string(950, ' ')};
        for (char& letter : start.ballast) letter = static_cast<char>(cluster.world().random().below(128));
        client.send(fmt::format("cell/{}-{}", client.name(), process), encode_message(start),
                    [this, &client, process](const answer::Any& /*saved*/) { send(client, process); });
    }
    Duration time_until_all_are_answered() {
        const Instant began = cluster.world().now();
        EXPECT_TRUE(cluster.run_until([&] { return std::ranges::none_of(clients, &Client::unanswered); }));
        return cluster.world().now() - began;
    }

    Story story{options(), {.cells = 1, .steps = 0}};
    Cluster& cluster = story.cluster;
    std::vector<Client*> clients;
    std::int64_t unsent = 0;
};

// Three copies need 1.5 s for it.
TEST_F(ShortOfCores, AnswerAStormBeforeTheirBackupsHaveRunIt) {
    const ExpectRarePath rare_path("a backup gives way to its box's primaries");
    storm(500ms);
    EXPECT_LT(time_until_all_are_answered(), 1400ms);
}

TEST_F(ShortOfCores, OweSoLittleAfterALongOverloadThatATakeOverKeepsItsFiveSeconds) {
    storm(1h);
    cluster.run_for(8s);
    cluster.power_off(box_count - 1);
    Client& operators = story.client_at(0);
    for (int process = 0; process < 30; ++process)
        operators.send(fmt::format("cell/command{}", process), encode_message(Start{}));
    EXPECT_TRUE(cluster.run_until([&] { return operators.unanswered() == 0; }, 5s));
    unsent = 0;
    time_until_all_are_answered();
    EXPECT_THAT(story.boxes_ever_down(), testing::ElementsAre(box_count - 1));
}

}  // namespace
}  // namespace tandem::sim
