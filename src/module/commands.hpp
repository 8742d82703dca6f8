// The hidden commands that handle a module's file. Each returns the exit status, and explains a refusal on stderr.
#pragma once

#include <filesystem>

namespace tandem {

// `tandem check-module FILE`: checks it and loads it. Prints nothing if all is well. For a cluster's first
// module it also names the calls to services that a deploy would refuse.
int run_check_module(const std::filesystem::path& file, bool founds_cluster = false);

// `tandem describe-module FILE`: writes the description's bytes, for schema::Schema, to stdout. Hosts run both as
// children, because loading a module runs its constructors.
int run_describe_module(const std::filesystem::path& file);

}  // namespace tandem
