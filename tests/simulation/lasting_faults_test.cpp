// Most stories end every fault before they ask for service. These leave one, or leave etcd away, so that nothing can
// rely on a word that came once, or on a link that a sound cluster happens to have.
#include "base/box_ids.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

constexpr BoxId box_count = 5;
constexpr Load light{.cells = 30, .gap = 100ms};

// An input through each of those boxes to each cell, and the messages that it causes.
void expect_service(Story& story, const std::vector<BoxId>& gateways, Duration limit) {
    std::vector<Client*> clients;
    for (const BoxId box : gateways) {
        clients.push_back(&story.client_at(box));
        for (std::size_t cell = 0; cell < light.cells; ++cell) story.workload.send(*clients.back(), cell_name(cell), 2);
    }
    const auto is_served = [](const Client* client) { return client->unanswered() == 0; };
    EXPECT_TRUE(story.cluster.run_until([&] { return std::ranges::all_of(clients, is_served); }, limit));
    EXPECT_TRUE(story.cluster.run_until([&] { return story.workload.history().complete(); }, limit));
}

std::pair<BoxId, BoxId> draw_two(Random& random) {
    const auto one = static_cast<BoxId>(random.below(box_count));
    return {one, static_cast<BoxId>((one + 1 + random.below(box_count - 1)) % box_count)};
}

std::vector<BoxId> all_but(const std::set<BoxId>& left_out) {
    std::vector<BoxId> boxes;
    for (const BoxId box : box_ids(box_count)) {
        if (!left_out.contains(box)) boxes.push_back(box);
    }
    return boxes;
}

TEST(LastingFaults, ABoxThatMissedATakeOverLearnsOfItWithoutEtcd) {
    const ExpectRarePath rare_path("a primary announces itself again");
    for (std::uint64_t seed = 1; seed <= 12; ++seed) {
        SCOPED_TRACE(seed);
        Story story(with_spares(2, with_boxes(box_count, seed)), light);
        Cluster& cluster = story.cluster;
        Random& random = cluster.world().random();
        story.promise_no_pause();
        const auto [cut_off, dead] = draw_two(random);
        cluster.map_store().set_down(true);
        cluster.partition({cut_off});
        cluster.run_for(random.between(0ms, 600ms));
        cluster.power_off(dead);
        cluster.run_for(random.between(100ms, 3s));
        cluster.reconnect(cut_off);
        cluster.run_for(2s);
        expect_service(story, all_but({dead}), 5s);
    }
}

TEST_P(EitherWay, ABlackoutEndsThoughALinkStaysCut) {
    const ExpectRarePath rare_path("a claimant that lacks a link gives way");
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
        SCOPED_TRACE(seed);
        Story story(boxes(box_count, seed), light);
        Cluster& cluster = story.cluster;
        Random& random = cluster.world().random();
        story.promise_no_pause();
        const auto [one, other] = draw_two(random);
        expect_service(story, {one}, 5s);
        cluster.network().cut(one, other);
        if (random.chance(0.7)) cluster.network().cut(other, one);
        if (random.chance(0.5)) cluster.run_for(random.between(0ms, 3s));
        for (const BoxId box : box_ids(box_count)) cluster.power_off(box);
        for (const BoxId box : box_ids(box_count)) cluster.start(box);
        expect_service(story, all_but({one, other}), 20s);
    }
}

}  // namespace
}  // namespace tandem::sim
