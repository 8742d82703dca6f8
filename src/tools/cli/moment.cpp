#include "tools/cli/moment.hpp"

#include <fmt/chrono.h>

#include <array>
#include <regex>

namespace tandem::cli {

bool says_how_long_ago(const std::string& text) {
    static const std::regex ago(R"(\d{1,6}[smhd])");
    return std::regex_match(text, ago);
}

WallTime parse_moment(const std::string& text, WallTime now) {
    using namespace std::chrono;
    std::smatch parts;
    const auto number = [&](std::size_t part) { return parts[part].length() == 0 ? 0 : std::stoi(parts[part]); };
    if (says_how_long_ago(text)) {
        const std::array<Duration, 4> units{1s, 1min, 1h, 24h};
        return now - std::stoi(text) * units.at(std::string_view("smhd").find(text.back()));
    }
    static const std::regex full(
        R"((\d{4})-(\d\d)-(\d\d)[T ]([01]\d|2[0-3]):([0-5]\d)(?::([0-5]\d)(?:[.,](\d{1,9}))?)?)"
        R"((?:Z|([+-])([01]\d):?([0-5]\d)))");
    if (std::regex_match(text, parts, full)) {
        const year_month_day date = year(number(1)) / number(2) / number(3);
        const microseconds fraction(std::stoi((parts.str(7) + "000000").substr(0, 6)));
        const minutes offset = (parts[8] == "-" ? -1 : 1) * (hours(number(9)) + minutes(number(10)));
        if (date.ok())
            return sys_days(date) + hours(number(4)) + minutes(number(5)) + seconds(number(6)) + fraction - offset;
    }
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
