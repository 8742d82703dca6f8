// The grid's meters, operators, consoles and field devices, for one generator's share of the substations.
#include "bench/driver.hpp"
#include "bench/grid_accounts.hpp"
#include "bench/wrong_answer.hpp"

namespace tandem::bench {
namespace {

constexpr std::uint64_t messages_per_reading = 4;
constexpr std::uint64_t messages_per_command = 2;

class GridLoad {
public:
    explicit GridLoad(Driver& driver)
        : driver_(driver),
          options_(driver.options()),
          all_substations_(substations_of(options_)),
          substations_(driver.share(all_substations_)),
          meters_{substations_.first * grid::meters_per_substation, substations_.count * grid::meters_per_substation},
          accounts_(substations_, options_.district, options_.grouped),
          popularity_(all_substations_ * grid::meters_per_substation, meters_, options_.skew, options_.seed) {
        const std::uint32_t busiest = popularity_.busiest() - meters_.first;
        if (busiest < meters_.count) driver.name_busiest(accounts_.name(accounts_.substation_of(busiest)));
    }

    void run() {
        began_ = steady_now();
        connect_devices();
        driver_.send_each("fill the state", accounts_.processes(), [this](std::size_t place) {
            const auto process = static_cast<std::uint32_t>(place);
            driver_.client(process).send(accounts_.name(process), grid::Backfill{history_of(process)});
        });
        connect_consoles();
        send_load(driver_.await_start());
        driver_.drain([this] { return accounts_.awaited(); }, [this] { return accounts_.describe_awaited(); });
        driver_.audit(accounts_.processes(), [this](std::size_t process, Driver::Audited done) {
            audit(static_cast<std::uint32_t>(process), std::move(done));
        });
        driver_.note_timers(accounts_.timers_fired());
    }

private:
    // The large states are those of substations, evenly spaced.
    [[nodiscard]] std::uint32_t history_of(std::uint32_t process) const {
        const std::uint32_t first = accounts_.process_of_substation(0);
        const std::uint64_t number = std::uint64_t{substations_.first} + process - first;
        const bool is_large = process >= first && number * options_.large % all_substations_ < options_.large;
        return (is_large ? options_.large_bytes : options_.state_bytes) / std::uint32_t{sizeof(float)};
    }

    void connect_consoles() {
        Consoles& consoles =
            driver_.open_consoles([this](std::size_t console, const rest::Event& event, Instant since) {
                if (!event.name.empty() || !event.id)
                    throw WrongAnswer("a console got `{}`: {}", event.name, event.data);
                note_record(accounts_.console_saw(console, *event.id, event.data), since);
            });
        for (std::uint32_t console = 0; console < options_.consoles; ++console) {
            const std::uint32_t substation = console % all_substations_ - substations_.first;
            if (substation >= substations_.count) continue;
            accounts_.add_console(substation);
            consoles.add(accounts_.name(accounts_.process_of_substation(substation)));
        }
    }

    // A device reads through the client that carries its commands.
    void connect_devices() {
        const std::uint32_t count = std::min(driver_.share(options_.devices).count, meters_.count);
        for (std::uint32_t device = 0; device < count; ++device) {
            const std::uint32_t meter = share_of(meters_.count, device, count).first;
            accounts_.add_device(meter);
            Client& client = driver_.client(accounts_.substation_of(meter));
            client.follow(accounts_.name(meter), 0, [this, device, meter](const Record& record) {
                const auto switching = record.body.as<grid::Switching>();
                if (!switching) throw WrongAnswer("{} emitted a {}", accounts_.name(meter), record.body.type());
                note_record(accounts_.device_saw(device, record.number, *switching), {});
            });
        }
    }

    void note_record(const Cause& cause, Instant reader_since) {
        const Footprint* const fault = driver_.footprint();
        Role role = Role::more;
        if (fault != nullptr && !fault->boxes[cause.gateway] && reader_since < fault->at) {
            role = std::max({fault->role_for(accounts_.name(cause.meter)),
                             fault->role_for(accounts_.name(accounts_.feeder_of(cause.meter))),
                             fault->role_for(accounts_.name(accounts_.substation_of(cause.meter)))});
        }
        driver_.note_record(driver_.instant(cause.due), role);
    }

    void send_load(Instant start) {
        Schedule readings(start, options_.rate / messages_per_reading * popularity_.share());
        Schedule commands(start, accounts_.devices() == 0 ? 0 : options_.commands / options_.parts / options_.threads);
        driver_.drive([&](Instant limit) {
            for (; commands.next() < limit && driver_.has_room(); commands.advance()) send_command(commands.next());
            for (; readings.next() < limit && driver_.has_room(); readings.advance()) send_reading(readings.next());
            return std::min(readings.next(), commands.next());
        });
    }

    // On average just under the ratings, so that some transformers shed load and some do not.
    void send_reading(Instant due) {
        const std::uint32_t meter = popularity_.draw(driver_.random());
        const std::uint64_t noise = driver_.random()();
        const grid::Reading reading{.watt_hours = static_cast<std::int64_t>(noise % 560),
                                    .taken_at = driver_.wall_time(due),
                                    .volts = 225 + static_cast<double>(noise >> 32U) / 4.3e8,
                                    .hertz = 49.9 + static_cast<double>(noise & 0xFFFFFFFFU) / 2.1e10};
        Client& client = driver_.client(meter);
        accounts_.sent_reading({reading.taken_at, meter, static_cast<std::uint32_t>(client.endpoint())},
                               reading.watt_hours);
        driver_.send(client, accounts_.name(meter), reading, due, messages_per_reading);
    }

    void send_command(Instant due) {
        const auto device = static_cast<std::uint32_t>(driver_.random()() % accounts_.devices());
        const std::uint32_t meter = accounts_.meter_of(device);
        const std::uint32_t substation = accounts_.substation_of(meter);
        const grid::Command command{accounts_.name(meter), driver_.random()() % 4 != 0, driver_.wall_time(due)};
        Client& client = driver_.client(substation);
        accounts_.sent_command(device, {command.issued_at, meter, static_cast<std::uint32_t>(client.endpoint())},
                               command.connect);
        driver_.send(client, accounts_.name(substation), command, due, messages_per_command);
    }

    void audit(std::uint32_t process, Driver::Audited done) {
        const std::string& name = accounts_.name(process);
        driver_.client(process).send(name, grid::Audit{}, [&, process, done = std::move(done)](const Outcome& outcome) {
            const auto ledger = outcome.reply.as<grid::Ledger>();
            if (!ledger) throw WrongAnswer("{} did not answer its audit. {}", name, outcome.detail);
            const std::string shortfall = accounts_.find_shortfall(process, *ledger, history_of(process));
            done(shortfall.empty() ? accounts_.await_timer(process, *ledger, steady_now() - began_) : shortfall);
        });
    }

    Driver& driver_;
    const Options& options_;
    std::uint32_t all_substations_;
    Range substations_;
    Range meters_;
    GridAccounts accounts_;
    Popularity popularity_;
    Instant began_;
};

}  // namespace

void run_grid(Driver& driver) {
    GridLoad(driver).run();
}

}  // namespace tandem::bench
