// The processes of the national load. They keep books on their messages and timers, which the benchmark audits.
#include <numeric>
#include <tandem/tandem.hpp>

#include "bench/national/messages.hpp"

namespace national {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

constexpr microseconds settlement_period = 15min;
constexpr microseconds long_watchdog = 3 * std::chrono::seconds(seconds_between_readings);
constexpr microseconds short_watchdog = 5s;
constexpr microseconds feeder_period = 1s;

struct Key {
    std::string_view district;  // Empty, or it ends with a hyphen.
    std::uint32_t number = 0;
};

Key key_of(const tandem::Context& ctx) {
    const std::string_view text = ctx.key();
    Key key{text.substr(0, text.rfind('-') + 1)};
    const std::string_view digits = text.substr(std::min(key.district.size() + 1, text.size()));
    std::from_chars(digits.data(), digits.data() + digits.size(), key.number);
    return key;
}

// The receiver is in the sender's own tree, and so in its group if it has one.
void send_up(tandem::Context& ctx, std::string&& receiver, const Report& report) {
    if (ctx.self().ends_with('}')) receiver += ctx.self().substr(ctx.self().rfind('{'));
    ctx.send(receiver, report);
}

microseconds random_part_of(tandem::Context& ctx, microseconds whole) {
    return microseconds(ctx.random() % static_cast<std::uint64_t>(whole.count()));
}

void note_lateness(Books& books, microseconds late) {
    if (late > 0us) books.latest_timer_ms = std::max(books.latest_timer_ms, static_cast<std::uint32_t>(late / 1ms));
}

void take_report(Books& books, std::uint16_t& serial, const Report& report) {
    if (report.serial != ++serial) ++books.out_of_turn;
    books.taken.add(report.sum);
}

}  // namespace

struct Silence {};
TANDEM_FIELDS(Silence)

struct Tick {};
TANDEM_FIELDS(Tick)

// A repeating timer, and what it takes to check it.
struct Repeater {
    tandem::Time since;
    std::uint32_t fired = 0;
    std::uint32_t periods = 0;  // That had passed when it last fired.

    void start(tandem::Context& ctx, microseconds period) {
        since = ctx.now();
        ctx.every(period, Tick{});
    }

    [[nodiscard]] tandem::Time due(microseconds period) const { return since + (periods + 1) * period; }

    void note_firing(const tandem::Context& ctx, microseconds period, Books& books) {
        note_lateness(books, ctx.now() - due(period));
        periods = static_cast<std::uint32_t>((ctx.now() - since) / period);
        ++books.timers_fired;
        if (++fired > periods) ++books.wrong_timers;
    }
};
TANDEM_FIELDS(Repeater, since, fired, periods)

struct Meter {
    Books books;
    std::uint32_t readings = 0;
    tandem::TimerId watchdog;
    tandem::Time watchdog_due;
    Repeater settlement;
    bool is_in_phase = false;
    std::vector<std::uint8_t> history;  // Random at first. Each reading overwrites one byte.
    std::uint32_t checksum = 0;

    // Meters are installed within seconds, but must settle evenly over the period. So the first period is a short one.
    void on(tandem::Context& ctx, const Install& install) {
        constexpr std::uint32_t other_bytes = 30;
        history.resize(std::max(install.state_bytes, other_bytes + 1) - other_bytes);
        for (std::size_t place = 0; place < history.size(); place += sizeof(std::uint64_t)) {
            const std::uint64_t noise = ctx.random();
            std::memcpy(&history[place], &noise, std::min(sizeof noise, history.size() - place));
        }
        checksum = sum_of_history();
        const microseconds first_period = random_part_of(ctx, settlement_period);
        settlement.since = ctx.now() + first_period - settlement_period;
        ctx.after(first_period, Tick{});
        reset_watchdog(ctx, long_watchdog);
    }

    void on(tandem::Context& ctx, const Reading& reading) {
        if (reading.number != ++readings || history.empty()) {
            ++books.out_of_turn;
        } else {
            checksum += reading.watt_hours;
            checksum -= std::exchange(history[readings % history.size()], reading.watt_hours);
        }
        reset_watchdog(ctx, reading.is_lively ? short_watchdog : long_watchdog);
        report(ctx, {.number = reading.number, .due = reading.due}, reading.watt_hours);
    }

    void on(tandem::Context& ctx, const Outage& outage) {
        if (ctx.sender() == ctx.self() && ctx.now() < outage.due) ++books.wrong_timers;
        report(ctx, {.number = outage.storm, .is_storm = true, .due = outage.due}, outage.amount());
    }

    static void on(tandem::Context& ctx, Forecast forecast) {
        forecast.outage.due += random_part_of(ctx, 1s);
        ctx.at(forecast.outage.due, forecast.outage);
    }

    void on(tandem::Context& ctx, const Silence& /*silence*/) {
        ++books.timers_fired;
        if (ctx.now() < watchdog_due) ++books.wrong_timers;
        reset_watchdog(ctx, long_watchdog);
    }

    void on(tandem::Context& ctx, const Tick& /*tick*/) {
        settlement.note_firing(ctx, settlement_period, books);
        if (std::exchange(is_in_phase, true)) return;
        settlement = {};
        settlement.start(ctx, settlement_period);
    }

    void on(tandem::Context& ctx, const Audit& /*audit*/) const {
        ctx.reply(Ledger{.books = books,
                         .awaits_timer = std::min(watchdog_due, settlement.due(settlement_period)) <= ctx.now(),
                         .is_intact = !history.empty() && checksum == sum_of_history()});
    }

private:
    [[nodiscard]] std::uint32_t sum_of_history() const {
        return std::accumulate(history.begin(), history.end(), static_cast<std::uint32_t>(history.size()));
    }

    void reset_watchdog(tandem::Context& ctx, microseconds delay) {
        if (watchdog) note_lateness(books, ctx.now() - watchdog_due);
        ctx.cancel(watchdog);
        watchdog = ctx.after(delay, Silence{});
        watchdog_due = ctx.now() + delay;
    }

    void report(tandem::Context& ctx, Cause cause, std::uint32_t amount) {
        const Key key = key_of(ctx);
        cause.meter = key.number;
        books.taken.add({1, amount});
        send_up(ctx, transformer_name(key.district, key.number / meters_per_transformer),
                Report{cause, {1, amount}, static_cast<std::uint16_t>(books.taken.count)});
    }
};
TANDEM_FIELDS(Meter, books, readings, watchdog, watchdog_due, settlement, is_in_phase, history, checksum)

struct Transformer {
    Books books;
    std::array<std::uint16_t, meters_per_transformer> serials{};
    Sum unreported;
    std::uint16_t reports = 0;

    void on(tandem::Context& /*ctx*/, const Install& /*install*/) {}

    void on(tandem::Context& ctx, const Report& report) {
        take_report(books, serials[report.cause.meter % meters_per_transformer], report);
        unreported.add(report.sum);
        if (!report.cause.yields_summary()) return;
        send_up(ctx, feeder_name(key_of(ctx).district, report.cause.meter / meters_per_feeder),
                Report{report.cause, std::exchange(unreported, {}), ++reports});
    }

    void on(tandem::Context& ctx, const Audit& /*audit*/) const {
        ctx.reply(Ledger{.books = books, .unreported = unreported});
    }
};
TANDEM_FIELDS(Transformer, books, serials, unreported, reports)

struct Feeder {
    Books books;
    std::array<std::uint16_t, transformers_per_feeder> serials{};
    Repeater clock;
    std::uint64_t link = 0;

    void on(tandem::Context& ctx, const Install& /*install*/) { clock.start(ctx, feeder_period); }
    void on(tandem::Context& ctx, const Tick& /*tick*/) { clock.note_firing(ctx, feeder_period, books); }

    void on(tandem::Context& ctx, const Report& report) {
        take_report(books, serials[report.cause.meter / meters_per_transformer % transformers_per_feeder], report);
        if (!report.cause.yields_decision()) return;
        Decision decision{report.cause, books.taken.total};
        link = decision.link = decision.link_after(link);
        ctx.emit(decision);
    }

    void on(tandem::Context& ctx, const Audit& /*audit*/) const {
        ctx.reply(Ledger{.books = books, .awaits_timer = clock.due(feeder_period) <= ctx.now(), .link = link});
    }
};
TANDEM_FIELDS(Feeder, books, serials, clock, link)

struct ControlRoom {
    static void on(tandem::Context& ctx, const Announce& announce) {
        if (announce.is_forecast) return ctx.broadcast(announce.prefix, Forecast{announce.outage});
        ctx.broadcast(announce.prefix, announce.outage);
    }
};
TANDEM_FIELDS(ControlRoom)

}  // namespace national

TANDEM_MODULE(types) {
    using namespace national;
    types.process<Meter, Install, Reading, Outage, Forecast, Silence, Tick, Audit>("meter");
    types.process<Transformer, Install, Report, Audit>("transformer");
    types.process<Feeder, Install, Report, Tick, Audit>("feeder");
    types.process<ControlRoom, Announce>("control");
}
