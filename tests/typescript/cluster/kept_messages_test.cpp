// A message that came before its `ctx.receive` is kept, and only a handler can take it away.
#include "support/known_bug.hpp"
#include "typescript/cluster/building.hpp"

namespace tandem::support {
namespace {

std::filesystem::path build_bill(const TempFolder& folder, const std::string& name, const std::string& more_fields) {
    return build(folder, name, "interface Share { among: Int; " + more_fields + R"( }
        import type { Flow, Int } from "tandem";
        interface Hold {}
        interface Split {}
        export class Bill {
            each: Int[] = [];
            static async onHold(ctx: Flow<Bill>, _: Hold): Promise<void> { await ctx.sleep(86_400_000); }
            static async onSplit(ctx: Flow<Bill>, _: Split): Promise<void> {
                const { among } = await ctx.receive<Share>(86_400_000);
                ctx.state((bill) => bill.each.push(100 / among));
            }
        })");
}

void keep_a_share_among_none(TestCluster& cluster) {
    cluster.send("bill/1", "Hold", "{}");
    cluster.send("bill/1", "Share", R"({"among": 0})");
}

TEST(KnownBugKeptMessage, ThatMakesItsReceiverThrowCanBeSkipped) {
    const TempFolder folder;
    TestCluster cluster({.module = build_bill(folder, "first", ""), .boxes = 3});
    keep_a_share_among_none(cluster);
    std::ignore = cluster.tandem({"send", "bill/1", "Split", "{}"});
    ASSERT_TRUE(eventually([&] { return !cluster.inspect("bill/1").at("parked").is_null(); }));
    ASSERT_THAT(cluster.tandem({"resume", "bill/1", "--skip"}), prints());
    std::ignore = cluster.tandem({"send", "bill/1", "Split", "{}"});
    KNOWN_BUG(EXPECT_EQ(cluster.inspect("bill/1").at("parked"), nullptr));
}

TEST(KnownBugKeptMessage, ThatCannotBeConvertedCanBeDropped) {
    const TempFolder folder;
    TestCluster cluster({.module = build_bill(folder, "first", ""), .boxes = 3});
    keep_a_share_among_none(cluster);
    const std::filesystem::path second = build_bill(folder, "second", "tip: Int");
    KNOWN_BUG(EXPECT_THAT(cluster.tandem({"deploy", second, "--drop", "Share"}), prints()));
}

}  // namespace
}  // namespace tandem::support
