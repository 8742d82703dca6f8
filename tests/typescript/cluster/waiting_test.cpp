// TypeScript processes on a real cluster, where a node times each step.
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
    EXPECT_THAT(cluster.tandem({"deploy", build_planner(folder, "second"), "--timeout", "120"}), prints());
}

// The hash of a function that is passed to a wrapper covers its code, but not the constants that it reads.
TEST(KnownBugWaitingHandlers, KeepAConstantThatAWrappedFunctionHasUsed) {
    const TempFolder folder;
    const auto build_with = [&](const std::string& deposit) {
        return build(folder, deposit, "const deposit = " + deposit + R"(;
            import type { Flow } from "tandem";
            interface Hold {}
            function update(ctx: Flow<Account>, change: (it: Account) => void) { ctx.state((it) => change(it)); }
            export class Account {
                balance = 1000;
                static async onHold(ctx: Flow<Account>, _: Hold): Promise<void> {
                    update(ctx, (account) => { account.balance -= deposit; });
                    await ctx.sleep(86_400_000);
                    update(ctx, (account) => { account.balance += deposit; });
                }
            })");
    };
    TestCluster cluster({.module = build_with("100"), .boxes = 3});
    cluster.send("account/1", "Hold", "{}");
    EXPECT_THAT(cluster.tandem({"deploy", build_with("900")}), fails_with("stranded"));
}

// TypeScript has nothing like tandem::Late.
TEST(KnownBugLateReply, ReachesAProcessInTypeScript) {
    const TempFolder folder;
    const std::string source = R"(
        import type { Context, Flow } from "tandem";
        interface Go {}
        interface Ping {}
        interface Pong { text: string }
        interface Done {}
        export class Echo {
            static async onPing(ctx: Flow<Echo>, _: Ping): Promise<Pong> {
                await ctx.sleep(500);
                void ctx.sleep(1).then(() => ctx.send<Done>("asker/1", {}));
                return { text: "late" };
            }
        }
        export class Asker {
            heard = "";
            isDone = false;
            static async onGo(ctx: Flow<Asker>, _: Go): Promise<void> {
                await ctx.ask<Ping, Pong>("echo/1", {}, 1).catch(() => undefined);
            }
            onPong(ctx: Context, pong: Pong) { this.heard = pong.text; }
            onDone(ctx: Context, _: Done) { this.isDone = true; }
        })";
    TestCluster cluster({.module = build(folder, "late", source), .boxes = 3});
    cluster.send("asker/1", "Go", "{}");
    ASSERT_TRUE(eventually([&] { return cluster.state("asker/1").at("isDone").as_bool(); }));
    EXPECT_EQ(cluster.state("asker/1").at("heard"), "late");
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
    EXPECT_EQ(cluster.state("crier/1").at("said"), "NEWS");
}

}  // namespace
}  // namespace tandem::support
