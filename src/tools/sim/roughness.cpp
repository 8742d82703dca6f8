#include "tools/sim/roughness.hpp"

#include "base/box_ids.hpp"

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;

void stall_now_and_then(Cluster& cluster, BoxId box, Duration gap, Instant end) {
    World& world = cluster.world();
    const Duration wait = world.random().between({}, 2 * gap);
    if (world.now() + wait >= end) return;
    world.after(wait, [=, &cluster] {
        Random& random = cluster.world().random();
        const Duration length = random.chance(0.5) ? random.between(30ms, 95ms) : random.between(95ms, 300ms);
        // A stall would replace a story's longer pause.
        if (const Host* host = cluster.host(box); host != nullptr && !host->frozen()) cluster.pause(box, length);
        stall_now_and_then(cluster, box, gap, end);
    });
}

void draw_short_boxes(Cluster& cluster, const Roughness& roughness, Instant end) {
    World& world = cluster.world();
    std::vector<BoxId> sound;
    for (const BoxId box : box_ids(cluster.box_count())) {
        cluster.machine(box).stolen_percent = 0;
        sound.push_back(box);
    }
    if (world.now() >= end) return;
    TANDEM_CHECK(roughness.short_boxes <= sound.size());
    for (BoxId drawn = 0; drawn < roughness.short_boxes; ++drawn) {
        const BoxId box = world.random().among(sound);
        std::erase(sound, box);
        cluster.machine(box).stolen_percent = 13 + static_cast<int>(world.random().below(38));
    }
    world.after(std::min(roughness.spell, end - world.now()),
                [=, &cluster] { draw_short_boxes(cluster, roughness, end); });
}

}  // namespace

void roughen(Cluster& cluster, const Roughness& roughness, Duration length) {
    const Instant end = cluster.world().now() + length;
    if (roughness.short_boxes != 0) draw_short_boxes(cluster, roughness, end);
    if (roughness.stall_gap == Duration{}) return;
    for (const BoxId box : box_ids(cluster.box_count())) stall_now_and_then(cluster, box, roughness.stall_gap, end);
}

}  // namespace tandem::sim
