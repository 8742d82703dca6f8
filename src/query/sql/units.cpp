#include "query/sql/units.hpp"

#include <algorithm>
#include <charconv>
#include <numeric>

#include "module/schema/walk.hpp"

namespace tandem::query::sql {
namespace {

// A reading that is left out can only lead to a refusal.
Measure scaled_measure(const Measure& before, std::int64_t Unit::*part, std::optional<std::int64_t> by) {
    constexpr std::size_t most_units = 16;
    Measure after{before.units, /*is_scaled=*/true, before.clock};
    for (Unit unit : before.units) {
        if (!by || *by <= 1 || __builtin_mul_overflow(unit.*part, *by, &(unit.*part))) continue;
        const std::int64_t common = std::gcd(unit.seconds, unit.counts);
        unit = {unit.seconds / common, unit.counts / common};
        if (after.units.size() < most_units && std::ranges::count(after.units, unit) == 0) after.units.push_back(unit);
    }
    return after;
}

}  // namespace

std::optional<Unit> unit_of(const schema::Type& type) {
    const std::string_view name = type.name;
    if (!schema::is_number(type) || !(name.ends_with(" s") || name.ends_with(" s since the epoch")))
        return std::nullopt;
    Unit unit;
    const auto [slash, error] = std::from_chars(name.begin(), name.end(), unit.seconds);
    if (error != std::errc{}) return std::nullopt;
    if (*slash == '/') std::from_chars(slash + 1, name.end(), unit.counts);
    return unit;
}

Measure Measure::multiplied(std::optional<std::int64_t> by) const {
    return scaled_measure(*this, &Unit::counts, by);
}

Measure Measure::divided(std::optional<std::int64_t> by) const {
    return scaled_measure(*this, &Unit::seconds, by);
}

std::optional<Measure> shared_measure(const Measure& one, const Measure& other) {
    if (one.units.empty() || other.units.empty()) return one.units.empty() ? other : one;
    Measure shared{one.units, one.is_scaled && other.is_scaled, one.clock ? one.clock : other.clock};
    std::erase_if(shared.units, [&](Unit unit) { return std::ranges::count(other.units, unit) == 0; });
    return shared.units.empty() ? std::nullopt : std::optional(shared);
}

}  // namespace tandem::query::sql
