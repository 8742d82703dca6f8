// The commands that bring a cluster from one release to the next. Each throws if it fails.
#pragma once

#include "io/config/founding.hpp"
#include "tools/cli/session.hpp"

namespace tandem::cli {

void upgrade_cluster(Session& session);
// For a cluster that runs the previous release.
void prepare_upgrade(Session& session);

struct BoxToMigrate {
    std::filesystem::path config_file;
    std::filesystem::path data;
    std::vector<std::string> host_options;  // More words for `tandem host`.
    std::filesystem::path log;              // For the host's lines. If it is empty they go to standard error.
};
// These run the previous release for as long as that takes, and need a token only from `session`'s options.
void migrate_box(const BoxToMigrate& box, const SessionOptions& session);
void migrate_folder(const ClusterFolder& folder, const SessionOptions& session);

}  // namespace tandem::cli
