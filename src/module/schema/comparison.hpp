// Compares the types of two versions of a module, with no value at hand.
#pragma once

#include <vector>

#include "module/schema/evolution.hpp"

namespace tandem::schema {

// A module with TypeScript bears this if it has a `number_choice` for every union of numbers. Those of 0.6.0 have none.
inline constexpr std::string_view tells_number_choices_remark = "tells number choices";

// The same fields, units and enumerators, in the same order. Structs may have other names.
bool identical(const Schema& from, TypeId from_id, const Schema& to, TypeId to_id);
// Whether they differ only in the enumerators of enums that have kept their names.
bool differ_in_enumerators_only(const Schema& from, TypeId from_id, const Schema& to, TypeId to_id);

// What the enum `id`, within a state or message of the type `root`, has become in `to`: the enum in the same place, or
// else the one of the same name. Null if there is none, or if its places have gone to different ones.
const Enum* successor_of_enum(const Schema& from, TypeId root, TypeId id, const Schema& to);

struct Difference {
    enum class Effect : std::uint8_t {
        none,        // Every value is carried over.
        doubt,       // Only a trial of each value can tell.
        loss,        // Some values would lose data.
        unreadable,  // The types do not convert.
    };
    Effect effect = Effect::none;
    std::string text;   // Such as "Meter.count was uint8 and is now string".
    std::string field;  // What --drop would call the innermost field that holds it.
};

// What matching by name meets on the way from one type to the other. It passes over the fields in `drops`.
std::vector<Difference> differences(const Schema& from, TypeId from_id, const Schema& to, TypeId to_id, Drops drops);
// What that leaves out, since replays depend on it: values that the types allow without naming them. These are an
// enum's other numbers, defaults, and a string's choices. `field` is empty if dropping the field would not help.
std::vector<Difference> unwritten_differences(const Schema& from, TypeId from_id, const Schema& to, TypeId to_id,
                                              Drops drops);

// False if what a field of this type holds when nothing has set it is none of its values, as with a union of strings.
bool has_default(const Schema& schema, TypeId id);

}  // namespace tandem::schema
