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

// The handler sends itself a vote after the `race`, and the `rest` returns whether it was received.
auto inspect_after_a_lost_race(const std::string& race, const std::string& rest) {
    const std::string body = race + R"(
        await ctx.sleep(100);
        ctx.send<Vote>(ctx.self(), {});
        await ctx.sleep(100);
        const got = await )" +
                             rest + R"(;
        ctx.state((shop) => { shop.outcome = got ? "vote received" : "vote missed"; });)";
    return inspect_shop_after(R"(outcome = "";)", body, "interface Vote {}", "vote ");
}

constexpr const char* later_receive = "ctx.receive<Vote>(1000).catch(() => undefined)";

TEST(KnownBugLostRace, WakesAReceiveBehindTwoOtherPromises) {
    const std::string race = R"(
        let pending: Promise<Vote> | undefined;
        const next = async () => (pending ??= ctx.receive<Vote>(Infinity).finally(() => { pending = undefined; }));
        await Promise.race([next(), ctx.sleep(1)]);)";
    const auto view = inspect_after_a_lost_race(race, "Promise.race([next(), ctx.sleep(1000)])");
    KNOWN_BUG(EXPECT_THAT(view, prints("vote received")));
}

TEST(KnownBugLostRace, SuspendsAWrappedReceiveInTheListOfTheWinner) {
    const std::string race = R"(
        const options = () => [ctx.receive<Vote>(Infinity).then(() => {}), ctx.sleep(1)];
        await Promise.race(options());)";
    const auto view = inspect_after_a_lost_race(race, later_receive);
    KNOWN_BUG(EXPECT_THAT(view, prints("vote received")));
}

}  // namespace
}  // namespace tandem::support
