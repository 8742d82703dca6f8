// Reads the zone files (TZif, RFC 8536) that cmake/TandemZones.cmake has linked into the module, where they lie.
// They are as trusted as the module's code.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

namespace tandem::detail {

// Offsets from tandem_zone_table. The table is sorted by name.
struct ZonePlace {
    std::uint32_t name;
    std::uint32_t file;
};

extern "C" {
[[gnu::visibility("hidden")]] extern const ZonePlace tandem_zone_table[];  // NOLINT(*-avoid-c-arrays)
[[gnu::visibility("hidden")]] extern const std::uint32_t tandem_zone_count;
}

// The rule that ends a zone file, for all times after its last transition: "CET-1CEST,M3.5.0,M10.5.0/3".
class ZoneRule {
public:
    static std::chrono::seconds offset_at(const char* rule, std::chrono::sys_seconds time) {
        using namespace std::chrono;
        ZoneRule in(rule);
        in.skip_name();
        const seconds standard = -in.time_of_day();
        if (*in.at_ == '\n') return standard;
        in.skip_name();
        const seconds summer = *in.at_ == ',' ? standard + hours(1) : -in.time_of_day();
        const year this_year = year_month_day(floor<days>(time + standard)).year();
        const sys_seconds begins = in.change_in(this_year) - standard;
        const sys_seconds ends = in.change_in(this_year) - summer;
        const bool is_summer = begins <= ends ? begins <= time && time < ends : time < ends || begins <= time;
        return is_summer ? summer : standard;
    }

private:
    explicit ZoneRule(const char* rule) : at_(rule) {}

    bool take(char wanted) { return *at_ == wanted && ++at_ != nullptr; }

    void skip_name() {
        if (take('<')) {
            while (!take('>')) ++at_;
        } else {
            while (*at_ >= 'A') ++at_;
        }
    }

    int number() {
        int value = 0;
        for (; *at_ >= '0' && *at_ <= '9'; ++at_) value = 10 * value + (*at_ - '0');
        return value;
    }

    std::chrono::seconds time_of_day() {
        const bool is_negative = !take('+') && take('-');
        std::chrono::seconds time = std::chrono::hours(number());
        if (take(':')) time += std::chrono::minutes(number());
        if (take(':')) time += std::chrono::seconds(number());
        return is_negative ? -time : time;
    }

    std::chrono::sys_days day_in(std::chrono::year year) {
        using namespace std::chrono;
        if (take('M')) {
            const year_month month = year / number();
            take('.');
            const auto week = static_cast<unsigned>(number());
            take('.');
            const weekday day(static_cast<unsigned>(number()));
            return week == 5 ? sys_days(month / day[last]) : sys_days(month / day[week]);
        }
        if (!take('J')) return sys_days(year / 1 / 1) + days(number());
        constexpr int through_february = 59;
        const int without_leap_day = number();
        return sys_days(year / 1 / 1) +
               days(without_leap_day - (year.is_leap() && without_leap_day > through_february ? 0 : 1));
    }

    // By the clock that is in force until then.
    std::chrono::sys_seconds change_in(std::chrono::year year) {
        take(',');
        const std::chrono::sys_days day = day_in(year);
        return day + (take('/') ? time_of_day() : std::chrono::hours(2));
    }

    const char* at_;
};

class ZoneFile {
public:
    // A file has all its data twice, and only the second has 64-bit times.
    explicit ZoneFile(const char* file) : header_(end_of_data(file, 4)) {}

    [[nodiscard]] std::chrono::seconds offset_at(std::chrono::sys_seconds time) const {
        const std::int64_t transitions = count(header_, Count::transitions);
        const char* const times = header_ + header_bytes;
        const char* const types_after = times + 8 * transitions;
        const char* const types = types_after + transitions;
        std::int64_t passed = 0;
        for (std::int64_t most = transitions; passed < most;) {
            const std::int64_t middle = (passed + most) / 2;
            if (big_endian(times + 8 * middle, 8) <= time.time_since_epoch().count()) {
                passed = middle + 1;
            } else {
                most = middle;
            }
        }
        const char* const rule = end_of_data(header_, 8) + 1;
        if (passed == transitions && *rule != '\n') return ZoneRule::offset_at(rule, time);
        const int type = passed == 0 ? 0 : static_cast<unsigned char>(types_after[passed - 1]);
        return std::chrono::seconds(static_cast<std::int32_t>(big_endian(types + type_bytes * type, 4)));
    }

private:
    enum class Count : std::uint8_t { utc_flags, standard_flags, leap_seconds, transitions, types, letters };
    static constexpr std::int64_t header_bytes = 44;
    static constexpr std::int64_t type_bytes = 6;

    static std::int64_t big_endian(const char* at, std::size_t size) {
        std::uint64_t value = 0;
        for (const char byte : std::string_view(at, size)) value = value << 8U | static_cast<unsigned char>(byte);
        return static_cast<std::int64_t>(value);
    }

    static std::int64_t count(const char* header, Count of) {
        return big_endian(header + 20 + 4 * static_cast<std::ptrdiff_t>(of), 4);
    }

    static const char* end_of_data(const char* header, std::int64_t time_bytes) {
        return header + header_bytes + count(header, Count::transitions) * (time_bytes + 1) +
               count(header, Count::types) * type_bytes + count(header, Count::letters) +
               count(header, Count::leap_seconds) * (time_bytes + 4) + count(header, Count::standard_flags) +
               count(header, Count::utc_flags);
    }

    const char* header_;
};

inline ZoneFile find_zone_file(std::string_view name) {
    if (tandem_zone_count == 0) {
        throw std::invalid_argument("this module has no time zones: install tzdata, and build it again");
    }
    const char* const base = reinterpret_cast<const char*>(tandem_zone_table);
    const auto name_at = [&](const ZonePlace& place) { return std::string_view(base + place.name); };
    const std::span table(tandem_zone_table, tandem_zone_count);
    const auto found = std::ranges::lower_bound(table, name, {}, name_at);
    if (found == table.end() || name_at(*found) != name) {
        throw std::invalid_argument("there is no time zone \"" + std::string(name) +
                                    "\"; use an IANA name, such as \"Europe/Berlin\"");
    }
    return ZoneFile(base + found->file);
}

}  // namespace tandem::detail
