#include "module/schema/enums.hpp"

#include <algorithm>

#include "module/schema/walk.hpp"

namespace tandem::schema {
namespace {

using description::Enumerator;

std::uint64_t enumerator_bits(const Enumerator& enumerator) {
    return static_cast<std::uint64_t>(enumerator.number);
}

std::optional<std::uint64_t> find_name(const Enum& named, std::string_view name) {
    const auto found = std::ranges::find(named.enumerators, name, &Enumerator::name);
    return found == named.enumerators.end() ? std::nullopt : std::optional(enumerator_bits(*found));
}

std::uint64_t named_bits(const Enum& named) {
    std::uint64_t all = 0;
    for (const Enumerator& enumerator : named.enumerators) {
        if (std::has_single_bit(enumerator_bits(enumerator))) all |= enumerator_bits(enumerator);
    }
    return all;
}

std::optional<std::uint64_t> renumber_flags(const Enum& from, const Enum& to, std::uint64_t bits) {
    std::uint64_t carried = bits & ~named_bits(from);
    if ((carried & named_bits(to)) != 0) return std::nullopt;
    for (const Enumerator& flag : from.enumerators) {
        if (!std::has_single_bit(enumerator_bits(flag)) || (bits & enumerator_bits(flag)) == 0) continue;
        const std::optional<std::uint64_t> later = find_name(to, flag.name);
        if (!later) return std::nullopt;
        carried |= *later;
    }
    return carried;
}

bool is_made_of_named_bits(const Enum& named, std::uint64_t bits) {
    return (bits & ~named_bits(named)) == 0;
}

bool has_no_gaps(const Enum& named) {
    const auto& all = named.enumerators;  // In the order of their numbers.
    return all.empty() || enumerator_bits(all.back()) - enumerator_bits(all.front()) + 1 == all.size();
}

// An operator| proves nothing, since it may be a template for every enum.
bool may_be_plain(const Enum& named) {
    const auto is_mask = [&](const Enumerator& one) { return is_made_of_named_bits(named, enumerator_bits(one)); };
    return has_no_gaps(named) || !std::ranges::all_of(named.enumerators, is_mask);
}

// Whether zero stays zero, each single bit a single bit, and each mask a mask.
bool changes_as_flags_do(const Enum& from, const Enum& to) {
    const auto sort_of = [](std::uint64_t bits) { return std::min(std::popcount(bits), 2); };
    return std::ranges::all_of(from.enumerators, [&](const Enumerator& one) {
        return sort_of(find_name(to, one.name).value_or(enumerator_bits(one))) == sort_of(enumerator_bits(one));
    });
}

// A mask must go bit by bit, or a value that happens to be `all` would gain each new flag. An enumerator of a plain
// enum must go by its name. Where the two ways differ and the enums could be of either kind, there is no answer.
std::optional<std::uint64_t> renumber_named_flags(const Enum& from, const Enum& to, const Enumerator& named) {
    const auto by_name = find_name(to, named.name);
    const auto by_bits = renumber_flags(from, to, enumerator_bits(named));
    if (by_name == by_bits) return by_name;
    if (!is_made_of_named_bits(from, enumerator_bits(named))) return by_name;
    if (!may_be_plain(from) && !may_be_plain(to)) return by_bits;
    if (!changes_as_flags_do(from, to)) return by_name;
    return may_be_plain(from) && may_be_plain(to) ? std::nullopt : by_bits;
}

bool may_be_far_enumerator(const Schema& schema, const Enum& named, std::uint64_t bits) {
    for (const auto& [what, on, detail] : schema.remarks()) {
        std::set<std::uint64_t> numbers;
        if (on == named.type && what == far_numbers_remark && decode_value(detail, numbers))
            return numbers.contains(bits & mask_of(schema, on));
    }
    return true;
}

}  // namespace

const Enumerator* find_number(const Enum& named, std::uint64_t bits) {
    const auto found = std::ranges::find(named.enumerators, bits, enumerator_bits);
    return found == named.enumerators.end() ? nullptr : &*found;
}

std::optional<std::uint64_t> renumber(const Enum& from, const Enum& to, std::uint64_t bits) {
    const Enumerator* const earlier = find_number(from, bits);
    if (earlier != nullptr && !(is_flags(from) && is_flags(to))) return find_name(to, earlier->name);
    if (earlier != nullptr) return renumber_named_flags(from, to, *earlier);
    if (is_flags(from) || is_flags(to)) return renumber_flags(from, to, bits);
    // It may be a union of flags all the same, and must then not keep its number while they move.
    if (is_made_of_named_bits(from, bits) && renumber_flags(from, to, bits) != bits) return std::nullopt;
    return find_number(to, bits) == nullptr ? std::optional(bits) : std::nullopt;
}

std::string spell_enumerator(const Enum& named, std::uint64_t bits) {
    const Enumerator* const found = find_number(named, bits);
    return found != nullptr ? found->name : std::to_string(static_cast<std::int64_t>(bits));
}

std::uint64_t number_named(const Enum& named, std::string_view name) {
    if (const auto bits = find_name(named, name)) return *bits;
    throw BadValue(fmt::format("{} has no {}; it has: {}", named.name, in_quotes(name), names_in(named.enumerators)));
}

bool is_flags(const Enum& named) {
    const std::uint64_t all = named_bits(named);
    const auto fits = [&](const Enumerator& one) {
        return std::popcount(enumerator_bits(one)) <= 1 || enumerator_bits(one) == all;
    };
    return named.has_or || (std::popcount(all) >= 3 && std::ranges::all_of(named.enumerators, fits));
}

void require_enumerator(const Schema& schema, const Enum& named, std::uint64_t bits) {
    const auto number = static_cast<std::int64_t>(bits);
    const bool was_looked_for = number >= detail::lowest_enumerator && number <= detail::highest_enumerator;
    if (find_number(named, bits) != nullptr || is_flags(named)) return;
    if (!was_looked_for && may_be_far_enumerator(schema, named, bits)) return;
    throw BadValue(fmt::format("{} has no number {}; it has: {}", named.name, number, names_in(named.enumerators)));
}

}  // namespace tandem::schema
