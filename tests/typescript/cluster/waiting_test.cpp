// TypeScript processes on a real cluster, where a node times each step.
#include <fstream>

#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

std::filesystem::path build_planner(const TempFolder& folder, const std::string& version) {
    const std::filesystem::path source = folder / (version + ".ts");
    std::filesystem::path module = folder / (version + ".so");
    std::ofstream(source) << R"(
        import type { Flow } from "tandem";
        interface Forecast {}
        export class Planner {
            static async onForecast(ctx: Flow<Planner>, _: Forecast): Promise<void> {
                let sum = 0;
                for (let step = 0; step < 600_000; step++) sum += step;
                await ctx.sleep(86_400_000);
                ctx.log(sum, ")"
                          << version << R"(");
            }
        })";
    EXPECT_THAT(run_tandem({"build", source, "--output", module}), prints());
    return module;
}

// A deploy rehearses all the waiting handlers of a process in one step, which holds up its shard or ends its node.
TEST(KnownBugWaitingHandlers, OfOneProcessAreRehearsedInSlices) {
    constexpr int handlers = 60;
    const TempFolder folder;
    TestCluster cluster({.module = build_planner(folder, "first"), .boxes = 3});
    for (int count = 0; count < handlers; ++count) cluster.send("planner/1", "Forecast", "{}");
    EXPECT_THAT(cluster.tandem({"deploy", build_planner(folder, "second"), "--timeout", "20"}), prints());
}

}  // namespace
}  // namespace tandem::support
