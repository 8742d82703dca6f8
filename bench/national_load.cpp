// The national load's meters and storms, for one generator's share of the feeders.
#include <cmath>

#include "bench/driver.hpp"
#include "bench/lively_meters.hpp"
#include "bench/national_accounts.hpp"
#include "bench/wrong_answer.hpp"

namespace tandem::bench {
namespace {

// Any `count` turns in a row give each place once, and neighbours far apart in time.
std::uint32_t scattered(std::uint64_t turn, std::uint32_t count) {
    constexpr std::uint64_t prime = 2'654'435'761;
    return static_cast<std::uint32_t>(turn % count * prime % count);
}

std::vector<std::uint32_t> regions_of_storms(const Options& options) {
    std::vector<std::uint32_t> regions(options.storms);
    for (std::uint32_t storm = 0; storm < options.storms; ++storm) regions[storm] = region_of_storm(options, storm);
    return regions;
}

class NationalLoad {
public:
    explicit NationalLoad(Driver& driver)
        : driver_(driver),
          options_(driver.options()),
          feeders_(driver.share(substations_of(options_))),
          accounts_(feeders_, options_.district, regions_of_storms(options_), options_.grouped),
          popularity_(substations_of(options_), feeders_, options_.skew, options_.seed),
          lively_(popularity_, accounts_.meters(),
                  static_cast<std::uint32_t>(std::lround(lively_share(options_) * accounts_.meters())),
                  driver.random()) {
        const std::string busiest = national::feeder_name(options_.district, popularity_.busiest());
        driver.name_busiest(options_.grouped ? national::in_group(busiest, popularity_.busiest()) : busiest);
    }

    void run() {
        follow_feeders();
        driver_.send_each("fill the state", accounts_.processes(), [this](std::size_t process) {
            driver_.client(process).send(accounts_.name(static_cast<std::uint32_t>(process)),
                                         national::Install{options_.state_bytes});
        });
        send_load(driver_.await_start());
        driver_.drain([this] { return accounts_.awaited(); }, [this] { return accounts_.describe_awaited(); });
        audit({0, accounts_.process_of_feeder(0)});
        audit({accounts_.process_of_feeder(0), feeders_.count});
    }

private:
    void follow_feeders() {
        for (std::uint32_t feeder = 0; feeder < feeders_.count; ++feeder) {
            const std::uint32_t process = accounts_.process_of_feeder(feeder);
            driver_.client(process).follow(accounts_.name(process), 0,
                                           [this, feeder](const Record& record) { on_record(feeder, record); });
        }
    }

    void on_record(std::uint32_t feeder, const Record& record) {
        const auto decision = record.body.as<national::Decision>();
        if (!decision) throw WrongAnswer("a feeder emitted a {}", record.body.type());
        accounts_.saw_decision(feeder, record.number, *decision);
        const Instant due = driver_.instant(decision->cause.due);
        if (decision->cause.is_storm) return driver_.note_storm_record(due);
        driver_.note_record(due, Role::more, [this, meter = decision->cause.meter] { return way_of(meter); });
    }

    // The meter's number is that in the whole population.
    [[nodiscard]] Slowest::Way way_of(std::uint32_t meter) const {
        return {point_of(national::meter_name(options_.district, meter)),
                point_of(national::transformer_name(options_.district, meter / national::meters_per_transformer)),
                point_of(national::feeder_name(options_.district, meter / national::meters_per_feeder))};
    }

    void send_load(Instant start) {
        Schedule lively(start, static_cast<double>(lively_.size()));
        Schedule all(start, 1.0 * accounts_.meters() / national::seconds_between_readings);
        std::uint64_t turn = driver_.random()() % accounts_.meters();
        driver_.drive([&](Instant limit) {
            for (; all.next() < limit && driver_.has_room(); all.advance())
                send_reading(scattered(turn++, accounts_.meters()), all.next(), /*is_lively=*/false);
            for (; lively.next() < limit && driver_.has_room(); lively.advance())
                send_reading(lively_.next(), lively.next(), /*is_lively=*/true);
            return std::min({all.next(), lively.next(), raise_storms(limit)});
        });
    }

    void send_reading(std::uint32_t meter, Instant due, bool is_lively) {
        const auto watt_hours = static_cast<std::uint8_t>(driver_.random()());
        const national::Cause cause = accounts_.sent_reading(meter, watt_hours, driver_.wall_time(due));
        driver_.send(driver_.client(meter), accounts_.name(meter),
                     national::Reading{cause.number, watt_hours, is_lively, cause.due}, due,
                     cause.yields_summary() ? 2 : 1);
    }

    // Does what the storms need before `limit`, and returns when they next need something.
    Instant raise_storms(Instant limit) {
        const std::span<const Storm> storms = driver_.storms();
        for (; storms_forecast_ < storms.size(); ++storms_forecast_) {
            if (storms[storms_forecast_].kind == StormKind::timers) announce(storms[storms_forecast_]);
        }
        for (; storms_raised_ < storms.size(); ++storms_raised_) {
            const Storm& storm = storms[storms_raised_];
            if (storm.began >= limit) return storm.began;
            const std::uint32_t meters = accounts_.meters_in(storm.region);
            if (storm.kind == StormKind::broadcast) announce(storm);
            for (; storm.kind == StormKind::inputs && outages_sent_ < meters; ++outages_sent_) {
                const Instant due = storm.began + Storm::length * outages_sent_ / meters;
                if (due >= limit || !driver_.has_room()) return due;
                const std::uint32_t meter = accounts_.meter_in(storm.region, scattered(outages_sent_, meters));
                driver_.send_for_storm(driver_.storm_client(meter), accounts_.name(meter),
                                       national::Outage{storm.number, driver_.wall_time(due)}, due);
            }
            outages_sent_ = 0;
            const std::uint32_t reports = meters + meters / national::reports_per_summary;
            driver_.note_messages(storm.began, storm.kind == StormKind::inputs ? reports : meters + reports);
        }
        return Instant::max();
    }

    // One generator does this for all, in all parts.
    void announce(const Storm& storm) {
        if (feeders_.first != 0) return;
        driver_.client(0).send(fmt::format("control/{}room", options_.district),
                               national::Announce{national::prefix_of("meter", options_.district, storm.region),
                                                  {storm.number, driver_.wall_time(storm.began)},
                                                  storm.kind == StormKind::timers});
    }

    void audit(Range processes) {
        driver_.audit(processes.count, [&](std::size_t place, Driver::Audited done) {
            const std::uint32_t process = processes.first + static_cast<std::uint32_t>(place);
            driver_.client(process).send(
                accounts_.name(process), national::Audit{},
                [this, process, done = std::move(done)](const Outcome& outcome) { done(judge(process, outcome)); });
        });
    }

    std::string judge(std::uint32_t process, const Outcome& outcome) {
        const auto ledger = outcome.reply.as<national::Ledger>();
        if (!ledger) throw WrongAnswer("{} did not answer its audit. {}", accounts_.name(process), outcome.detail);
        // A watchdog that was lost shows only so, once a later reading has set another.
        const Duration latest = std::chrono::milliseconds(ledger->books.latest_timer_ms);
        if (latest > options_.patience)
            throw WrongAnswer("a timer of {} had not fired after {} s", accounts_.name(process), in_seconds(latest));
        std::string shortfall = accounts_.find_shortfall(process, *ledger);
        if (shortfall.empty()) driver_.note_timers(ledger->books.timers_fired, latest);
        return shortfall;
    }

    Driver& driver_;
    const Options& options_;
    Range feeders_;
    NationalAccounts accounts_;
    Popularity popularity_;
    LivelyMeters lively_;
    std::size_t storms_forecast_ = 0;
    std::size_t storms_raised_ = 0;
    std::uint32_t outages_sent_ = 0;  // In the storm that is being raised.
};

}  // namespace

void run_national(Driver& driver) {
    NationalLoad(driver).run();
}

}  // namespace tandem::bench
