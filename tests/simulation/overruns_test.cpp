// Copies that disagree on which handlers are slow still make one history.
#include "simulation/historian.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

using Overruns = testing::TestWithParam<Protocol>;

TEST_P(Overruns, ThatCopiesSeeDifferentlyChangeNoAnswer) {
    const ExpectRarePath rare_path(GetParam() == oldest_protocol ? "a process that overruns is held back"
                                                                 : "an event waits for its turn");
    const ExpectRarePath reload("a copy has made other records than the log has");
    Options options = with_spares(2, with_boxes(5));
    options.protocol = GetParam();
    options.shards = 3;
    options.handler_time = &fickle_handler_time();
    Story story(options, {.cells = 12, .gap = 15ms});
    Cluster& cluster = story.cluster;
    Historian historian(cluster, story.workload);
    historian.start();
    story.workload.start();
    for (std::uint32_t round = 0; round < 3; ++round) {
        const BoxId primary = story.member(0);
        cluster.host(primary)->slow_nodes_down(200ms);  // Its backups then run ahead of the transcripts.
        ASSERT_EQ(cluster.change(change::SplitShards{4 + round}), std::nullopt);
        cluster.run_for(1500ms);
        cluster.power_off(primary);
        cluster.run_for(1s);
        cluster.end_faults();
        story.settle();
    }
    story.finish();
    historian.finish();
}

INSTANTIATE_TEST_SUITE_P(, Overruns, testing::Values(oldest_protocol, newest_protocol));

}  // namespace
}  // namespace tandem::sim
