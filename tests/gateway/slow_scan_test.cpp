#include <thread>

#include "fixture.hpp"
#include "protocol/cut_requests.hpp"

namespace tandem {
namespace {

using SlowScan = GatewayTest;

// It mostly sleeps, since the cut's lease has to pass while the first pages are still unread.
TEST_F(SlowScan, EndsWholeIfItsClientNeverStopsReading) {
    constexpr int processes = 200;
    const std::string body = fmt::format(R"({{"note":"{}"}})", std::string(200'000, 'x'));
    for (int key = 0; key < processes; ++key) {
        const std::string target = fmt::format("/v1/processes/tally/{}/inputs/Add", key);
        ASSERT_TRUE(insist({"POST", target, body, {{"Idempotency-Key", "once"}}}).ok());
    }
    rest::Connection connection(cluster.cluster_file(), cluster.endpoint(0), support::patience);
    std::string lines = connection.open({.target = "/v1/states"}, support::patience).body;
    const Instant began = steady_now();
    while (connection.read_some(lines, support::patience)) {
        const Duration at_60_kb_a_second = std::chrono::milliseconds(lines.size() / 60);
        std::this_thread::sleep_for(began + std::min<Duration>(at_60_kb_a_second, cut_lease * 11 / 10) - steady_now());
    }
    EXPECT_EQ(lines.substr(lines.rfind('{'), 99), fmt::format("{{\"end\":true,\"count\":{}}}\n", processes));
}

}  // namespace
}  // namespace tandem
