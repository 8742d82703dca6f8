#include "module/schema/calendar.hpp"

#include <charconv>

#include "module/schema/walk.hpp"

namespace tandem::schema {
namespace {

namespace chrono = std::chrono;
using Date = SavedAs<chrono::year_month_day>;

template <class T>
bool is(const Type& type) {
    return type.name == SavedAs<T>::calendar_unit;
}

template <class T>
bool is_valid(const Type& type, std::uint64_t bits) {
    const auto saved = static_cast<detail::Saved<T>>(bits);
    return !is<T>(type) || SavedAs<T>::load(saved).ok();
}

// Zero if there is none. It also takes the dash that follows.
int take_number(std::string_view& text) {
    std::int16_t number = 0;
    const char* const end = std::from_chars(text.begin(), text.end(), number).ptr;
    text.remove_prefix(std::min(static_cast<std::size_t>(end - text.begin()) + 1, text.size()));
    return number;
}

std::uint64_t bits_of(chrono::year_month_day date) {
    return static_cast<std::uint64_t>(std::int64_t{Date::save(date)});
}

}  // namespace

bool is_date(const Type& type) {
    return is_calendar(type) &&
           (is<chrono::year_month_day>(type) || is<chrono::year_month>(type) || is<chrono::month_day>(type));
}

std::string spell_date(const Type& type, std::uint64_t bits) {
    const chrono::year_month_day date = Date::load(static_cast<std::int32_t>(bits));
    const auto year = static_cast<int>(date.year());
    std::string text = is<chrono::month_day>(type) ? "-" : fmt::format("{:0{}}", year, year < 0 ? 5 : 4);
    text += fmt::format("-{:02}", static_cast<unsigned>(date.month()));
    return is<chrono::year_month>(type) ? text : fmt::format("{}-{:02}", text, static_cast<unsigned>(date.day()));
}

// It reads loosely, and then takes only the one spelling that it would write.
std::uint64_t read_spelt_date(const Type& type, std::string_view text) {
    std::string_view rest = text;
    if (is<chrono::month_day>(type)) rest.remove_prefix(std::min<std::size_t>(2, rest.size()));
    const int year = is<chrono::month_day>(type) ? 0 : take_number(rest);
    const auto month = static_cast<std::uint8_t>(take_number(rest));
    const auto day = static_cast<std::uint8_t>(take_number(rest));
    const std::uint64_t bits = bits_of(chrono::year(year) / month / day);
    if (spell_date(type, bits) != text) {
        const std::string example = spell_date(type, bits_of(chrono::year(2027) / 1 / 15));
        throw BadValue(fmt::format("{} is not written like \"{}\"", in_quotes(text), example));
    }
    return bits;
}

std::uint64_t parse_date(const Type& type, std::string_view text) {
    const std::uint64_t bits = read_spelt_date(type, text);
    require_in_calendar(type, bits);
    return bits;
}

void require_in_calendar(const Type& type, std::uint64_t bits) {
    const auto exists = [&]<class... Part>(detail::Tag<Part>...) { return (is_valid<Part>(type, bits) && ...); };
    using detail::Tag;
    if (bits == 0 || exists(Tag<chrono::year_month_day>(), Tag<chrono::year_month>(), Tag<chrono::month_day>(),
                            Tag<chrono::year>(), Tag<chrono::month>(), Tag<chrono::day>(), Tag<chrono::weekday>())) {
        return;
    }
    const std::string text = is_date(type) ? spell_date(type, bits) : std::to_string(static_cast<std::int64_t>(bits));
    throw BadValue(fmt::format("the calendar has no {} {}", type.name, text));
}

}  // namespace tandem::schema
