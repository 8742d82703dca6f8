// Deploys between a module of this release and one that an earlier release built, or that is written in C++.
#include "base/os/file.hpp"
#include "typescript/cluster/building.hpp"

namespace tandem::support {
namespace {

// Gives some names within the module other letters, so that it describes itself as an earlier release's did.
std::filesystem::path without(const std::filesystem::path& module, const std::vector<std::string>& names) {
    std::string bytes = os::read_file(module);
    for (const std::string& name : names) {
        EXPECT_NE(bytes.find(name), std::string::npos) << name;
        for (std::size_t at = bytes.find(name); at != std::string::npos; at = bytes.find(name, at)) bytes[at] = '_';
    }
    std::ofstream(module, std::ios::binary) << bytes;
    return module;
}

std::filesystem::path build_tariff(const TempFolder& folder, const std::string& first, const std::string& second) {
    const std::string source = "enum Band { " + first + ", " + second + R"( }
        import type { Context } from "tandem";
        interface Use {}
        export class Meter {
            used: Record<Band, number> = { [Band.day]: 0, [Band.night]: 0 };
            onUse(ctx: Context, _: Use) { this.used[Band.day]++; }
        })";
    return build(folder, first, source);
}

TEST(OldEnum, IsDeployedOverOnlyOnceItsNumbersAreConfirmed) {
    const TempFolder folder;
    const auto of_0_6_0 = without(build_tariff(folder, "day", "night"), {"tells number choices"});
    TestCluster cluster({.module = of_0_6_0, .boxes = 3});
    EXPECT_THAT(cluster.tandem({"deploy", build_tariff(folder, "night", "day")}), fails_with("--same-numbers"));
    EXPECT_THAT(cluster.tandem({"deploy", build_tariff(folder, "day", "night"), "--same-numbers"}), prints());
    EXPECT_THAT(cluster.tandem({"deploy", build_tariff(folder, "night", "day"), "--same-numbers"}),
                fails_with("by its number"));
}

std::filesystem::path build_ledger(const TempFolder& folder, const std::string& name, const std::string& members) {
    return build(folder, name,
                 R"(import type { Context } from "tandem";
        interface Close {}
        export class Ledger { total = 0; )" +
                     members + "}");
}

TEST(SharedObjects, AreDeployedOverCopiesOnlyOnceConfirmedAndCanBeRolledBack) {
    const TempFolder folder;
    const std::string plain = "onClose(ctx: Context, _: Close) { this.total++; }";
    TestCluster cluster({.module = without(build_ledger(folder, "copies", plain), {"NotesAtPath"}), .boxes = 3});
    const auto shared = build_ledger(folder, "shared", R"(a?: { n: number }; b?: { n: number };
        onClose(ctx: Context, _: Close) { if (this.total++ > 0) this.a = this.b = undefined; else this.a = this.b = { n: 1 }; })");
    for (const char* const pattern :
         {"counts twice", "follows the process", "afresh", "two places", "--shared-objects"})
        EXPECT_THAT(cluster.tandem({"deploy", shared}), fails_with(pattern));
    ASSERT_THAT(cluster.tandem({"deploy", shared, "--shared-objects"}), prints());
    cluster.send("ledger/1", "Close", "{}");
    EXPECT_THAT(cluster.tandem({"schema"}), AllOf(prints("Ledger"), Not(prints("keyOrders"))));
    EXPECT_THAT(cluster.tandem({"schema", "--typescript"}), AllOf(prints("Ledger"), Not(prints("keyOrders"))));
    EXPECT_THAT(cluster.tandem({"rollback", "--drop", "Ledger.a,Ledger.b"}), prints());
    EXPECT_THAT(cluster.tandem({"deploy", shared}), prints());
}

TEST(SharedObjects, AreBuiltInAProjectOf06OnlyOnceConfirmed) {
    const TempFolder folder;
    const std::filesystem::path module = build_ledger(folder, "ledger", "onClose(ctx: Context, _: Close) {}");
    std::ofstream(folder / "package.json") << R"({"name": "plant", "devDependencies": {"tandem": "file:../package"}})";
    const std::string source = folder / "ledger.ts";
    for (const char* const pattern :
         {"counts twice", "follows the process", "afresh", "two places", "--shared-objects"})
        EXPECT_THAT(run_tandem({"build", source, "--output", module}), fails_with(pattern));
    EXPECT_THAT(run_tandem({"build", source, "--output", module, "--shared-objects"}), prints());
    EXPECT_THAT(run_tandem({"build", source, "--output", module}), prints());
    EXPECT_THAT(os::read_file(folder / "package.json"), testing::HasSubstr("file:../package"));
}

}  // namespace
}  // namespace tandem::support
