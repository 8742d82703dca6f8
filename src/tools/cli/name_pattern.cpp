#include "tools/cli/name_pattern.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <stdexcept>

namespace tandem::cli {
namespace {

constexpr std::string_view how_to_write_a_star = R"(Write \* for a star that is part of a name)";

}  // namespace

NamePattern read_name_pattern(std::string_view given) {
    NamePattern pattern;
    for (std::size_t at = 0; at < given.size(); ++at) {
        if (given.substr(at).starts_with("\\*")) {
            pattern.text += given[++at];
        } else if (given[at] != '*') {
            pattern.text += given[at];
        } else if (at + 1 == given.size()) {
            pattern.ends_in_star = true;
        } else {
            throw std::invalid_argument(
                fmt::format("a star stands only at the end, for all names that start so. {}", how_to_write_a_star));
        }
    }
    return pattern;
}

std::string read_prefix(std::string_view given) {
    return read_name_pattern(given).text;
}

std::string read_process_name(std::string_view given) {
    NamePattern pattern = read_name_pattern(given);
    if (!pattern.ends_in_star) return std::move(pattern.text);
    throw std::invalid_argument(
        fmt::format("{} means all names that start so, and this takes one process. {}", given, how_to_write_a_star));
}

std::string escape_stars(std::string_view name) {
    return boost::replace_all_copy(std::string(name), "*", "\\*");
}

}  // namespace tandem::cli
