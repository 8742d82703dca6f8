// Counts how often a rare branch was taken, so that the simulator can show which ones its seeds reach.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace tandem {

void note_rare_path(const char* name);
std::map<std::string, std::uint64_t> rare_paths_taken();

}  // namespace tandem

// A macro, so that the simulator's report can find every marked branch by searching the sources.
#define TANDEM_RARE(name) ::tandem::note_rare_path(name)
