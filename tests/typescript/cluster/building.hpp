// Builds a module from TypeScript, as a user does.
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

}  // namespace tandem::support
