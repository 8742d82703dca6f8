// Everything that goes into the grid, around it and out of it. Clients include this header too.
//
//     Reading --> meter --Load--> feeder --Demand--> substation --> Decision, for the consoles
//                 meter <-------- feeder <-SetPoint- substation
//
//     Command --> substation --Order--> feeder --Order--> meter --> Switching, for the field device
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <tandem/tandem.hpp>

namespace grid {

using tandem::Time;
using Serial = std::uint32_t;  // Counts the messages from one process to another.
using Bay = std::uint32_t;     // The place at which a meter joins its feeder, or a feeder its substation.

// From the field and the control room.

// The energy that a cluster of homes drew in one minute.
struct Reading {
    std::int64_t watt_hours = 0;
    Time taken_at;
    double volts = 230;
    double hertz = 50;
};
TANDEM_FIELDS(Reading, watt_hours, taken_at, volts, hertz)

// An operator disconnects or reconnects one of a substation's meters.
struct Command {
    std::string meter;  // Such as "meter/17".
    bool connect = true;
    Time issued_at;
};
TANDEM_FIELDS(Command, meter, connect, issued_at)

// The reply to a Command that was not carried out.
struct Rejected {
    std::string reason;
};
TANDEM_FIELDS(Rejected, reason)

// Gives a process a made-up past, as if it had been running for hours.
struct Backfill {
    std::uint32_t samples = 0;
};
TANDEM_FIELDS(Backfill, samples)

// Answered with a Ledger.
struct Audit {};
TANDEM_FIELDS(Audit)

// Has a substation broadcast a Notice to the whole grid.
struct Announce {};
TANDEM_FIELDS(Announce)

// Between processes.

struct Notice {};
TANDEM_FIELDS(Notice)

// A substation's reply to a Notice.
struct Noted {};
TANDEM_FIELDS(Noted)

struct Load {
    Serial serial = 0;
    std::int64_t watt_hours = 0;
    float kilowatts = 0;         // The meter's rolling load.
    std::optional<Time> review;  // Set to the reading's time if it closes a demand period.
};
TANDEM_FIELDS(Load, serial, watt_hours, kilowatts, review)

struct Demand {
    Serial serial = 0;
    Bay meter = 0;
    Bay first_to_shed = 0;
    std::int64_t watt_hours = 0;
    float kilowatts = 0;  // Of the whole feeder.
    std::optional<Time> review;
};
TANDEM_FIELDS(Demand, serial, meter, first_to_shed, watt_hours, kilowatts, review)

struct SetPoint {
    Serial serial = 0;
    Bay meter = 0;
    std::uint8_t percent = 100;  // How much of its demand the meter may draw.
};
TANDEM_FIELDS(SetPoint, serial, meter, percent)

struct Order {
    Serial serial = 0;
    Command command;
};
TANDEM_FIELDS(Order, serial, command)

// To the control room and the field.

struct Decision {
    Time reading_taken_at;
    std::uint32_t kilowatts = 0;     // On the substation's transformer.
    std::uint32_t shed_percent = 0;  // Zero while the transformer is within its rating.
    Bay feeder = 0;
    Bay first_to_shed = 0;    // That feeder's meter whose turn it is.
    std::uint64_t chain = 0;  // Seals this decision and all before it.
};
TANDEM_FIELDS(Decision, reading_taken_at, kilowatts, shed_percent, feeder, first_to_shed, chain)

struct Switching {
    bool connect = true;
    Time issued_at;
    std::uint64_t chain = 0;
};
TANDEM_FIELDS(Switching, connect, issued_at, chain)

struct Ledger {
    std::uint64_t readings = 0;
    std::int64_t total = 0;
    std::uint64_t reading_chain = 0;  // Meters only: seals the readings in the order in which they were taken.
    std::uint64_t record_chain = 0;   // That of the latest Decision or Switching.
    std::uint64_t set_points = 0;
    std::uint64_t out_of_order = 0;
    std::uint64_t history = 0;  // Samples held.
    std::uint64_t cycles = 0;   // Feeders only: how often the relay's timer has fired.
};
TANDEM_FIELDS(Ledger, readings, total, reading_chain, record_chain, set_points, out_of_order, history, cycles)

// A hash chain. An auditor who has every record can work out the last link, and so knows that none was changed.
constexpr std::uint64_t extend(std::uint64_t chain, auto... values) {
    ((chain = (chain ^ (chain >> 29U) ^ static_cast<std::uint64_t>(values)) * 0x9E3779B97F4A7C15U + 1), ...);
    return chain;
}

constexpr std::uint64_t seal(std::uint64_t chain, const Decision& decision) {
    return extend(chain, decision.reading_taken_at.time_since_epoch().count(), decision.kilowatts,
                  decision.shed_percent, decision.feeder, decision.first_to_shed);
}

constexpr std::uint64_t seal(std::uint64_t chain, const Switching& switching) {
    return extend(chain, switching.connect, switching.issued_at.time_since_epoch().count());
}

}  // namespace grid
