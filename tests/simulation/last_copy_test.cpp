// A box that was replaced while it was down may turn out to have a shard's last copy.
#include "base/box_ids.hpp"
#include "cluster/health.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

bool cell_runs(Story& story, BoxId through) {
    const auto is_found = std::make_shared<bool>();
    Client& client = story.client_at(through);
    client.call(story.cluster.shard_of(story.cell), request::Read{story.cell},
                [is_found](const answer::Any& answer) { *is_found = std::holds_alternative<answer::State>(answer); });
    return story.cluster.run_until([&] { return client.unanswered() == 0; }) && *is_found;
}

// The box returns before the recovery, and is given maps that its shard's new members have left behind, or after it.
TEST_P(EitherWay, ARecoveryGoesOnFromTheCopyOfABoxThatWasReplaced) {
    for (const bool returns_first : {true, false}) {
        SCOPED_TRACE(returns_first);
        Options options = boxes(13);
        options.shards = 1;
        Story story(options, {.cells = 0});
        Cluster& cluster = story.cluster;
        story.expect_loss();
        Client& client = story.workload.client(0);
        client.send(story.cell, encode_message(Start{}));
        ASSERT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
        cluster.run_for(1s);
        const BoxId replaced = story.member(1);
        cluster.power_off(replaced);
        cluster.run_for(15s);
        ASSERT_EQ(cluster.plan_of(story.cell).complete_count(), cluster.map().members_per_shard());

        change::Recover recover;
        for (const Member& member : Members(cluster.plan_of(story.cell).members())) {
            recover.gone.push_back(cluster.map().boxes[member.box].name);
            cluster.power_off(member.box);
        }
        if (returns_first) cluster.start(replaced);
        cluster.run_for(3s);
        if (cluster.map_store().has_quorum()) {
            ASSERT_EQ(cluster.change(recover), std::nullopt);
            cluster.run_for(3s);
        } else {
            cluster.map_store().found_without(recover);
        }
        if (!returns_first) cluster.start(replaced);
        story.settle();
        EXPECT_TRUE(cell_runs(story, replaced));
    }
}

}  // namespace
}  // namespace tandem::sim
