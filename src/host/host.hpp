// One box's daemon: its control plane, and for each lane a thread, a gateway and nodes.
#pragma once

#include <filesystem>

#include "io/config/box_config.hpp"

namespace tandem {

// Runs until SIGINT, or until SIGTERM and the drain that follows it, and returns the exit status.
// Throws if the box cannot start. A disk that fails later ends the whole program at once.
int run_host(const BoxConfig& config, const std::filesystem::path& data);

}  // namespace tandem
