// Trouble ends when its trigger does. Each seed draws an overload or a stall for a cluster whose links and nodes are
// half full. Soon after it the waits are as before, and no sound box has been taken down.
#include <ranges>

#include "base/box_ids.hpp"
#include "simulation/story.hpp"
#include "support/known_bug.hpp"

namespace tandem::sim {
namespace {

constexpr BoxId box_count = 5;
constexpr std::size_t card_bytes_per_second = 10'000'000;
constexpr std::size_t input_bytes = 10'000;
// An input crosses about five links, so this is what the cards carry in a second.
constexpr std::size_t capacity = card_bytes_per_second / input_bytes;

Options half_full(std::uint64_t seed) {
    Options options = with_spares(2, with_boxes(box_count, seed));
    options.shards = 20;
    options.lanes = 1;
    options.link_bytes_per_second = card_bytes_per_second;
    options.node_costs = {.cores = 1, .per_kilobyte = 140us};
    options.entries_per_snapshot = 100'000;
    return options;
}

// Keeps its backlog in order, as the client libraries do.
struct Sender {
    Client& client;
    std::deque<std::pair<Instant, std::size_t>> backlog;  // When each input fell due, and its size.
};

struct HalfFullCluster {
    explicit HalfFullCluster(int seed) : story(half_full(static_cast<std::uint64_t>(seed)), {.cells = 1, .steps = 0}) {
        story.promise_no_pause();
        for (char& letter : noise) letter = static_cast<char>(random.below(128));
        for (const BoxId box : box_ids(box_count)) cluster.network().share_uplink(box);
        for (const BoxId box : box_ids(box_count - 1)) senders.push_back({story.client_at(box)});
        keep_sending();
    }
    HalfFullCluster(const HalfFullCluster&) = delete;
    HalfFullCluster& operator=(const HalfFullCluster&) = delete;
    ~HalfFullCluster() {
        is_sending = false;
        cluster.run_for(100ms);
        story.finish();
    }

    void send(Sender& sender, std::size_t bytes) {
        sender.backlog.emplace_back(world.now(), bytes);
        send_backlog(sender);
    }
    void send_backlog(Sender& sender) {
        for (; !sender.backlog.empty() && sender.client.unanswered() < 60; sender.backlog.pop_front()) {
            const auto [due, bytes] = sender.backlog.front();
            const Start start{.ballast = noise.substr(random.below(noise.size() - bytes), bytes)};
            const std::string process = fmt::format("cell/{}-{}", sender.client.name(), random.below(100));
            sender.client.send(process, encode_message(start), [this, &sender, due = due](const answer::Any& /*any*/) {
                longest_wait = std::max(longest_wait, world.now() - due);
                if (is_sending) send_backlog(sender);
            });
        }
    }
    void keep_sending() {
        if (!is_sending) return;
        for (Sender& sender : senders | std::views::take(box_count - 1)) send(sender, input_bytes);
        world.after(Duration(1s) * 2 * (box_count - 1) / capacity, [this] { keep_sending(); });
    }
    Duration longest_wait_during(Duration length) {
        longest_wait = {};
        cluster.run_for(length);
        return longest_wait;
    }
    bool is_next_second_like(Duration usual) {
        return longest_wait_during(1s) < 2 * usual + 50ms &&
               std::ranges::all_of(senders, [](const Sender& each) { return each.client.unanswered() < 32; });
    }

    // Of as much as the cards carry in that time.
    void burst(Duration length) {
        constexpr std::size_t large = 4 * input_bytes;
        const std::size_t count = card_bytes_per_second * length / 1s / large;
        for (std::size_t sent = 0; sent < count;) {
            Sender& sender = senders.emplace_back(Sender{story.client_at(sent / 50 % (box_count - 1))});
            for (const std::size_t end = std::min(count, sent + 50); sent < end; ++sent) send(sender, large);
        }
        cluster.run_for(length);
    }
    void stall_disks(Duration length) {
        for (const BoxId box : box_ids(box_count)) cluster.set_disk_stuck(box, true);
        cluster.run_for(length);
        for (const BoxId box : box_ids(box_count)) cluster.set_disk_stuck(box, false);
    }
    void take_cores(Duration length) {
        for (const BoxId box : box_ids(box_count)) cluster.machine(box).stolen_percent = 80;
        cluster.run_for(length);
        for (const BoxId box : box_ids(box_count)) cluster.machine(box).stolen_percent = 0;
    }
    void restart_a_box(Duration length) {
        victim = box_count - 1;
        cluster.power_off(*victim);
        cluster.run_for(length);
        cluster.start(*victim);
    }

    Story story;
    Cluster& cluster = story.cluster;
    World& world = cluster.world();
    Random& random = world.random();
    std::string noise = std::string(1U << 20U, ' ');  // It cannot be compressed.
    std::deque<Sender> senders;
    std::optional<BoxId> victim;
    Duration longest_wait{};
    bool is_sending = true;
};

struct Rebound : testing::TestWithParam<int>, HalfFullCluster {
    Rebound() : HalfFullCluster(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Seed, Rebound, testing::Range(1, 9), testing::PrintToStringParamName());

TEST_P(Rebound, AfterAnOverloadOrAStallTheWaitsAreAsBeforeAndNoSoundBoxIsDown) {
    cluster.run_for(500ms);
    const Duration usual = longest_wait_during(1s);
    const Duration length = random.between(1s, 3s);
    switch (GetParam() % 4) {
        case 0:
            burst(length);
            break;
        case 1:
            stall_disks(length);
            break;
        case 2:
            take_cores(length);
            break;
        default:
            restart_a_box(length);
    }
    // The fullest card has about a third to spare, and a box that has returned is owed its log.
    const Instant deadline = world.now() + 8 * length + 4s;
    while (!is_next_second_like(usual)) ASSERT_LT(world.now(), deadline);
    EXPECT_TRUE(is_next_second_like(usual));
    EXPECT_THAT(story.boxes_ever_down(), testing::Each(victim));
}

// With a third of the fullest card to spare, a burst needs three times its length. Most seeds manage that.
TEST(KnownBugRebound, ABurstCostsItsOwnTimeAndASecond) {
    for (int seed = 1; seed <= 16; ++seed) {
        HalfFullCluster loaded(seed);
        loaded.cluster.run_for(500ms);
        const Duration usual = loaded.longest_wait_during(1s);
        loaded.burst(2s);
        loaded.cluster.run_for(2 * 2s + 1s);
        if (KNOWN_BUG(EXPECT_TRUE(loaded.is_next_second_like(usual)) << seed)) return;
    }
}

}  // namespace
}  // namespace tandem::sim
