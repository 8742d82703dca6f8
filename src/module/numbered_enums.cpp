#include "module/numbered_enums.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>

#include <tandem/names.hpp>

#include "module/elf_file.hpp"

namespace tandem {
namespace {

// As debug information has it.
std::string without_anonymous_namespaces(std::string name) {
    for (const char* anonymous : {"{anonymous}::", "(anonymous namespace)::"}) boost::erase_all(name, anonymous);
    return name;
}

std::uint64_t mask_of(const schema::Schema& schema, const schema::Enum& described) {
    return ~std::uint64_t{0} >> (64 - 8 * schema.type(described.type).size);
}

using Numbers = std::map<std::string, std::uint64_t>;

// Of each enum that the module describes, by name: all its enumerators, or only those that the description lacks.
std::map<std::string, Numbers> enumerators_of(DescribedFile file, bool only_far) {
    std::map<std::string, Numbers> enums;
    for (const ElfEnum& declared : ElfFile(file.content).enums()) {
        for (const schema::Enum& described : file.schema.enums()) {
            if (without_anonymous_namespaces(described.name) != declared.name) continue;
            const std::uint64_t mask = mask_of(file.schema, described);
            for (const auto& [name, bits] : declared.enumerators) {
                const auto has_number = [&, bits = bits](const description::Enumerator& one) {
                    return ((static_cast<std::uint64_t>(one.number) ^ bits) & mask) == 0;
                };
                if (!only_far || std::ranges::none_of(described.enumerators, has_number))
                    enums[declared.name][name] = bits;
            }
        }
    }
    return enums;
}

// An enum may have been renamed, and is then known only by its enumerators.
bool keeps_number(const std::map<std::string, Numbers>& next, const std::string& of_enum,
                  const Numbers::value_type& far) {
    const auto has_it = [&](const auto& one) { return std::ranges::count(one.second, far) != 0; };
    if (const auto namesake = next.find(of_enum); namesake != next.end()) return has_it(*namesake);
    return std::ranges::any_of(next, has_it) ||
           std::ranges::none_of(next, [&](const auto& one) { return one.second.contains(far.first); });
}

bool contradicts(const ElfEnum& declared, const description::Enumerator& described, std::uint64_t mask) {
    const auto has_number = [&](const auto& one) {
        return ((one.second ^ static_cast<std::uint64_t>(described.number)) & mask) == 0;
    };
    const auto namesake = declared.enumerators.find(described.name);
    return namesake != declared.enumerators.end() ? !has_number(*namesake)
                                                  : std::ranges::any_of(declared.enumerators, has_number);
}

}  // namespace

schema::Problem check_enums_of_0_4(ByteView file_content, const schema::Schema& other) {
    for (const ElfEnum& declared : ElfFile(file_content).enums()) {
        for (const schema::Enum& described : other.enums()) {
            if (without_anonymous_namespaces(described.name) != declared.name) continue;
            for (const auto& enumerator : described.enumerators) {
                if (!contradicts(declared, enumerator, mask_of(other, described))) continue;
                return fmt::format(
                    "{}::{} would change its meaning, because one of the two modules was built with Tandem 0.4.0, "
                    "which knew enumerators only by number. Build that module's source again with this version, and "
                    "deploy it first",
                    described.name, enumerator.name);
            }
        }
    }
    return std::nullopt;
}

schema::Problem check_far_enumerators(DescribedFile running, DescribedFile next, schema::Drops drops) {
    const auto far_ones = enumerators_of(running, /*only_far=*/true);
    if (far_ones.empty()) return std::nullopt;
    const auto later = enumerators_of(next, /*only_far=*/false);
    for (const auto& [of_enum, numbers] : far_ones) {
        for (const auto& far : numbers) {
            const std::string drop = fmt::format("{}.{}", of_enum, far.first);
            if (keeps_number(later, of_enum, far) || schema::is_dropped(drops, drop)) continue;
            return fmt::format(
                "{}::{} would no longer be {}, and an enumerator outside {} to {} is stored by its number. "
                "Keep that number, or add --drop {} if nothing holds it",
                of_enum, far.first, static_cast<std::int64_t>(far.second), detail::lowest_enumerator,
                detail::highest_enumerator, drop);
        }
    }
    return std::nullopt;
}

}  // namespace tandem
