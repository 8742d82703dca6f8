// What a star means wherever a command takes a process's name or a prefix: at the end, "all names that start so".
#pragma once

#include <string>

namespace tandem::cli {

struct NamePattern {
    std::string text;  // With no wildcard and no escapes.
    bool ends_in_star = false;
};

// `\*` is a star that belongs to the name. Throws std::invalid_argument for any other star before the end.
NamePattern read_name_pattern(std::string_view given);
// These throw likewise. A prefix may end in a star, and a process's name may not.
std::string read_prefix(std::string_view given);
std::string read_process_name(std::string_view given);

// The name as a command must be given it.
std::string escape_stars(std::string_view name);

}  // namespace tandem::cli
