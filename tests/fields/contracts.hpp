// Version 2 puts a new alternative first, and drops `Flat`.
#pragma once

#include <bitset>
#include <tandem/tandem.hpp>

#ifndef VERSION
#define VERSION 1
#endif

template <>
struct tandem::SavedAs<std::bitset<4>> {
    static std::string save(const std::bitset<4>& bits) { return bits.to_string(); }
    static std::bitset<4> load(const std::string& text) { return std::bitset<4>(text); }
};

namespace contracts {

struct Flat {
    std::int32_t cents = 0;
};
TANDEM_FIELDS(Flat, cents)
struct Timed {
    std::tuple<std::int32_t, std::int32_t, std::chrono::weekday> peak;
};
TANDEM_FIELDS(Timed, peak)

#if VERSION == 1
using Tariff = std::variant<std::monostate, Flat, Timed>;
#else
using Tariff = std::variant<std::string, Timed, std::monostate>;
#endif

struct Sign {
    Tariff tariff;
    std::chrono::year_month_day from{};
    std::bitset<4> phases;
    std::string zone = "Europe/Berlin";
};
TANDEM_FIELDS(Sign, tariff, from, phases, zone)

struct Contract {
    Sign terms;
    std::chrono::sys_seconds begins;

    void on(tandem::Context& ctx, const Sign& sign) {
        begins = std::chrono::floor<std::chrono::seconds>(ctx.zone(sign.zone).start_of(sign.from));
        terms = sign;
        ctx.emit(sign);
    }
};
TANDEM_FIELDS(Contract, terms, begins)

}  // namespace contracts
