// Time zones. Their rules are linked into the module when it is built, so no box's own files or settings matter, and
// the rules change only with a deploy.
#pragma once

#include <algorithm>
#include <chrono>
#include <string_view>

#include "tandem/zone_file.hpp"

namespace tandem {

using Time = std::chrono::sys_time<std::chrono::microseconds>;
using LocalTime = std::chrono::local_time<std::chrono::microseconds>;

// For a local time that occurs twice, when the clocks go back.
enum class Choose : bool { earliest, latest };

// Cheap to make and to copy. It cannot be a field: keep its name.
class Zone {
public:
    // An IANA name, such as "Europe/Berlin". Throws std::invalid_argument if there is none.
    explicit Zone(std::string_view name) : file_(detail::find_zone_file(name)) {}

    // How far the zone's clocks are ahead of UTC.
    [[nodiscard]] std::chrono::seconds offset_at(Time time) const {
        return file_.offset_at(std::chrono::floor<std::chrono::seconds>(time));
    }

    [[nodiscard]] LocalTime to_local(Time time) const { return LocalTime(time.time_since_epoch() + offset_at(time)); }

    [[nodiscard]] std::chrono::year_month_day date_at(Time time) const {
        return std::chrono::year_month_day(std::chrono::floor<std::chrono::days>(to_local(time)));
    }

    // A local time that the clocks skip gives the moment at which they jump.
    [[nodiscard]] Time to_sys(LocalTime local, Choose choose = Choose::earliest) const {
        constexpr std::chrono::hours beyond_any_offset{24};
        const Time as_utc(local.time_since_epoch());
        const Time by_old_offset = as_utc - offset_at(as_utc - beyond_any_offset);
        const Time by_new_offset = as_utc - offset_at(as_utc + beyond_any_offset);
        const auto [early, late] = std::minmax(by_old_offset, by_new_offset);
        if (to_local(late) == local && choose == Choose::latest) return late;
        if (to_local(early) == local) return early;
        if (to_local(late) == local) return late;
        Time before = early;
        Time after = late;
        while (after - before > Time::duration(1)) {
            const Time middle = before + (after - before) / 2;
            (to_local(middle) < local ? before : after) = middle;
        }
        return after;
    }

    // The day's first moment, which is not always midnight.
    [[nodiscard]] Time start_of(std::chrono::year_month_day date) const {
        return to_sys(std::chrono::local_days(date));
    }

private:
    detail::ZoneFile file_;
};

}  // namespace tandem
