#include "host/control_groups.hpp"

#include <fmt/core.h>

#include <fstream>
#include <string>

namespace tandem {

// A line is like "4:cpu,cpuacct:/pods/one", or "0::/pods/one" in the second version.
std::vector<std::filesystem::path> control_groups(std::string_view controller, const std::filesystem::path& root) {
    std::vector<std::filesystem::path> folders;
    std::ifstream groups(root / "proc/self/cgroup");
    for (std::string line; std::getline(groups, line);) {
        const std::size_t first = line.find(':') + 1;
        const std::string controllers = line.substr(first, line.find(':', first) - first);
        std::filesystem::path group = root / "sys/fs/cgroup";
        if (!controllers.empty()) {
            if (fmt::format(",{},", controllers).find(fmt::format(",{},", controller)) == std::string::npos) continue;
            group /= controller;
        }
        folders.push_back(group);
        for (const auto& part : std::filesystem::path(line.substr(line.find('/') + 1)))
            folders.push_back(group /= part);
    }
    return folders;
}

}  // namespace tandem
