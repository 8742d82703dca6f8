// Dates and their parts, which are integers with the units of <tandem/saved_as.hpp>.
#pragma once

#include "module/schema/schema.hpp"

namespace tandem::schema {

// A duration's or a time's unit starts with a digit.
inline bool is_calendar(const Type& type) {
    return type.kind != Kind::structure && !type.name.empty() && type.name.front() > '9';
}

// Whether JSON has it as ISO 8601 text: "2027-01-15", "2027-01" or "--01-15". The others are numbers.
bool is_date(const Type& type);
std::string spell_date(const Type& type, std::uint64_t bits);

// Of any text that `spell_date` gives, whether the calendar has it or not. Throws BadValue.
std::uint64_t read_spelt_date(const Type& type, std::string_view text);

// These throw BadValue unless the calendar has it. Zero passes, since that is what a field holds until it is set.
std::uint64_t parse_date(const Type& type, std::string_view text);
void require_in_calendar(const Type& type, std::uint64_t bits);

}  // namespace tandem::schema
