// A storm of cheap inputs on boxes that have cores to spare, but whose commits are slow and whose lanes stall.
#include "base/box_ids.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

class LateStorm : public testing::Test {
protected:
    static constexpr BoxId box_count = 5;

    static Options options() {
        Options options = with_spares(2, with_boxes(box_count));
        options.shards = 1;
        options.lanes = 1;
        options.node_costs = {.cores = 4, .per_kilobyte = 40us};
        options.entries_per_snapshot = 100'000;
        return options;
    }

    LateStorm() {
        story.promise_no_pause();
        for (const BoxId box : box_ids(box_count)) {
            clients.push_back(&story.client_at(box));
            clients.back()->allow_under_way(1'000'000);
        }
    }

    void delay_links(Duration most) {
        for (Duration delay = 2ms; delay <= most; delay += 2ms) {
            for (const BoxId box : box_ids(box_count)) cluster.network().set_weather(box, {.delay = delay});
            send_for(30ms, 1);
        }
    }
    void keep_stalling(Duration length, Duration gap) {
        if (!stalls) return;
        for (const BoxId box : box_ids(box_count)) cluster.pause(box, length);
        world.after(length + gap, [=, this] { keep_stalling(length, gap); });
    }
    void send_for(Duration length, int in_a_millisecond) {
        for (Duration passed{}; passed < length; passed += 1ms) {
            for (int input = 0; input < in_a_millisecond; ++input) {
                ++sent;
                clients[sent % clients.size()]->send(fmt::format("cell/meter{}", sent % 20'000),
                                                     encode_message(Start{}),
                                                     [this, due = world.now()](const answer::Any& /*saved*/) {
                                                         longest_wait = std::max(longest_wait, world.now() - due);
                                                     });
            }
            cluster.run_for(1ms);
        }
    }
    Duration longest_wait_while_sending(Duration length, int in_a_millisecond) {
        longest_wait = {};
        send_for(length, in_a_millisecond);
        EXPECT_TRUE(cluster.run_until([&] { return std::ranges::none_of(clients, &Client::unanswered); }));
        return longest_wait;
    }

    Story story{options(), {.cells = 1, .steps = 0}};
    Cluster& cluster = story.cluster;
    World& world = cluster.world();
    std::vector<Client*> clients;
    std::size_t sent = 0;
    Duration longest_wait{};
    bool stalls = true;
};

TEST_F(LateStorm, WaitsNoLongerThanAFewInputsDoIfCommitsAreMerelySlow) {
    delay_links(50ms);
    const Duration usual = longest_wait_while_sending(1s, 2);
    EXPECT_LT(longest_wait_while_sending(1500ms, 40), 3 * usual / 2);
}

// After each stall the primary doubts that it still leads, and no commit is quick enough to end that.
TEST_F(LateStorm, KeepsItsNodeAtWorkThroughStalls) {
    delay_links(50ms);
    keep_stalling(50ms, 100ms);
    longest_wait_while_sending(1s, 2);
    EXPECT_LT(longest_wait_while_sending(1500ms, 40), 1300ms);
    stalls = false;
}

}  // namespace
}  // namespace tandem::sim
