// `tandem table`. Each throws if it fails.
#pragma once

#include "tools/cli/session.hpp"

namespace tandem::cli {

// Returns once every shard has switched. The file "-" is standard input.
void set_table(Session& session, const std::string& name, const std::filesystem::path& file);
void get_table(Session& session, const std::string& name);

}  // namespace tandem::cli
