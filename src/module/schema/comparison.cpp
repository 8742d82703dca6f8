#include "module/schema/comparison.hpp"

#include <set>

#include "module/schema/conversions.hpp"
#include "module/schema/enums.hpp"

namespace tandem::schema {
namespace {

using Effect = Difference::Effect;

std::set<ByteView> choices_of(const Schema& schema, TypeId id) {
    std::set<ByteView> choices;
    for (const auto& [what, on, detail] : schema.remarks()) {
        if (on == id && (what == description::remark::choice || what == description::remark::number_choice))
            choices.insert(detail);
    }
    return choices;
}

// A message that holds a union is always vetted.
bool may_hide_number_choices(const Schema& schema) {
    const auto bears = [&](std::string_view remark) {
        return std::ranges::count(schema.remarks(), remark, &description::Part::name) != 0;
    };
    return bears(description::remark::vetted) && !bears(tells_number_choices_remark);
}

// Each pair of types is visited once, since a type may hold itself.
class Comparison {
public:
    Comparison(const Schema& from, const Schema& to, Drops drops = {}) : from_(from), to_(to), drops_(drops) {}

    bool knows_enums_by_name = false;

    bool identical(TypeId from_id, TypeId to_id) {
        if (!visited_.emplace(from_id, to_id).second) return true;
        const Type& from = from_.type(from_id);
        const Type& to = to_.type(to_id);
        if (from.kind != to.kind || from.size != to.size || (is_number(from) && from.name != to.name)) return false;
        if (retyping(from_id, to_id)) return false;
        if (have_other_enumerators(from_.enum_of(from_id), to_.enum_of(to_id)))
            return knows_enums_by_name && from_.enum_of(from_id)->name == to_.enum_of(to_id)->name;
        return std::ranges::equal(from.parts, to.parts, [&](const auto& earlier, const auto& later) {
            return earlier.name == later.name && identical(earlier.type, later.type);
        });
    }

    std::vector<Difference> differences(TypeId from_id, TypeId to_id) {
        compare(from_id, to_id, {to_.type(to_id).name, {}});
        return std::move(found_);
    }

    // Each pair of integers that `differences` has found in one place.
    std::set<std::pair<TypeId, TypeId>> integers;
    // What it has found for `unwritten_differences`.
    std::vector<Difference> unwritten;

private:
    struct Place {
        std::string path;
        std::string field;
        std::optional<ByteView> initial;  // As in description::Part. Only a field has a default.
    };

    [[nodiscard]] Problem retyping(TypeId from_id, TypeId to_id) const {
        if (!is_number(to_.type(to_id))) return std::nullopt;
        return explain_retyping(from_, from_id, to_, to_id);
    }

    void note(Effect effect, const Place& place, std::string_view what) {
        found_.push_back({effect, fmt::format("{} {}", place.path, what), place.field});
    }

    void note_unwritten(Effect effect, const Place& place, std::string_view what) {
        unwritten.push_back({effect, fmt::format("{} {}", place.path, what), place.field});
    }

    void compare_unnamed_numbers(TypeId from_id, TypeId to_id, const Place& place) {
        const Enum* const from = from_.enum_of(from_id);
        const Enum* const to = to_.enum_of(to_id);
        if (!have_other_enumerators(from, to)) return;
        Input in(place.initial.value_or(ByteView()));
        const std::uint64_t initial = in.left() == 0 ? 0 : read_integer(in, from_.type(from_id), Width::compact);
        if (!place.initial || find_number(*from, initial) != nullptr || renumber(*from, *to, initial))
            return note_unwritten(Effect::doubt, place, "may hold a number that has no name");
        note_unwritten(Effect::loss, place,
                       fmt::format("holds {} by default, which had no name and would change its meaning",
                                   spell_enumerator(*from, initial)));
    }

    void compare_choices(TypeId from_id, TypeId to_id, const Place& place) {
        const std::set<ByteView> later = choices_of(to_, to_id);
        if (later.empty()) return;
        const std::set<ByteView> earlier = choices_of(from_, from_id);
        const bool is_text = to_.type(to_id).kind == Kind::text;
        if (earlier.empty() && (is_text || !may_hide_number_choices(from_)))
            note_unwritten(Effect::loss, {place.path},
                           is_text ? "can no longer be any string" : "can no longer be any number");
        for (const ByteView choice : earlier) {
            if (!later.contains(choice))
                note_unwritten(Effect::loss, {place.path}, "can no longer be " + in_quotes(choice));
        }
    }

    void compare(TypeId from_id, TypeId to_id, const Place& place) {
        const Type& from = from_.type(from_id);
        const Type& to = to_.type(to_id);
        if (is_integer(from) && is_integer(to)) integers.emplace(from_id, to_id);
        if (!converts(from, to)) return note(Effect::unreadable, place, explain_change(from, to));
        if (const Problem change = retyping(from_id, to_id)) return note(Effect::unreadable, place, *change);
        if (from.kind != to.kind || from.size != to.size) note(Effect::none, place, explain_change(from, to));
        if (to.parts.empty()) compare_choices(from_id, to_id, place);
        if (is_integer(to)) compare_unnamed_numbers(from_id, to_id, place);
        if (is_integer(to)) return compare_enums(from_.enum_of(from_id), to_.enum_of(to_id), place);
        if (to.kind == Kind::optional) {
            if (from.kind != Kind::optional) return compare(from_id, to.parts[0].type, place);
            return compare(from.parts[0].type, to.parts[0].type, {place.path, place.field});
        }
        if (!visited_.emplace(from_id, to_id).second) return;
        if (to.kind == Kind::structure) return compare_fields(from, to, place.path);
        if (to.kind == Kind::variant) return compare_alternatives(from, to, place);
        for (std::size_t part = 0; part < to.parts.size(); ++part) {
            compare(from.parts[part].type, to.parts[part].type, {place.path + "[]", place.field});
        }
    }

    void compare_fields(const Type& from, const Type& to, const std::string& path) {
        const auto place_of = [&](const description::Part& field) {
            return Place{path + "." + field.name, from.name + "." + field.name, field.initial};
        };
        for (const auto& field : to.parts) {
            const auto* const earlier = find_field(from, field.name);
            const bool is_kept = earlier != nullptr && !is_dropped(drops_, from, field.name);
            if (!is_kept && !has_default(to_, field.type))
                note_unwritten(Effect::loss, {place_of(field).path}, "has no default, since it is not optional");
            if (earlier == nullptr) {
                note(Effect::none, place_of(field), "is added, with its default");
            } else if (is_kept) {
                compare(earlier->type, field.type, place_of(*earlier));
            }
        }
        for (const auto& field : from.parts) {
            if (find_field(to, field.name) != nullptr || is_dropped(drops_, from, field.name)) continue;
            note(Effect::loss, place_of(field), "is removed");
        }
    }

    void compare_alternatives(const Type& from, const Type& to, const Place& place) {
        for (const auto& earlier : from.parts) {
            if (const auto* const later = find_field(to, earlier.name)) {
                compare(earlier.type, later->type, {place.path + "." + earlier.name, place.field});
            } else {
                note(Effect::loss, place, "can no longer be " + earlier.name);
            }
        }
        for (const auto& later : to.parts) {
            if (find_field(from, later.name) == nullptr) note(Effect::none, place, "can now be " + later.name);
        }
    }

    void compare_enums(const Enum* from, const Enum* to, const Place& place) {
        if ((from == nullptr) != (to == nullptr)) {
            note(Effect::none, place, "keeps its numbers, since only one of the modules names its enumerators");
        }
        if (!have_other_enumerators(from, to)) return;
        for (const auto& [name, number] : from->enumerators) {
            const auto later = renumber(*from, *to, static_cast<std::uint64_t>(number));
            if (!later) {
                note(Effect::loss, place, fmt::format("can no longer be {}", name));
            } else if (const auto now = static_cast<std::int64_t>(*later); now != number) {
                note(Effect::none, place, fmt::format("has {} as {}, which was {}", name, now, number));
            }
        }
    }

    const Schema& from_;
    const Schema& to_;
    Drops drops_;
    std::set<std::pair<TypeId, TypeId>> visited_;
    std::vector<Difference> found_;
};

// The state of the same process type, or the message of the same fingerprint or name.
std::optional<TypeId> successor_of_root(const Schema& from, TypeId root, const Schema& to) {
    for (const Process& earlier : from.processes()) {
        const Process* const later = earlier.state == root ? to.find_process(earlier.name) : nullptr;
        if (later != nullptr) return later->state;
    }
    for (const Message& earlier : from.messages()) {
        const Message* const same = earlier.type == root ? to.find_message(earlier.fingerprint) : nullptr;
        if (same != nullptr) return same->type;
    }
    const std::string& name = from.type(root).name;
    if (std::ranges::count(to.messages(), name, &Message::name) != 1) return std::nullopt;
    return std::ranges::find(to.messages(), name, &Message::name)->type;
}

}  // namespace

const Enum* successor_of_enum(const Schema& from, TypeId root, TypeId id, const Schema& to) {
    std::set<const Enum*> in_its_places;
    if (const std::optional<TypeId> later_root = successor_of_root(from, root, to)) {
        Comparison comparison(from, to);
        comparison.differences(root, *later_root);
        for (const auto& [earlier, later] : comparison.integers) {
            if (earlier == id) in_its_places.insert(to.enum_of(later));
        }
    }
    if (!in_its_places.empty()) return in_its_places.size() == 1 ? *in_its_places.begin() : nullptr;
    const auto namesake = std::ranges::find(to.enums(), from.enum_of(id)->name, &Enum::name);
    return namesake == to.enums().end() ? nullptr : &*namesake;
}

bool identical(const Schema& from, TypeId from_id, const Schema& to, TypeId to_id) {
    return Comparison(from, to).identical(from_id, to_id);
}

bool differ_in_enumerators_only(const Schema& from, TypeId from_id, const Schema& to, TypeId to_id) {
    Comparison comparison(from, to);
    comparison.knows_enums_by_name = true;
    return comparison.identical(from_id, to_id) && !identical(from, from_id, to, to_id);
}

std::vector<Difference> differences(const Schema& from, TypeId from_id, const Schema& to, TypeId to_id, Drops drops) {
    return Comparison(from, to, drops).differences(from_id, to_id);
}

std::vector<Difference> unwritten_differences(const Schema& from, TypeId from_id, const Schema& to, TypeId to_id,
                                              Drops drops) {
    Comparison comparison(from, to, drops);
    comparison.differences(from_id, to_id);
    return std::move(comparison.unwritten);
}

bool has_default(const Schema& schema, TypeId id) {
    const auto has_tag = [&](const description::Part& alternative) {
        const auto is_tag = [&](const description::Part& field) { return choices_of(schema, field.type).size() == 1; };
        const Type& type = schema.type(alternative.type);
        return type.kind == Kind::structure && std::ranges::any_of(type.parts, is_tag);
    };
    std::set<TypeId> seen{id};
    for (std::vector<TypeId> waiting{id}; !waiting.empty();) {
        const TypeId next = waiting.back();
        waiting.pop_back();
        const std::set<ByteView> choices = choices_of(schema, next);
        const Type& type = schema.type(next);
        if (choices.size() > 1 && !choices.contains(type.kind == Kind::text ? "" : "0")) return false;
        if (type.kind != Kind::structure && type.kind != Kind::tuple && type.kind != Kind::variant) continue;
        if (type.kind == Kind::variant && std::ranges::count_if(type.parts, has_tag) > 1) return false;
        // A variant holds its first alternative.
        for (const auto& part : std::span(type.parts).first(type.kind == Kind::variant ? 1 : type.parts.size())) {
            if (seen.insert(part.type).second) waiting.push_back(part.type);
        }
    }
    return true;
}

}  // namespace tandem::schema
