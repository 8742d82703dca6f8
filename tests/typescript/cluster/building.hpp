// Builds a module from TypeScript, as a user does, and runs a small one.
#pragma once

#include <fstream>

#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {

inline std::filesystem::path build(const TempFolder& folder, const std::string& name, const std::string& text) {
    const std::filesystem::path source = folder / (name + ".ts");
    std::filesystem::path module = folder / (name + ".so");
    std::ofstream(source) << text;
    EXPECT_THAT(run_tandem({"build", source, "--output", module}), prints());
    return module;
}

// Runs the body as an async handler of a process with these fields, and inspects the process once that shows `awaited`.
inline auto inspect_shop_after(const std::string& fields, const std::string& body, const std::string& types = "",
                               const std::string& awaited = "") {
    const TempFolder folder;
    const std::string source = R"(
        import { Store, type Context, type Float32, type Flow, type Int } from "tandem";
        interface Buy {}
        export class Shop {
            static async onBuy(ctx: Flow<Shop>, _: Buy): Promise<void> {)";
    TestCluster cluster({.module = build(folder, "shop", source + body + "}\n" + fields + "}" + types), .boxes = 3});
    cluster.send("shop/1", "Buy", "{}");
    EXPECT_TRUE(eventually([&] { return testing::Value(cluster.tandem({"inspect", "shop/1"}), prints(awaited)); }));
    return cluster.tandem({"inspect", "shop/1"});
}

}  // namespace tandem::support
