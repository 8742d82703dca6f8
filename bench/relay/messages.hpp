// The messages of the loads that are not the grid. Every input ends as updates to substations, which count them.
#pragma once

#include <tandem/tandem.hpp>

namespace relay {

constexpr std::uint32_t meters_per_feeder = 100;
constexpr std::uint32_t meters_per_substation = 1000;
constexpr std::uint32_t updates_per_record = 32;

// Goes meter, feeder, substation.
struct Update {
    std::uint8_t amount = 0;
    tandem::Time due;
};
TANDEM_FIELDS(Update, amount, due)

// Visits `hops` more meters, drawn at random, and then the substation.
struct Wander {
    Update update;
    std::uint8_t hops = 0;
    std::uint32_t meters = 0;
    std::uint32_t substation = 0;
};
TANDEM_FIELDS(Wander, update, hops, meters, substation)

// Goes to every meter, and from each to its substation.
struct Broadcast {
    Update update;
    std::uint32_t meters = 0;
};
TANDEM_FIELDS(Broadcast, update, meters)

// Starts a meter with so much state.
struct Pad {
    std::uint32_t bytes = 0;
};
TANDEM_FIELDS(Pad, bytes)

// For timing the client interfaces: the meter emits it again, or only counts it.
struct Parcel {
    std::string text;
    bool emit = false;
};
TANDEM_FIELDS(Parcel, text, emit)

// The meter emits so many Progress records by its timer, one in each period from `next` on.
struct Chatter {
    tandem::Time next;
    std::int64_t period_us = 0;
    std::uint32_t left = 0;
};
TANDEM_FIELDS(Chatter, next, period_us, left)

// Answered with a Tally.
struct Audit {};
TANDEM_FIELDS(Audit)

struct Tally {
    std::uint64_t count = 0;
    std::uint64_t sum = 0;

    void add(const Update& update) {
        ++count;
        sum += update.amount;
    }
    friend bool operator==(const Tally&, const Tally&) = default;
};
TANDEM_FIELDS(Tally, count, sum)

struct Progress {
    std::uint64_t count = 0;
    tandem::Time due;  // Of the latest update.
};
TANDEM_FIELDS(Progress, count, due)

}  // namespace relay
