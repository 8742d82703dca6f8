// The billing example's table, and all that goes into it and comes out. Clients include this header too.
#pragma once

#include <map>
#include <tandem/tandem.hpp>

namespace billing {

struct Tariffs {
    std::map<std::string, std::uint16_t> cents_per_kwh;  // For each plan.
    std::uint16_t rebate_cents_per_kw = 0;
};
TANDEM_FIELDS(Tariffs, cents_per_kwh, rebate_cents_per_kw)

// To a meter.

struct Connect {
    std::string plan;
};
TANDEM_FIELDS(Connect, plan)

struct Reading {
    std::uint32_t watt_hours = 0;
};
TANDEM_FIELDS(Reading, watt_hours)

// The customer agrees to use so much less in the current event.
struct Pledge {
    std::uint32_t watts = 0;
};
TANDEM_FIELDS(Pledge, watts)

// The reply to a Pledge.
struct Receipt {
    bool counts = false;
};
TANDEM_FIELDS(Receipt, counts)

// To an event: asks every customer to use less, and takes pledges for so long.
struct Call {
    std::chrono::duration<std::uint32_t> window{};
};
TANDEM_FIELDS(Call, window)

// From an event to every meter, and from each meter to its customer.
struct Appeal {
    tandem::Time until;
};
TANDEM_FIELDS(Appeal, until)

// An event's one record.
struct Report {
    std::uint64_t meters = 0;
    std::uint64_t watts = 0;
};
TANDEM_FIELDS(Report, meters, watts)

}  // namespace billing
