#include "simulation/story.hpp"

#include <cstdlib>

namespace tandem::sim {
namespace {

Options as_asked(Options options) {
    options.seed += static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed)) << 32U;
    if (secure_getenv("TANDEM_TRACE") != nullptr) options.trace = Trace::events;
    return options;
}

}  // namespace

INSTANTIATE_TEST_SUITE_P(Spares, EitherWay, testing::Values(0, 1, 2), testing::PrintToStringParamName());

Story::Story(Options options, Load load) : cluster(as_asked(std::move(options))), workload(cluster, load) {
    EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
}

Story::~Story() {
    if (loses_data) return;
    if (!is_finished) {
        cluster.end_faults();
        workload.finish();
    }
    EXPECT_THAT(cluster.problems(), testing::IsEmpty());
}

void Story::settle() {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.healthy(); }));
}

Duration Story::finish() {
    is_finished = true;
    return workload.finish();
}

Duration Story::finish_however_long_clients_wait() {
    promise_no_pause();
    finish();
    return workload.history().waits_begun({}, never).back();
}

std::uint64_t Story::bytes_of_share(BoxId box) {
    const auto holds_its_share = [&] { return cluster.map().boxes[box].serves() && cluster.at_rest(); };
    EXPECT_TRUE(cluster.run_until(holds_its_share));
    cluster.crash(box);
    cluster.machine(box).disk = {};
    const std::uint64_t before = cluster.bytes_copied();
    cluster.start(box);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.run_until(holds_its_share));
    return cluster.bytes_copied() - before;
}

}  // namespace tandem::sim
