// What one generator has sent to its feeders of the national load, and the checks of what comes back. It keeps eight
// bytes for a meter. Each check throws WrongAnswer.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "bench/national/messages.hpp"
#include "bench/popularity.hpp"

namespace tandem::bench {

// Meters and feeders count from this generator's first. Processes are its meters, then transformers, then feeders.
class NationalAccounts {
public:
    // Each of the storms, which are given by their regions, must come before the audit.
    NationalAccounts(Range feeders, std::string district, std::vector<std::uint32_t> storms, bool grouped = false);

    [[nodiscard]] std::uint32_t meters() const { return feeders_.count * national::meters_per_feeder; }
    [[nodiscard]] std::uint32_t processes() const { return feeders_.count * national::processes_per_feeder; }
    [[nodiscard]] std::uint32_t process_of_feeder(std::uint32_t feeder) const {
        return processes() - feeders_.count + feeder;
    }
    [[nodiscard]] std::string name(std::uint32_t process) const;
    [[nodiscard]] std::uint32_t meters_in(std::uint32_t region) const;
    [[nodiscard]] std::uint32_t meter_in(std::uint32_t region, std::uint32_t place) const;

    national::Cause sent_reading(std::uint32_t meter, std::uint8_t watt_hours, Time due);
    void saw_decision(std::uint32_t feeder, std::uint64_t record, const national::Decision& decision);
    [[nodiscard]] std::uint64_t awaited() const { return awaited_.size() + awaited_of_storms_; }
    [[nodiscard]] std::string describe_awaited() const;

    // Says what the process has yet to do, or nothing. A feeder's turn comes once its transformers have passed.
    std::string find_shortfall(std::uint32_t process, const national::Ledger& ledger);

private:
    struct Meter {
        std::uint32_t readings = 0;
        std::uint32_t watt_hours = 0;
    };
    struct Feeder {
        std::uint64_t records = 0;
        std::uint64_t link = 0;
        national::Sum unreported;  // By its transformers, at the audit.
    };

    [[nodiscard]] std::uint32_t first_meter() const { return feeders_.first * national::meters_per_feeder; }
    [[nodiscard]] std::uint32_t first_feeder_in(std::uint32_t region) const;
    [[nodiscard]] Range meters_under(std::uint32_t process) const;
    [[nodiscard]] national::Sum sent_to(Range meters) const;
    bool strike_off(const national::Cause& cause);

    Range feeders_;
    std::string district_;
    bool grouped_;
    std::vector<std::uint32_t> storms_;
    std::vector<Meter> sent_;
    std::vector<Feeder> seen_;
    boost::unordered_flat_map<std::pair<std::uint32_t, std::uint32_t>, Time> awaited_;  // By meter and reading.
    std::vector<std::vector<bool>> has_decided_;  // For each storm, by the transformers of its region.
    std::uint64_t awaited_of_storms_ = 0;
};

}  // namespace tandem::bench
