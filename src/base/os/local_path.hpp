// Checks a path that a user has typed. The kernel would take s3://bucket/grid or me@host:grid for a relative path, and
// a backup that was meant for another machine would stay on this one.
#pragma once

#include <string>
#include <string_view>

namespace tandem::os {

// For a message about an address such as s3://KEY:SECRET@bucket. A secret may have any character, also a slash.
inline std::string without_password(std::string address) {
    const std::size_t end = address.rfind('@');
    if (end == std::string::npos) return address;
    const std::size_t scheme_end = address.find("://");
    const std::size_t start = scheme_end < end ? scheme_end + 3 : 0;
    if (address.find(':', start) < end) address.replace(start, end - start, "***");
    return address;
}

// Says what is wrong with the path. The result is empty if nothing is.
inline std::string check_is_local_path(const std::string& path) {
    const std::string_view first_part = std::string_view(path).substr(0, path.find('/'));
    // A colon before a digit is taken for part of a time of day.
    const std::size_t colon = first_part.find(':');
    const bool names_a_host =
        colon != std::string::npos && (first_part.find_first_of("0123456789", colon) != colon + 1 ||
                                       first_part.ends_with(':') || first_part.find('@') < colon);
    if (!names_a_host && path.find("://") == std::string::npos) return {};
    return "expected a path on this machine, but " + without_password(path) +
           " looks like an address. Mount that place, or copy the files. If it is a local name, put ./ before it";
}

}  // namespace tandem::os
