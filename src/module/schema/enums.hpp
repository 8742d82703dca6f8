// An enumerator is known by its name, since its number changes whenever another is put before it.
// Numbers are in two's complement, as read_integer gives them.
#pragma once

#include "module/schema/schema.hpp"

namespace tandem::schema {

// False if either is null, as it is for a plain integer and for any enum of a module built with 0.4.0.
inline bool have_other_enumerators(const Enum* from, const Enum* to) {
    return from != nullptr && to != nullptr && from->enumerators != to->enumerators;
}

// The number that means in `to` what `bits` means in `from`, if there is one. Flags are carried over one by one.
std::optional<std::uint64_t> renumber(const Enum& from, const Enum& to, std::uint64_t bits);

// Null if the number has no name.
const description::Enumerator* find_number(const Enum& named, std::uint64_t bits);
// Its name, or else its number.
std::string spell_enumerator(const Enum& named, std::uint64_t bits);

// A remark that only a gateway's description has, since it comes from debug information. Its `initial` is an encoded
// std::set<std::uint64_t>: the numbers of the enumerators that the compiler did not try, cut to the enum's width.
inline constexpr std::string_view far_numbers_remark = "far numbers";

inline std::uint64_t mask_of(const Schema& schema, TypeId integer) {
    return ~std::uint64_t{0} >> (64 - 8 * schema.type(integer).size);
}

// These throw BadValue.
std::uint64_t number_named(const Enum& named, std::string_view name);
// Lets any number pass if the enum is a set of flags, or if an enumerator of that number could not have been found.
void require_enumerator(const Schema& schema, const Enum& named, std::uint64_t bits);

// Without an operator|, it takes three bits to tell: 0, 1 and 2 are how a plain enum begins.
bool is_flags(const Enum& named);

}  // namespace tandem::schema
