// The commands that work on a folder on this machine. Each returns the exit status or throws.
#pragma once

#include <filesystem>
#include <optional>

#include "io/config/founding.hpp"
#include "tools/cli/kubernetes/manifests.hpp"
#include "tools/scaffold/scaffold.hpp"

namespace tandem::cli {

int new_project(const std::filesystem::path& folder, Language language, bool json);

struct ReplayArguments {
    std::string process;
    std::vector<std::filesystem::path> data;  // By default the folders that `up` keeps beside the cluster file.
    bool run_faults = false;
    std::optional<std::string> at;
    std::optional<std::string> since;
};
int replay(const ReplayArguments& arguments, const std::filesystem::path& cluster_file, bool json);
int list_inputs(const std::vector<std::filesystem::path>& data, const std::string& since);

int init(const ClusterFolder& folder, const ClusterSpec& spec, bool json);
int init_for_kubernetes(const ClusterFolder& folder, const ClusterSpec& spec, const kubernetes::Deployment& deployment,
                        bool json);

struct UpOptions {
    ClusterSpec spec;  // Used only if the folder holds no cluster yet.
    bool detach = false;
    bool json = false;
};

// If the cluster is up already, starts those of its boxes that are not running.
int up(const ClusterFolder& folder, const UpOptions& options);

// Returns once every process of the cluster is gone.
int down(const ClusterFolder& folder, bool json);

}  // namespace tandem::cli
