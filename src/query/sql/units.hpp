// What an expression counts, if it comes from a time or a duration. Counts of different units never meet as they are:
// a query converts them or is refused.
#pragma once

#include <optional>
#include <vector>

#include "module/schema/schema.hpp"

namespace tandem::query::sql {

// One count lasts `seconds / counts` seconds. The fraction is reduced.
struct Unit {
    std::int64_t seconds = 1;
    std::int64_t counts = 1;
    friend bool operator==(const Unit&, const Unit&) = default;
};

// From a name such as "1/1000 s" or "60 s since the epoch". Empty for any other type.
std::optional<Unit> unit_of(const schema::Type& type);

struct Measure {
    // None for a plain number. `lag * 1000` has two, since it may be a longer time or the same in a finer unit.
    std::vector<Unit> units;
    bool is_scaled = false;
    std::optional<std::string_view> clock;  // Of a time, as Schema::clock_of gives it.

    // `by` is empty unless the factor is written as a whole number.
    [[nodiscard]] Measure multiplied(std::optional<std::int64_t> by) const;
    [[nodiscard]] Measure divided(std::optional<std::int64_t> by) const;
};

// That of their sum, if their clocks agree. Empty if they have no unit in common.
std::optional<Measure> shared_measure(const Measure& one, const Measure& other);

}  // namespace tandem::query::sql
