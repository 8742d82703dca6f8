// The commands that a pod runs before its host starts, and before that is stopped. Either may be killed at any moment
// and run again. Neither deletes a file, and a box is removed only if the StatefulSet has no place for its pod.
#pragma once

#include <filesystem>

#include "tools/cli/session.hpp"

namespace tandem::cli::kubernetes {

struct PodPaths {
    std::filesystem::path authority;  // The folder of the Secret tandem-authority.
    std::filesystem::path config;
    std::filesystem::path data;
};

// Returns once the cluster has a box for this pod, and that box has its configuration and its data folder.
void join(const PodPaths& paths, const SessionOptions& options);

// Returns once the host may be stopped.
void leave(const std::filesystem::path& config, const SessionOptions& options);

}  // namespace tandem::cli::kubernetes
