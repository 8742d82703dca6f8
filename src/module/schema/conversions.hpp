// The one rule for which changes of type need no upgrade hook: those that can lose nothing, whatever the value.
#pragma once

#include "module/schema/evolution.hpp"
#include "module/schema/walk.hpp"

namespace tandem::schema {

// Looks at the outermost layer only.
inline bool converts(const Type& from, const Type& to) {
    if (to.kind == Kind::optional) return true;
    if (is_number(from) && from.name != to.name) return false;
    if (is_integer(from) && is_integer(to)) return lowest(to) <= lowest(from) && highest(to) >= highest(from);
    if (to.kind == Kind::list) return is_sequence(from);
    if (from.kind != to.kind) return false;
    if (to.kind == Kind::tuple) return to.parts.size() == from.parts.size();
    return from.kind == Kind::floating ? to.size >= from.size : to.size == from.size;
}

inline std::string explain_change(const Type& from, const Type& to) {
    return fmt::format("was {} and is now {}", describe(from), describe(to));
}

// Of two numbers that `converts` accepts: why the same value would mean something else in the second, if it would.
Problem explain_retyping(const Schema& from, TypeId from_id, const Schema& to, TypeId to_id);

inline bool is_dropped(Drops drops, const Type& structure, std::string_view field) {
    return std::ranges::any_of(drops, [&](std::string_view drop) {
        const std::size_t dot = structure.name.size();
        return drop.size() == dot + 1 + field.size() && drop[dot] == '.' && drop.starts_with(structure.name) &&
               drop.ends_with(field);
    });
}

inline std::string explain_removal(const Type& structure, std::string_view field) {
    return fmt::format(
        "the new module has no such field, so its data would be lost. Carry it over with an "
        "upgrade_from<>() hook, or allow the loss with --drop {}.{}",
        structure.name, field);
}

}  // namespace tandem::schema
