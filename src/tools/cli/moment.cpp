#include "tools/cli/moment.hpp"

#include <fmt/chrono.h>

#include <array>
#include <regex>

#include "query/iso_time.hpp"

namespace tandem::cli {

bool says_how_long_ago(const std::string& text) {
    static const std::regex ago(R"(\d{1,6}[smhd])");
    return std::regex_match(text, ago);
}

WallTime parse_moment(const std::string& text, WallTime now) {
    using namespace std::chrono;
    if (says_how_long_ago(text)) {
        const std::array<Duration, 4> units{1s, 1min, 1h, 24h};
        return now - std::stoi(text) * units.at(std::string_view("smhd").find(text.back()));
    }
    if (const std::optional<query::IsoTime> time = query::parse_iso_time(text))
        return time->whole + std::chrono::floor<WallTime::duration>(time->fraction);
    throw std::runtime_error(
        fmt::format("\"{}\" is no time: write 2027-01-15T08:00:00Z or 2027-01-15T09:00+01:00, or how long ago, as in "
                    "90s, 10m or 2h",
                    text));
}

std::string moment_text(std::uint64_t milliseconds) {
    return fmt::format("{:%FT%T}Z", fmt::gmtime(static_cast<std::time_t>(milliseconds / 1000)));
}

std::string exact_moment_text(WallTime time) {
    std::string text = moment_text(milliseconds_of(time));
    return text.insert(text.size() - 1, fmt::format(".{:03}", milliseconds_of(time) % 1000));
}

}  // namespace tandem::cli
