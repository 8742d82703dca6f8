// A distribution grid. Meters report their load, feeders protect their cables, and substations shed load to protect
// their transformers. Nothing here knows about machines, retries or failures: each process simply runs for ever.
#include <tandem/tandem.hpp>

#include "layout.hpp"
#include "messages.hpp"
#include "parts.hpp"

using namespace std::chrono_literals;

namespace grid {

// A cluster of homes behind one meter and one remote switch.
struct Meter {
    static constexpr float most_kilowatts = 10'000;

    std::int64_t total = 0;  // Watt-hours.
    float kilowatts = 0;     // Averaged over about the last eight readings.
    bool connected = true;
    std::uint8_t allowed_percent = 100;
    std::uint32_t excursions = 0;  // Readings whose voltage or frequency was outside the limits of EN 50160.
    std::uint32_t number = 0;
    std::uint64_t reading_chain = 0;
    Line feeder;
    Books books;
    History history;

    void on(tandem::Context& ctx, const Reading& reading) {
        if (feeder.to.empty()) {
            feeder.to = feeder_of(ctx.self());
            number = key_of(ctx.self()).number;
        }
        ++books.readings;
        add_energy(total, reading.watt_hours);
        reading_chain = extend(reading_chain, reading.watt_hours);
        if (reading.volts < 207 || reading.volts > 253 || reading.hertz < 49.5 || reading.hertz > 50.5) ++excursions;

        const float drawn = std::clamp(static_cast<float>(reading.watt_hours) * 60 / 1000, 0.0F, most_kilowatts);
        kilowatts += (drawn - kilowatts) / 8;
        history.record(drawn);

        Load load{.watt_hours = reading.watt_hours, .kilowatts = connected ? kilowatts : 0};
        if (closes_period(number, books.readings)) {
            load.review = reading.taken_at == Time{} ? ctx.now() : reading.taken_at;
        }
        feeder.send(ctx, load);
    }

    void on(tandem::Context& /*ctx*/, const SetPoint& set_point) {
        feeder.receive(set_point.serial, books);
        ++books.set_points;
        allowed_percent = set_point.percent;
    }

    void on(tandem::Context& ctx, const Order& order) {
        feeder.receive(order.serial, books);
        connected = order.command.connect;

        Switching switching{.connect = connected, .issued_at = order.command.issued_at};
        switching.chain = books.record_chain = seal(books.record_chain, switching);
        ctx.emit(switching);
    }

    void on(tandem::Context& ctx, const Backfill& backfill) { history.backfill(backfill.samples, ctx.random()); }

    void on(tandem::Context& /*ctx*/, const Notice& /*notice*/) { ++books.notices; }

    void on(tandem::Context& ctx, const Audit& /*audit*/) const {
        Ledger ledger = ledger_of(books, total, history);
        ledger.reading_chain = reading_chain;
        ctx.reply(ledger);
    }
};
TANDEM_FIELDS(Meter, total, kilowatts, connected, allowed_percent, excursions, number, reading_chain, feeder, books,
              history)

struct RelayCycle {};
TANDEM_FIELDS(RelayCycle)

// A cable that serves about nineteen meters, and its thermal overload relay.
struct Feeder {
    static constexpr double rated_kilowatts = 400;
    static constexpr double heating_seconds = 60;

    std::int64_t total = 0;
    double heat = 0;  // Settles at 1 under the rated load.
    Bay first_to_shed = 0;
    std::uint64_t cycles = 0;
    Line substation;
    Busbar meters;
    Books books;
    History history;

    void on(tandem::Context& ctx, const Load& load) {
        energise(ctx);
        const Bay meter = meters.bay_of(ctx.sender());
        meters.lines[meter].receive(load.serial, books);
        meters.set_load(meter, load.kilowatts);
        ++books.readings;
        add_energy(total, load.watt_hours);
        substation.send(ctx, Demand{.meter = meter,
                                    .first_to_shed = first_to_shed,
                                    .watt_hours = load.watt_hours,
                                    .kilowatts = static_cast<float>(meters.kilowatts),
                                    .review = load.review});
    }

    void on(tandem::Context& ctx, SetPoint set_point) {
        substation.receive(set_point.serial, books);
        ++books.set_points;
        if (heat > 1 && set_point.meter == first_to_shed) set_point.percent = 0;
        meters.lines.at(set_point.meter).send(ctx, set_point);
    }

    void on(tandem::Context& ctx, const Order& order) {
        substation.receive(order.serial, books);
        meters.lines[meters.bay_of(order.command.meter)].send(ctx, order);
    }

    // A cable heats with the square of its current. Drawing lots for who is shed first shares the pain out fairly.
    void on(tandem::Context& ctx, const RelayCycle& cycle) {
        ++cycles;
        const double loading = meters.kilowatts / rated_kilowatts;
        heat += (loading * loading - heat) / heating_seconds;
        first_to_shed = static_cast<Bay>(ctx.random() % std::max<std::size_t>(meters.lines.size(), 1));
        history.record(static_cast<float>(meters.kilowatts));
        ctx.after(1s, cycle);
    }

    void on(tandem::Context& ctx, const Backfill& backfill) {
        energise(ctx);
        history.backfill(backfill.samples, ctx.random());
    }

    void on(tandem::Context& /*ctx*/, const Notice& /*notice*/) { ++books.notices; }

    void on(tandem::Context& ctx, const Audit& /*audit*/) const {
        Ledger ledger = ledger_of(books, total, history);
        ledger.cycles = cycles;
        ctx.reply(ledger);
    }

    // Relays start at random moments, so that thousands of them do not all wake together.
    void energise(tandem::Context& ctx) {
        if (!substation.to.empty()) return;
        substation.to = substation_of(ctx.self());
        ctx.after(std::chrono::milliseconds(ctx.random() % 1000), RelayCycle{});
    }
};
TANDEM_FIELDS(Feeder, total, heat, first_to_shed, cycles, substation, meters, books, history)

// A transformer that serves five feeders. Its output is what the operators' consoles show.
struct Substation {
    static constexpr double rated_kilowatts = 1600;

    std::int64_t total = 0;
    Busbar feeders;
    Books books;
    History history;

    void on(tandem::Context& ctx, const Demand& demand) {
        const Bay feeder = feeders.bay_of(ctx.sender());
        feeders.lines[feeder].receive(demand.serial, books);
        feeders.set_load(feeder, demand.kilowatts);
        ++books.readings;
        add_energy(total, demand.watt_hours);

        const auto percent =
            static_cast<std::uint8_t>(100 * rated_kilowatts / std::max(feeders.kilowatts, rated_kilowatts));
        ++books.set_points;
        feeders.lines[feeder].send(ctx, SetPoint{.meter = demand.meter, .percent = percent});
        if (!demand.review) return;

        Decision decision{.reading_taken_at = *demand.review,
                          .kilowatts = static_cast<std::uint32_t>(std::min(feeders.kilowatts, 1e9)),
                          .shed_percent = 100U - percent,
                          .feeder = feeder,
                          .first_to_shed = demand.first_to_shed};
        decision.chain = books.record_chain = seal(books.record_chain, decision);
        history.record(static_cast<float>(feeders.kilowatts));
        ctx.emit(decision);
    }

    void on(tandem::Context& ctx, const Command& command) {
        const std::string feeder = feeder_of(command.meter);
        if (!is_meter(command.meter) || substation_of(feeder) != ctx.self()) {
            return ctx.reply(Rejected{.reason = command.meter + " is not a meter of this substation"});
        }
        feeders.lines[feeders.bay_of(feeder)].send(ctx, Order{.command = command});
    }

    void on(tandem::Context& ctx, const Backfill& backfill) { history.backfill(backfill.samples, ctx.random()); }

    // Only substations reply. They are spread evenly among the others, and each comes after those in its turn.
    static void on(tandem::Context& ctx, const Announce& /*announce*/) {
        for (const char* const prefix : {"meter/", "feeder/", "substation/"}) ctx.broadcast(prefix, Notice{});
    }

    void on(tandem::Context& ctx, const Notice& /*notice*/) {
        ++books.notices;
        ctx.reply(Noted{});
    }

    void on(tandem::Context& /*ctx*/, const Noted& /*noted*/) { ++books.notices_confirmed; }

    void on(tandem::Context& ctx, const Audit& /*audit*/) const { ctx.reply(ledger_of(books, total, history)); }
};
TANDEM_FIELDS(Substation, total, feeders, books, history)

}  // namespace grid

TANDEM_MODULE(types) {
    using namespace grid;
    types.process<Meter, Reading, SetPoint, Order, Backfill, Audit, Notice>("meter");
    types.process<Feeder, Load, SetPoint, Order, RelayCycle, Backfill, Audit, Notice>("feeder");
    types.process<Substation, Demand, Command, Backfill, Audit, Announce, Notice, Noted>("substation");
}
