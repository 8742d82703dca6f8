// The checker of the grid, for one generator's substations. It works from what the clients sent and received alone,
// does no I/O, and throws WrongAnswer at the first thing that no failure-free run could have produced.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/fifo.hpp"
#include "bench/popularity.hpp"
#include "examples/grid/layout.hpp"
#include "examples/grid/messages.hpp"

namespace tandem::bench {

// An input that must bring about a record.
struct Cause {
    grid::Time due;
    std::uint32_t meter = 0;
    std::uint32_t gateway = 0;  // The box that it was first sent to.
};

// Meters, feeders, substations, consoles and devices are each counted from zero here. So are all the processes
// together: first the meters, then the feeders, then the substations.
class GridAccounts {
public:
    GridAccounts(Range substations, std::string_view district, bool grouped);

    [[nodiscard]] std::uint32_t meters() const { return substations_.count * grid::meters_per_substation; }
    [[nodiscard]] std::uint32_t processes() const { return static_cast<std::uint32_t>(accounts_.size()); }
    [[nodiscard]] std::uint32_t feeder_of(std::uint32_t meter) const { return meters() + grid::feeder_number(meter); }
    [[nodiscard]] std::uint32_t process_of_substation(std::uint32_t substation) const {
        return processes() - substations_.count + substation;
    }
    [[nodiscard]] std::uint32_t substation_of(std::uint32_t meter) const {
        return process_of_substation(meter / grid::meters_per_substation);
    }
    [[nodiscard]] const std::string& name(std::uint32_t process) const { return accounts_[process].name; }

    void add_console(std::uint32_t substation);
    void add_device(std::uint32_t meter);
    [[nodiscard]] std::uint32_t devices() const { return static_cast<std::uint32_t>(devices_.size()); }
    [[nodiscard]] std::uint32_t meter_of(std::uint32_t device) const { return devices_[device].meter; }

    void sent_reading(const Cause& cause, std::int64_t watt_hours);
    void sent_command(std::uint32_t device, const Cause& cause, bool connect);

    // Each returns the input behind the record. `data` is the text of the event.
    Cause console_saw(std::size_t console, std::uint64_t number, std::string_view data);
    Cause device_saw(std::uint32_t device, std::uint64_t number, const grid::Switching& switching);

    // Records that some reader has yet to see.
    [[nodiscard]] std::uint64_t awaited() const { return awaited_; }
    [[nodiscard]] std::string describe_awaited() const;

    // Call once nothing is awaited. Empty if the ledger is right. Otherwise what it lacks, which may yet arrive.
    [[nodiscard]] std::string find_shortfall(std::uint32_t process, const grid::Ledger& ledger,
                                             std::uint64_t history) const;
    // The same for a feeder's timer, which sets itself again each second. One that was ever lost has stopped for good,
    // so it must fire between two audits. One that was doubled has fired too often for the `age` of the process.
    [[nodiscard]] std::string await_timer(std::uint32_t process, const grid::Ledger& ledger, Duration age);
    [[nodiscard]] std::uint64_t timers_fired() const { return timers_fired_; }

private:
    // One cache line, because every reading touches three.
    struct alignas(64) Account {
        std::string name;
        std::uint64_t readings = 0;
        std::int64_t total = 0;
        std::uint64_t reading_chain = 0;
        std::uint64_t record_chain = 0;
    };

    struct Output {
        struct Seen {
            Cause cause;
            std::uint64_t text_hash = 0;
            std::uint32_t readers_left = 0;
        };
        std::uint32_t readers = 0;
        std::deque<Cause> undecided;
        std::uint64_t seen_by_all = 0;
        Fifo<Seen> seen_by_some;
    };

    struct Console {
        std::uint32_t substation = 0;
        std::uint64_t seen = 0;
    };

    struct Device {
        std::uint32_t meter = 0;
        std::uint64_t seen = 0;
        Fifo<std::pair<Cause, bool>> commands;
    };

    void take_new_decision(std::uint32_t substation, std::string_view data);

    Range substations_;
    std::vector<Account> accounts_;
    std::vector<Output> outputs_;
    std::vector<Console> consoles_;
    std::vector<Device> devices_;
    std::uint64_t awaited_ = 0;
    std::vector<std::optional<std::uint64_t>> cycles_at_first_audit_;  // By feeder.
    std::uint64_t timers_fired_ = 0;
};

// The start of the keys in one substation's tree.
std::string key_prefix(std::string_view district, bool grouped, std::uint32_t substation);

}  // namespace tandem::bench
