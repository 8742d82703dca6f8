// The parts that meters, feeders and substations are all made of.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "messages.hpp"

namespace grid {

// The books that an Audit reads.
struct Books {
    std::uint64_t readings = 0;
    std::uint64_t set_points = 0;
    std::uint64_t out_of_order = 0;
    std::uint64_t record_chain = 0;
    std::uint32_t notices = 0;
    std::uint32_t notices_confirmed = 0;  // By substations, of those that this one announced.
};
TANDEM_FIELDS(Books, readings, set_points, out_of_order, record_chain, notices, notices_confirmed)

// Like a meter's dial, a total rolls over rather than overflow.
constexpr void add_energy(std::int64_t& total, std::int64_t watt_hours) {
    total = static_cast<std::int64_t>(static_cast<std::uint64_t>(total) + static_cast<std::uint64_t>(watt_hours));
}

// The connection to one neighbour. Tandem delivers each message once and in order, so a program needs no serial
// numbers. The grid carries them so that the benchmark can prove it.
struct Line {
    std::string to;
    Serial sent = 0;
    Serial received = 0;
    float kilowatts = 0;

    void send(tandem::Context& ctx, auto message) {
        message.serial = ++sent;
        ctx.send(to, message);
    }

    void receive(Serial serial, Books& books) {
        if (serial != ++received) ++books.out_of_order;
    }
};
TANDEM_FIELDS(Line, to, sent, received, kilowatts)

// The lines that go out from a feeder or a substation. A neighbour gets its bay on first contact.
struct Busbar {
    std::vector<Line> lines;
    double kilowatts = 0;

    Bay bay_of(std::string_view neighbour) {
        const auto bay = static_cast<Bay>(std::ranges::find(lines, neighbour, &Line::to) - lines.begin());
        if (bay == lines.size()) lines.push_back({.to = std::string(neighbour)});
        return bay;
    }

    void set_load(Bay bay, float load) {
        kilowatts = std::max(0.0, kilowatts + load - lines[bay].kilowatts);
        lines[bay].kilowatts = load;
    }
};
TANDEM_FIELDS(Busbar, lines, kilowatts)

// The latest loads in kilowatts, as a ring: `next` is the oldest.
struct History {
    static constexpr std::uint32_t usual_depth = 60;
    static constexpr std::uint32_t greatest_depth = 16U << 20U;

    std::vector<float> samples;
    std::uint32_t next = 0;

    void record(float kilowatts) {
        if (samples.size() < usual_depth) return samples.push_back(kilowatts);
        samples[next] = kilowatts;
        if (++next == samples.size()) next = 0;
    }

    void backfill(std::uint32_t depth, std::uint64_t noise) {
        samples.resize(std::min(depth, greatest_depth));
        next = 0;
        for (float& sample : samples) {
            noise = extend(noise, 0);
            sample = static_cast<float>(noise >> 32U) / 1e8F;
        }
    }
};
TANDEM_FIELDS(History, samples, next)

inline Ledger ledger_of(const Books& books, std::int64_t total, const History& history) {
    return {.readings = books.readings,
            .total = total,
            .record_chain = books.record_chain,
            .set_points = books.set_points,
            .out_of_order = books.out_of_order,
            .history = history.samples.size()};
}

}  // namespace grid
