#include "bench/national_accounts.hpp"

#include "bench/wrong_answer.hpp"

namespace tandem::bench {

static_assert(national::reports_per_decision == national::meters_per_transformer,
              "A storm must yield one decision for each transformer.");

NationalAccounts::NationalAccounts(Range feeders, std::string district, std::vector<std::uint32_t> storms, bool grouped)
    : feeders_(feeders),
      district_(std::move(district)),
      grouped_(grouped),
      storms_(std::move(storms)),
      sent_(meters()),
      seen_(feeders.count) {
    for (const std::uint32_t region : storms_)
        awaited_of_storms_ += has_decided_.emplace_back(meters_in(region) / national::meters_per_transformer).size();
}

Range NationalAccounts::meters_under(std::uint32_t process) const {
    if (process < meters()) return {process, 1};
    if (process < process_of_feeder(0))
        return {(process - meters()) * national::meters_per_transformer, national::meters_per_transformer};
    return {(process - process_of_feeder(0)) * national::meters_per_feeder, national::meters_per_feeder};
}

std::string NationalAccounts::name(std::uint32_t process) const {
    const auto placed = [&](std::string name, std::uint32_t meter) {
        return grouped_ ? national::in_group(std::move(name), meter / national::meters_per_feeder) : std::move(name);
    };
    if (const std::uint32_t meter = first_meter() + process; process < meters())
        return placed(national::meter_name(district_, meter), meter);
    const Range under = meters_under(process);
    const std::uint32_t meter = first_meter() + under.first;
    const auto name_of = process < process_of_feeder(0) ? national::transformer_name : national::feeder_name;
    return placed(name_of(district_, meter / under.count), meter);
}

std::uint32_t NationalAccounts::first_feeder_in(std::uint32_t region) const {
    return (region + national::regions - national::region_of(feeders_.first)) % national::regions;
}

std::uint32_t NationalAccounts::meters_in(std::uint32_t region) const {
    const std::uint32_t feeders =
        (feeders_.count + national::regions - 1 - first_feeder_in(region)) / national::regions;
    return feeders * national::meters_per_feeder;
}

std::uint32_t NationalAccounts::meter_in(std::uint32_t region, std::uint32_t place) const {
    const std::uint32_t feeder = first_feeder_in(region) + place / national::meters_per_feeder * national::regions;
    return feeder * national::meters_per_feeder + place % national::meters_per_feeder;
}

national::Cause NationalAccounts::sent_reading(std::uint32_t meter, std::uint8_t watt_hours, Time due) {
    Meter& sent = sent_[meter];
    sent.watt_hours += watt_hours;
    const national::Cause cause{.meter = first_meter() + meter, .number = ++sent.readings, .due = due};
    if (cause.yields_decision()) awaited_[{cause.meter, cause.number}] = due;
    return cause;
}

// Returns whether a decision was awaited for it.
bool NationalAccounts::strike_off(const national::Cause& cause) {
    if (!cause.is_storm) {
        const auto found = awaited_.find({cause.meter, cause.number});
        if (found == awaited_.end() || found->second != cause.due) return false;
        awaited_.erase(found);
        return true;
    }
    const std::uint32_t feeder = cause.meter / national::meters_per_feeder;
    if (cause.number >= storms_.size() || storms_[cause.number] != national::region_of(feeder)) return false;
    const std::uint32_t transformer =
        (feeder - feeders_.first) / national::regions * national::transformers_per_feeder +
        cause.meter % national::meters_per_feeder / national::meters_per_transformer;
    if (!cause.yields_decision() || has_decided_[cause.number][transformer]) return false;
    has_decided_[cause.number][transformer] = true;
    --awaited_of_storms_;
    return true;
}

void NationalAccounts::saw_decision(std::uint32_t feeder, std::uint64_t record, const national::Decision& decision) {
    const auto require = [&](bool holds, std::string_view fault) {
        if (!holds) throw WrongAnswer("record {} of {} {}", record, name(process_of_feeder(feeder)), fault);
    };
    Feeder& seen = seen_[feeder];
    require(record == ++seen.records, "came out of turn");
    seen.link = decision.link_after(seen.link);
    require(decision.link == seen.link, "does not extend the chain of its records");
    require(decision.cause.meter / national::meters_per_feeder == feeders_.first + feeder && strike_off(decision.cause),
            "is a decision that nothing called for");
}

std::string NationalAccounts::describe_awaited() const {
    if (awaited_.empty()) return "All of those are the storms'.";
    const auto [meter, reading] = awaited_.begin()->first;
    return fmt::format("One is for reading {} of {}.", reading, name(meter - first_meter()));
}

national::Sum NationalAccounts::sent_to(Range meters) const {
    national::Sum sum;
    for (const Meter& meter : std::span(sent_).subspan(meters.first, meters.count))
        sum.add({meter.readings, meter.watt_hours});
    const std::uint32_t region = national::region_of(feeders_.first + meters.first / national::meters_per_feeder);
    for (std::uint32_t storm = 0; storm < storms_.size(); ++storm) {
        if (storms_[storm] == region)
            sum.add({meters.count, std::uint64_t{meters.count} * national::Outage{.storm = storm}.amount()});
    }
    return sum;
}

std::string NationalAccounts::find_shortfall(std::uint32_t process, const national::Ledger& ledger) {
    const auto require = [&](bool holds, std::string_view fault) {
        if (!holds) throw WrongAnswer("{} {}", name(process), fault);
    };
    require(ledger.books.out_of_turn == 0, "took a reading or a report out of turn");
    require(ledger.books.wrong_timers == 0, "had a timer that fired early, twice, or after it was cancelled");
    require(ledger.is_intact, "has lost or changed its history");

    const Range under = meters_under(process);
    Feeder& feeder = seen_[under.first / national::meters_per_feeder];
    const national::Sum sent = sent_to(under);
    national::Sum taken = ledger.books.taken;
    if (process >= process_of_feeder(0)) {
        require(ledger.link == feeder.link, "does not confirm the records that were read");
        taken.add(feeder.unreported);
    }
    if (taken != sent) {
        const std::string fault =
            fmt::format("should count {} readings and outages that add up to {}, and has {} and {}", sent.count,
                        sent.total, taken.count, taken.total);
        require(taken.count < sent.count, fault);
        return fmt::format("{} {}", name(process), fault);
    }
    if (ledger.awaits_timer) return name(process) + " has a timer that is due and does not fire";
    feeder.unreported.add(ledger.unreported);
    return {};
}

}  // namespace tandem::bench
