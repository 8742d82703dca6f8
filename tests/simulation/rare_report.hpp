// Sets the rare branches that a run took beside all those that the sources mark.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

namespace tandem::sim {

void print_rare_paths(const std::filesystem::path& sources, std::map<std::string, std::uint64_t> taken);

}  // namespace tandem::sim
