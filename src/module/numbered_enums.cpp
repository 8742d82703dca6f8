#include "module/numbered_enums.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>

#include <tandem/encoding.hpp>
#include <tandem/names.hpp>

#include "module/elf_file.hpp"
#include "module/schema/enums.hpp"

namespace tandem {
namespace {

// As debug information has it.
std::string without_anonymous_namespaces(std::string name) {
    for (const char* anonymous : {"{anonymous}::", "(anonymous namespace)::"}) boost::erase_all(name, anonymous);
    return name;
}

// An enum that a state or a message holds.
struct StoredEnum {
    std::string name;
    std::uint64_t mask = 0;
    std::span<const description::Enumerator> described;

    // Null if the description has no name for the number.
    [[nodiscard]] const description::Enumerator* find(std::uint64_t bits) const {
        const auto found = std::ranges::find_if(described, [&](const description::Enumerator& one) {
            return ((static_cast<std::uint64_t>(one.number) ^ bits) & mask) == 0;
        });
        return found == described.end() ? nullptr : &*found;
    }
};

// With those that have no enumerator among the numbers that the compiler tries. A module without remarks leaves these
// out, so they count as its own if the `other` module has them.
std::vector<StoredEnum> stored_enums(const schema::Schema& schema, const schema::Schema& other) {
    std::vector<StoredEnum> stored;
    const auto add = [&](const schema::Schema& in, schema::TypeId type, const std::string& name,
                         std::span<const description::Enumerator> described) {
        StoredEnum one{without_anonymous_namespaces(name), mask_of(in, type), described};
        if (&in == &schema || std::ranges::count(stored, one.name, &StoredEnum::name) == 0) stored.push_back(one);
    };
    const auto add_unlisted = [&](const schema::Schema& in) {
        for (const auto& [what, type, name] : in.remarks()) {
            if (what == description::remark::unlisted_enum) add(in, type, name, {});
        }
    };
    for (const schema::Enum& one : schema.enums()) add(schema, one.type, one.name, one.enumerators);
    add_unlisted(schema.has_remarks() ? schema : other);
    return stored;
}

using Numbers = std::map<std::string, std::uint64_t>;

using NumbersByEnum = std::map<std::string, Numbers>;

// What the debug information says of a module's stored enums.
struct Declared {
    struct Alias {
        std::string of_enum;
        std::string name;
        std::string first_name;  // Of its number, which is the one that the description has.
    };

    NumbersByEnum all;
    NumbersByEnum far;  // The description has no name for these numbers.
    std::vector<Alias> aliases;
};

Declared declared_in(DescribedFile file, const schema::Schema& other) {
    Declared found;
    const std::vector<StoredEnum> stored_ones = stored_enums(file.schema, other);
    for (const ElfEnum& declared : ElfFile(file.content).enums()) {
        for (const StoredEnum& stored : stored_ones) {
            if (stored.name != declared.name) continue;
            for (const auto& [name, bits] : declared.enumerators) {
                found.all[declared.name][name] = bits;
                const description::Enumerator* const described = stored.find(bits);
                if (described == nullptr) {
                    found.far[declared.name][name] = bits;
                } else if (described->name != name) {
                    found.aliases.push_back({declared.name, name, described->name});
                }
            }
        }
    }
    return found;
}

// The enum of the same name, or else one with that enumerator. Null if there is none.
const Numbers* successor_of(const NumbersByEnum& next, const std::string& of_enum, const std::string& enumerator) {
    auto found = next.find(of_enum);
    if (found == next.end())
        found = std::ranges::find_if(next, [&](const auto& one) { return one.second.contains(enumerator); });
    return found != next.end() && found->second.contains(enumerator) ? &found->second : nullptr;
}

// A value follows the first name of its number, which is wrong if it was meant as the alias and the two now part. An
// alias that only marks an end of the enum, as `last` does, means no value.
bool parts_from_first_name(const Declared::Alias& alias, const Numbers& before, const Numbers& after) {
    const std::uint64_t number = after.at(alias.first_name);
    const auto later = after.find(alias.name);
    if (later != after.end() && later->second == number) return false;
    const auto is_new_alias = [&](const Numbers::value_type& one) {
        const auto earlier = before.find(one.first);
        return one.second == number && (earlier == before.end() || earlier->second != before.at(alias.name));
    };
    const auto marks = [&](const std::string& name, auto is_beyond) {
        const auto is_end_of = [&](const Numbers& numbers) {
            return numbers.contains(name) && std::ranges::none_of(numbers, [&](const Numbers::value_type& one) {
                       return is_beyond(static_cast<std::int64_t>(one.second),
                                        static_cast<std::int64_t>(numbers.at(name)));
                   });
        };
        return is_end_of(before) && is_end_of(after);
    };
    const auto is_marker = [&](const std::string& name) {
        return marks(name, std::less()) || marks(name, std::greater());
    };
    if (std::ranges::any_of(after, [&](const auto& one) { return is_new_alias(one) && !is_marker(one.first); }))
        return true;
    return later != after.end() && !is_marker(alias.name);
}

schema::Problem check_aliases(const Declared& running, const Declared& next, schema::Drops drops) {
    for (const Declared::Alias& alias : running.aliases) {
        const Numbers* const after = successor_of(next.all, alias.of_enum, alias.first_name);
        if (after == nullptr || !parts_from_first_name(alias, running.all.at(alias.of_enum), *after)) continue;
        if (schema::is_dropped(drops, fmt::format("{}.{}", alias.of_enum, alias.name))) continue;
        return fmt::format(
            "{0}::{1} and {2} would no longer be the same, and a stored value would become {2}, which was declared "
            "first. Keep them equal, or add --drop {0}.{1} if no value means it",
            alias.of_enum, alias.name, alias.first_name);
    }
    return std::nullopt;
}

// An enum may have been renamed, and is then known only by its enumerators.
bool keeps_number(const NumbersByEnum& next, const std::string& of_enum, const Numbers::value_type& far) {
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

std::string describe_with_far_numbers(DescribedFile file) {
    description::Module module;
    if (!file.schema.has_remarks() || file.schema.enums().empty() || !decode_value(file.schema.encoded(), module))
        return file.schema.encoded();
    Declared declared = declared_in(file, file.schema);
    for (const schema::Enum& described : file.schema.enums()) {
        const std::string name = without_anonymous_namespaces(described.name);
        if (!declared.all.contains(name)) continue;
        std::set<std::uint64_t> numbers;
        for (const auto& far : declared.far[name]) numbers.insert(far.second & mask_of(file.schema, described.type));
        module.types.back().parts.push_back(
            {std::string(schema::far_numbers_remark), described.type, encode_value(numbers)});
    }
    return encode_value(module);
}

bool stores_enums(const schema::Schema& schema) {
    return !stored_enums(schema, schema).empty();
}

schema::Problem check_enums_of_0_4(ByteView file_content, const schema::Schema& other) {
    for (const ElfEnum& declared : ElfFile(file_content).enums()) {
        for (const schema::Enum& described : other.enums()) {
            if (without_anonymous_namespaces(described.name) != declared.name) continue;
            for (const auto& enumerator : described.enumerators) {
                if (!contradicts(declared, enumerator, mask_of(other, described.type))) continue;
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
    const Declared earlier = declared_in(running, next.schema);
    if (earlier.far.empty() && earlier.aliases.empty()) return std::nullopt;
    const Declared later = declared_in(next, running.schema);
    for (const auto& [of_enum, numbers] : earlier.far) {
        for (const auto& far : numbers) {
            const std::string drop = fmt::format("{}.{}", of_enum, far.first);
            if (keeps_number(later.all, of_enum, far) || schema::is_dropped(drops, drop)) continue;
            return fmt::format(
                "{}::{} would no longer be {}, and an enumerator outside {} to {} is stored by its number. "
                "Keep that number, or add --drop {} if nothing holds it",
                of_enum, far.first, static_cast<std::int64_t>(far.second), detail::lowest_enumerator,
                detail::highest_enumerator, drop);
        }
    }
    return check_aliases(earlier, later, drops);
}

}  // namespace tandem
