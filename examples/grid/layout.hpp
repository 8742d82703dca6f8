// How the grid is wired. It follows from the names alone, so any meter works with no set-up: meter/0 to meter/93 hang
// off feeder/0 to feeder/4, which hang off substation/0, and so on. Text before the number names a separate district,
// so meter/north17 belongs to substation/north0.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

namespace grid {

constexpr std::uint32_t meters_per_substation = 94;
constexpr std::uint32_t feeders_per_substation = 5;
constexpr std::uint32_t readings_per_period = 40;

struct Key {
    std::string_view district;
    std::uint32_t number = 0;
};

// A name that does not end in a number counts as number 0 of the unnamed district.
constexpr Key key_of(std::string_view process) {
    constexpr std::size_t most_digits = 9;
    const std::string_view key = process.substr(process.find('/') + 1);
    const std::size_t digits = std::min(key.size() - (key.find_last_not_of("0123456789") + 1), most_digits);
    if (digits == 0) return {};
    Key parsed{.district = key.substr(0, key.size() - digits)};
    for (const char digit : key.substr(key.size() - digits)) {
        parsed.number = 10 * parsed.number + static_cast<std::uint32_t>(digit - '0');
    }
    return parsed;
}

constexpr bool is_meter(std::string_view name) {
    constexpr std::string_view type = "meter/";
    constexpr std::size_t longest_key = 200;
    return name.starts_with(type) && name.size() > type.size() && name.size() <= type.size() + longest_key;
}

constexpr std::uint32_t feeder_number(std::uint32_t meter) {
    return meter / meters_per_substation * feeders_per_substation +
           meter % meters_per_substation % feeders_per_substation;
}

// Meters close their demand periods at different readings, so that decisions do not come in waves.
constexpr bool closes_period(std::uint32_t meter, std::uint64_t readings) {
    return (meter + readings) % readings_per_period == 0;
}

inline std::string process_name(std::string_view type, const Key& key) {
    return std::string(type).append("/").append(key.district).append(std::to_string(key.number));
}

inline std::string feeder_of(std::string_view meter) {
    const Key key = key_of(meter);
    return process_name("feeder", {key.district, feeder_number(key.number)});
}

inline std::string substation_of(std::string_view feeder) {
    const Key key = key_of(feeder);
    return process_name("substation", {key.district, key.number / feeders_per_substation});
}

}  // namespace grid
