// The national grid's names and messages. Meters report to transformers, and those to feeders, which decide.
#pragma once

#include <tandem/tandem.hpp>

namespace national {

constexpr std::uint32_t meters_per_transformer = 40;
constexpr std::uint32_t transformers_per_feeder = 25;
constexpr std::uint32_t meters_per_feeder = meters_per_transformer * transformers_per_feeder;
constexpr std::uint32_t processes_per_feeder = meters_per_feeder + transformers_per_feeder + 1;
constexpr std::uint32_t regions = 10;  // A storm strikes one.
constexpr std::uint32_t reports_per_summary = 5;
constexpr std::uint32_t reports_per_decision = 40;
constexpr std::uint32_t seconds_between_readings = 300;

constexpr std::uint32_t region_of(std::uint32_t feeder) {
    return feeder % regions;
}

// A key is the district, the region's digit and a number, so that one prefix names the meters of a region.
inline std::string prefix_of(std::string_view type, std::string_view district, std::uint32_t region) {
    std::string name(type);
    name += '/';
    name += district;
    name += static_cast<char>('0' + region);
    return name;
}

inline std::string meter_name(std::string_view district, std::uint32_t meter) {
    return prefix_of("meter", district, region_of(meter / meters_per_feeder)) + std::to_string(meter);
}

inline std::string transformer_name(std::string_view district, std::uint32_t transformer) {
    return prefix_of("transformer", district, region_of(transformer / transformers_per_feeder)) +
           std::to_string(transformer);
}

inline std::string feeder_name(std::string_view district, std::uint32_t feeder) {
    return prefix_of("feeder", district, region_of(feeder)) + std::to_string(feeder);
}

// In a grouped load each name ends with its feeder's number in braces, so that a feeder's tree lies in one shard.
inline std::string in_group(std::string name, std::uint32_t feeder) {
    name += '{';
    name += std::to_string(feeder);
    name += '}';
    return name;
}

// What woke a meter.
struct Cause {
    std::uint32_t meter = 0;
    std::uint32_t number = 0;  // Of the meter's reading, or of the storm.
    bool is_storm = false;
    tandem::Time due;

    [[nodiscard]] bool yields_summary() const { return (meter + number) % reports_per_summary == 0; }
    [[nodiscard]] bool yields_decision() const { return (meter + number) % reports_per_decision == 0; }
};
TANDEM_FIELDS(Cause, meter, number, is_storm, due)

struct Sum {
    std::uint64_t count = 0;
    std::uint64_t total = 0;

    void add(const Sum& other) {
        count += other.count;
        total += other.total;
    }
    friend bool operator==(const Sum&, const Sum&) = default;
};
TANDEM_FIELDS(Sum, count, total)

// Starts a process. A meter pads its state to about so many bytes.
struct Install {
    std::uint32_t state_bytes = 0;
};
TANDEM_FIELDS(Install, state_bytes)

struct Reading {
    std::uint32_t number = 0;  // From 1, for each meter.
    std::uint8_t watt_hours = 0;
    bool is_lively = false;  // The next should come in a second, so the watchdog is a short one.
    tandem::Time due;
};
TANDEM_FIELDS(Reading, number, watt_hours, is_lively, due)

// Wakes a meter in a storm, as an input, a timer or a broadcast.
struct Outage {
    std::uint32_t storm = 0;
    tandem::Time due;

    // Its part in the totals, which tells one storm from another.
    [[nodiscard]] std::uint32_t amount() const { return 1000 + storm * storm; }
};
TANDEM_FIELDS(Outage, storm, due)

// Has a meter set a timer for a random moment in the second that starts when the outage is due.
struct Forecast {
    Outage outage;
};
TANDEM_FIELDS(Forecast, outage)

// Has the control room broadcast the outage, or its forecast.
struct Announce {
    std::string prefix;
    Outage outage;
    bool is_forecast = false;
};
TANDEM_FIELDS(Announce, prefix, outage, is_forecast)

// From a meter to its transformer, for one cause. From a transformer to its feeder, for all since its last.
struct Report {
    Cause cause;
    Sum sum;
    std::uint16_t serial = 0;  // Counts the sender's reports, and wraps round.
};
TANDEM_FIELDS(Report, cause, sum, serial)

struct Decision {
    Cause cause;
    std::uint64_t total = 0;
    std::uint64_t link = 0;

    // Of a hash chain through all of a feeder's decisions.
    [[nodiscard]] std::uint64_t link_after(std::uint64_t chain) const {
        for (const std::uint64_t part : {std::uint64_t{cause.meter}, std::uint64_t{cause.number}, total}) {
            chain = (chain ^ part) * 0x9E3779B97F4A7C15U;
            chain ^= chain >> 29U;
        }
        return chain;
    }
};
TANDEM_FIELDS(Decision, cause, total, link)

// What every process counts.
struct Books {
    Sum taken;
    std::uint32_t out_of_turn = 0;  // Readings and reports.
    std::uint32_t timers_fired = 0;
    std::uint32_t wrong_timers = 0;  // That fired early, twice, or after they were cancelled.
    std::uint32_t latest_timer_ms = 0;
};
TANDEM_FIELDS(Books, taken, out_of_turn, timers_fired, wrong_timers, latest_timer_ms)

// Answered with a Ledger.
struct Audit {};
TANDEM_FIELDS(Audit)

struct Ledger {
    Books books;
    bool awaits_timer = false;  // One is due, and has not fired.
    bool is_intact = true;      // A meter's history has the size and the checksum that it should.
    Sum unreported;             // A transformer's.
    std::uint64_t link = 0;     // A feeder's last.
};
TANDEM_FIELDS(Ledger, books, awaits_timer, is_intact, unreported, link)

}  // namespace national
