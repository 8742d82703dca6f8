// Finds the files that are installed with the running program. The build folder has the same layout as an installation.
#pragma once

#include <filesystem>

namespace tandem {

inline std::filesystem::path this_program() {
    return std::filesystem::read_symlink("/proc/self/exe");
}

inline std::filesystem::path installation_prefix() {
    return this_program().parent_path().parent_path();
}

inline std::filesystem::path main_program() {
    return installation_prefix() / "bin/tandem";
}

inline std::filesystem::path bench_program() {
    return installation_prefix() / "bin/tandem-bench";
}

inline std::filesystem::path bridge_program() {
    return installation_prefix() / "bin/tandem-bridge";
}

// The release before this one, which `tandem migrate` runs. A checkout without its history cannot build it.
inline constexpr std::string_view previous_version = "0.6.1";
inline std::filesystem::path previous_program() {
    return installation_prefix() / "lib/tandem/previous/tandem";
}

inline std::filesystem::path grid_module() {
    return installation_prefix() / "lib/tandem/grid.so";
}

}  // namespace tandem
