#include "bench/grid_accounts.hpp"

#include <boost/json.hpp>

#include "base/hash.hpp"
#include "bench/wrong_answer.hpp"

namespace tandem::bench {
namespace {

grid::Decision parse_decision(std::string_view process, std::string_view data) {
    try {
        std::array<unsigned char, 2048> memory{};
        boost::json::monotonic_resource pool(memory.data(), memory.size());
        const boost::json::value record = boost::json::parse(data, &pool);
        if (record.at("type") != "Decision") throw std::invalid_argument("another type");
        const boost::json::value& body = record.at("body");
        return {.reading_taken_at = grid::Time(Duration(body.at("reading_taken_at").to_number<std::int64_t>())),
                .kilowatts = body.at("kilowatts").to_number<std::uint32_t>(),
                .shed_percent = body.at("shed_percent").to_number<std::uint32_t>(),
                .feeder = body.at("feeder").to_number<grid::Bay>(),
                .first_to_shed = body.at("first_to_shed").to_number<grid::Bay>(),
                .chain = body.at("chain").to_number<std::uint64_t>()};
    } catch (const std::exception&) {
        throw WrongAnswer("{} emitted something that is not a decision: {}", process, data);
    }
}

void require_next(std::string_view process, std::uint64_t& seen, std::uint64_t number) {
    if (number != seen + 1) throw WrongAnswer("a reader of {} got record {} after record {}", process, number, seen);
    seen = number;
}

}  // namespace

std::string key_prefix(std::string_view district, bool grouped, std::uint32_t substation) {
    return grouped ? fmt::format("{{s{}}}{}", substation, district) : std::string(district);
}

GridAccounts::GridAccounts(Range substations, std::string_view district, bool grouped)
    : substations_(substations),
      outputs_(substations.count),
      cycles_at_first_audit_(std::size_t{substations.count} * grid::feeders_per_substation) {
    const auto open_accounts = [&](std::string_view type, std::uint32_t in_each) {
        for (std::uint32_t place = 0; place < substations.count * in_each; ++place) {
            const std::uint32_t number = substations.first * in_each + place;
            accounts_.push_back({grid::process_name(type, {key_prefix(district, grouped, number / in_each), number})});
        }
    };
    open_accounts("meter", grid::meters_per_substation);
    open_accounts("feeder", grid::feeders_per_substation);
    open_accounts("substation", 1);
}

void GridAccounts::add_console(std::uint32_t substation) {
    consoles_.push_back({.substation = substation});
    ++outputs_[substation].readers;
}

void GridAccounts::add_device(std::uint32_t meter) {
    devices_.push_back({.meter = meter});
}

void GridAccounts::sent_reading(const Cause& cause, std::int64_t watt_hours) {
    for (const std::uint32_t process : {cause.meter, feeder_of(cause.meter), substation_of(cause.meter)}) {
        ++accounts_[process].readings;
        accounts_[process].total += watt_hours;
    }
    Account& meter = accounts_[cause.meter];
    meter.reading_chain = grid::extend(meter.reading_chain, watt_hours);
    if (!grid::closes_period(substations_.first * grid::meters_per_substation + cause.meter, meter.readings)) return;
    Output& output = outputs_[cause.meter / grid::meters_per_substation];
    if (output.readers != 0) output.undecided.push_back(cause);
    awaited_ += output.readers;
}

void GridAccounts::sent_command(std::uint32_t device, const Cause& cause, bool connect) {
    devices_[device].commands.push_back({cause, connect});
    ++awaited_;
}

Cause GridAccounts::console_saw(std::size_t console, std::uint64_t number, std::string_view data) {
    const std::uint32_t substation = consoles_[console].substation;
    const std::string& process = name(process_of_substation(substation));
    require_next(process, consoles_[console].seen, number);
    Output& output = outputs_[substation];
    const std::uint64_t place = number - output.seen_by_all - 1;
    if (place == output.seen_by_some.size()) take_new_decision(substation, data);

    Output::Seen& seen = output.seen_by_some[place];
    if (seen.text_hash != hash64(data)) throw WrongAnswer("two readers of {} differ on record {}", process, number);
    const Cause cause = seen.cause;
    if (--seen.readers_left == 0) {
        output.seen_by_some.pop_front();
        ++output.seen_by_all;
    }
    --awaited_;
    return cause;
}

void GridAccounts::take_new_decision(std::uint32_t substation, std::string_view data) {
    Account& account = accounts_[process_of_substation(substation)];
    const grid::Decision decision = parse_decision(account.name, data);
    account.record_chain = grid::seal(account.record_chain, decision);
    if (decision.chain != account.record_chain) {
        throw WrongAnswer("a decision of {} does not follow from the ones before it: {}", account.name, data);
    }
    Output& output = outputs_[substation];
    const auto cause = std::ranges::find(output.undecided, decision.reading_taken_at, &Cause::due);
    if (cause == output.undecided.end()) {
        throw WrongAnswer("{} decided twice on a reading, or on one that was not sent: {}", account.name, data);
    }
    output.seen_by_some.push_back({*cause, hash64(data), output.readers});
    output.undecided.erase(cause);
}

Cause GridAccounts::device_saw(std::uint32_t device, std::uint64_t number, const grid::Switching& switching) {
    Device& reader = devices_[device];
    Account& account = accounts_[reader.meter];
    require_next(account.name, reader.seen, number);
    if (reader.commands.empty()) throw WrongAnswer("{} switched more often than it was told to", account.name);
    const auto [cause, connect] = reader.commands.front();
    if (switching.issued_at != cause.due || switching.connect != connect) {
        throw WrongAnswer("record {} of {} is not the command that was next", number, account.name);
    }
    account.record_chain = grid::seal(account.record_chain, switching);
    if (switching.chain != account.record_chain) {
        throw WrongAnswer("record {} of {} does not follow from the ones before it", number, account.name);
    }
    reader.commands.pop_front();
    --awaited_;
    return cause;
}

std::string GridAccounts::describe_awaited() const {
    for (const Console& console : consoles_) {
        const Output& output = outputs_[console.substation];
        const std::string& process = name(process_of_substation(console.substation));
        if (console.seen < output.seen_by_all + output.seen_by_some.size()) {
            return fmt::format("a console of {} is stuck after record {}, though others are not", process,
                               console.seen);
        }
        if (!output.undecided.empty()) {
            return fmt::format("no console saw {} decide, after record {}, on a reading of {}", process, console.seen,
                               name(output.undecided.front().meter));
        }
    }
    for (const Device& device : devices_) {
        if (!device.commands.empty()) {
            return fmt::format("command {} did not reach the device of {}", device.seen + 1, name(device.meter));
        }
    }
    return {};
}

std::string GridAccounts::find_shortfall(std::uint32_t process, const grid::Ledger& ledger,
                                         std::uint64_t history) const {
    const Account& account = accounts_[process];
    const auto counts = [&] {
        return fmt::format("{} was sent {} readings, and counts {} readings and {} set points", account.name,
                           account.readings, ledger.readings, ledger.set_points);
    };
    if (ledger.out_of_order != 0)
        throw WrongAnswer("{} got {} messages out of turn", account.name, ledger.out_of_order);
    if (std::max(ledger.readings, ledger.set_points) > account.readings) throw WrongAnswer("{}", counts());
    if (std::min(ledger.readings, ledger.set_points) < account.readings) return counts();
    if (ledger.total != account.total) {
        throw WrongAnswer("{} has a total of {} where {} was sent", account.name, ledger.total, account.total);
    }
    if (ledger.reading_chain != account.reading_chain) {
        throw WrongAnswer("{} did not take its readings in the order sent", account.name);
    }
    const std::uint32_t first_substation = process_of_substation(0);
    const bool is_watched = process < first_substation || outputs_[process - first_substation].readers != 0;
    if (is_watched && ledger.record_chain != account.record_chain) {
        throw WrongAnswer("the state of {} does not confirm the records that its readers saw", account.name);
    }
    if (ledger.history < history) throw WrongAnswer("{} lost its history", account.name);
    return {};
}

std::string GridAccounts::await_timer(std::uint32_t process, const grid::Ledger& ledger, Duration age) {
    if (process < meters() || process >= process_of_substation(0)) return {};
    // The first firing can come at once, and the cluster's clock need not quite agree with this one.
    constexpr double slack = 2;
    const double seconds = std::chrono::duration<double>(age).count();
    if (static_cast<double>(ledger.cycles) > seconds + slack) {
        throw WrongAnswer("the timer of {} fired {} times in {:.1f} s", name(process), ledger.cycles, seconds);
    }
    std::optional<std::uint64_t>& first = cycles_at_first_audit_[process - meters()];
    if (!first) first = ledger.cycles;
    if (ledger.cycles <= *first)
        return fmt::format("the timer of {} stopped after {} firings", name(process), ledger.cycles);
    timers_fired_ += ledger.cycles;
    return {};
}

}  // namespace tandem::bench
