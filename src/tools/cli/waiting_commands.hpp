// The commands that list and cancel waiting handlers, and that kill many processes. Each throws if it fails.
#pragma once

#include "tools/cli/watch_commands.hpp"

namespace tandem::cli {

void list_waiting(Session& session, const PsOptions& options);
void cancel(Session& session, const std::string& process);
void cancel_all(Session& session, const std::string& prefix);
void kill_all(Session& session, const std::string& prefix);

}  // namespace tandem::cli
