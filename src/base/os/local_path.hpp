// Checks a path that a user has typed. The kernel would take s3://bucket/grid or me@host:grid for a relative path, and
// a backup that was meant for another machine would stay on this one.
#pragma once

#include <string>
#include <string_view>

namespace tandem::os {

// Says what is wrong with the path. The result is empty if nothing is.
inline std::string check_is_local_path(const std::string& path) {
    const std::string_view first_part = std::string_view(path).substr(0, path.find('/'));
    const bool names_a_host =
        first_part.ends_with(':') || first_part.find(':', first_part.find('@')) != std::string::npos;
    if (!names_a_host && path.find("://") == std::string::npos) return {};
    return "expected a path on this machine, but " + path +
           " looks like an address. Mount that place, or copy the files";
}

}  // namespace tandem::os
