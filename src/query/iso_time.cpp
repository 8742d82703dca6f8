#include "query/iso_time.hpp"

#include <regex>

namespace tandem::query {

std::optional<IsoTime> parse_iso_time(const std::string& text) {
    using namespace std::chrono;
    static const std::regex full(
        R"((\d{4})-(\d\d)-(\d\d)[T ]([01]\d|2[0-3]):([0-5]\d)(?::([0-5]\d)(?:[.,](\d{1,9}))?)?)"
        R"((?:Z|([+-])([01]\d):?([0-5]\d)))");
    std::smatch parts;
    if (!std::regex_match(text, parts, full)) return std::nullopt;
    const auto number = [&](std::size_t part) { return parts[part].length() == 0 ? 0 : std::stoi(parts[part]); };
    const year_month_day date = year(number(1)) / number(2) / number(3);
    if (!date.ok()) return std::nullopt;
    const nanoseconds fraction(std::stoi((parts.str(7) + "000000000").substr(0, 9)));
    const minutes offset = (parts[8] == "-" ? -1 : 1) * (hours(number(9)) + minutes(number(10)));
    return IsoTime{sys_days(date) + hours(number(4)) + minutes(number(5)) + seconds(number(6)) - offset, fraction};
}

}  // namespace tandem::query
