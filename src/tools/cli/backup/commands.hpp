// The commands that work on a whole cluster's state at one cut.
#pragma once

#include "tools/cli/session.hpp"

namespace tandem::cli {

struct ExportOptions {
    std::string prefix;
    std::vector<std::string> fields;
    bool csv = false;
};

void backup(Session& session, const std::filesystem::path& folder);
void restore(Session& session, const std::filesystem::path& folder);
void release(Session& session);
void export_states(Session& session, const ExportOptions& options);

}  // namespace tandem::cli
