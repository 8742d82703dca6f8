// TypeScript processes on a real cluster, where a node times each step.
#include "support/known_bug.hpp"
#include "typescript/cluster/building.hpp"

namespace tandem::support {
namespace {

std::filesystem::path build_planner(const TempFolder& folder, const std::string& version) {
    return build(folder, version,
                 R"(
        import type { Flow } from "tandem";
        interface Forecast {}
        export class Planner {
            static async onForecast(ctx: Flow<Planner>, _: Forecast): Promise<void> {
                let sum = 0;
                for (let step = 0; step < 600_000; step++) sum += step;
                await ctx.sleep(86_400_000);
                ctx.log(sum, ")" +
                     version + R"(");
            }
        })");
}

// Together they take several times as long as a step may.
TEST(WaitingHandlers, OfOneProcessAreRehearsedInSlices) {
    constexpr int handlers = 120;
    const TempFolder folder;
    TestCluster cluster({.module = build_planner(folder, "first"), .boxes = 3});
    for (int count = 0; count < handlers; ++count) cluster.send("planner/1", "Forecast", "{}");
    EXPECT_THAT(cluster.tandem({"deploy", build_planner(folder, "second"), "--timeout", "20"}), prints());
}

// A cache, which may be forgotten, looks like a counter, which may not.
TEST(KnownBugPackage, ThatFillsACacheWorksUndeclared) {
    const TempFolder folder;
    const std::filesystem::path package = folder / "node_modules/shouting";
    std::filesystem::create_directories(package);
    std::ofstream(package / "index.d.ts") << "export function shout(text: string): string;";
    std::ofstream(package / "index.js") << "const seen = {}; exports.shout = (s) => (seen[s] ||= s.toUpperCase());";
    const std::string source = R"(
        import type { Context } from "tandem";
        import { shout } from "shouting";
        interface Say { text: string }
        export class Crier {
            said = "";
            onSay(ctx: Context, say: Say) { this.said = shout(say.text); }
        })";
    TestCluster cluster({.module = build(folder, "crier", source), .boxes = 3});
    cluster.send("crier/1", "Say", R"({"text":"news"})");
    KNOWN_BUG(EXPECT_EQ(cluster.state("crier/1").at("said"), "NEWS"));
}

}  // namespace
}  // namespace tandem::support
