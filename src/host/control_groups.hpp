// The kernel's control groups, in which a container's limits lie.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace tandem {

// The folders of this program's groups and of those above them, for one controller. Some may not exist, and each has
// the files of either the first or the second version.
std::vector<std::filesystem::path> control_groups(std::string_view controller, const std::filesystem::path& root = "/");

}  // namespace tandem
