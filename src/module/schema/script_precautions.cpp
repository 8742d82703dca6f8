#include "module/schema/script_precautions.hpp"

#include <set>
#include <tandem/encoding.hpp>

#include "module/schema/comparison.hpp"
#include "module/schema/conversions.hpp"
#include "module/schema/numbered_members.hpp"
#include "module/schema/pairing.hpp"
#include "module/schema/shared_objects.hpp"
#include "module/schema/waits.hpp"

namespace tandem::schema {
namespace {

// script/compiler/project.ts has the same list.
constexpr std::string_view patterns_of_copies =
    "the running module keeps copies of TypeScript's objects, and this one shares them, as Node does. Look for four "
    "patterns in the program:\n"
    "  1. It changes a stored object, and makes the same change again inside ctx.state. That now counts twice.\n"
    "  2. It keeps a result of ctx.state to compare with a later one. The result now follows the process.\n"
    "  3. It fills one object afresh for each entry of a collection. All entries are now that one object.\n"
    "  4. It puts one object, or a module's constant, in two places, and changes one. Both now change, or the write "
    "throws.\n"
    "Where the program meant a copy, make one, as in { ...order }. Also, a stored object now keeps its own order of "
    "keys,\nwhile a message has that of its type, so compare their fields and not their JSON. A handler that is "
    "already\nwaiting ends with copies. Then deploy with --shared-objects (over HTTP, shared_objects=true)";

// Every module with TypeScript describes Tandem's own structs, whether or not it uses them.
bool describes(const Schema& schema, std::string_view name) {
    description::Module module;
    return decode_value(schema.encoded(), module) && std::ranges::count(module.types, name, &Type::name) != 0;
}

bool is_from_typescript(const Schema& schema) {
    return describes(schema, "WaitingHandler") && describes(schema, "AwaitEnded");
}

bool stores_bare_members(const Schema& schema) {
    return std::ranges::any_of(schema.remarks(), [&](const description::Part& remark) {
        return remark.name == numbered_member_remark ||
               (remark.name == description::remark::number_choice && schema.enum_of(remark.type) == nullptr);
    });
}

bool has_notes(const Schema& schema, const Process& process) {
    return std::ranges::any_of(schema.type(process.state).parts,
                               [&](const auto& field) { return is_notes(schema, field); });
}

bool holds_objects(const Schema& schema, TypeId id) {
    const Type& type = schema.type(id);
    if (type.kind != Kind::optional) return type.kind > Kind::text || !type.name.empty();  // A Date has a unit.
    return holds_objects(schema, type.parts[0].type);
}

// By its name, or else by its place.
const description::Part* counterpart_in(const Type& to, const description::Part& part, std::size_t place) {
    if (!part.name.empty()) return find_field(to, part.name);
    return place < to.parts.size() ? &to.parts[place] : nullptr;
}

void find_resets(const DeployPlan& plan, TypeId from_id, TypeId to_id, std::set<std::pair<TypeId, TypeId>>& seen,
                 Lines& lines) {
    const Type& from = plan.running.type(from_id);
    const Type& to = plan.next.type(to_id);
    if (!seen.emplace(from_id, to_id).second) return;
    if (to.kind == Kind::optional && from.kind != to.kind)
        return find_resets(plan, from_id, to.parts[0].type, seen, lines);
    for (std::size_t place = 0; place < from.parts.size(); ++place) {
        const description::Part& part = from.parts[place];
        const description::Part* const later = counterpart_in(to, part, place);
        if (later == nullptr) continue;
        if (!is_dropped(plan.drops, from, part.name) || !holds_objects(plan.running, part.type)) {
            find_resets(plan, part.type, later->type, seen, lines);
        } else if (std::ranges::any_of(differences(plan.running, part.type, plan.next, later->type, {}),
                                       [](const Difference& one) { return one.effect >= Difference::Effect::loss; })) {
            add_once(lines, fmt::format("{0}.{1} cannot be reset, because other places may share its objects. Give the "
                                        "field a new name, and keep --drop {0}.{1}",
                                        from.name, part.name));
        }
    }
}

// What a value of the type may be, since a journal has no mark for an optional or a union. Only a union's have names.
std::vector<description::Part> alternatives_of(const Schema& schema, TypeId id) {
    const Type& type = schema.type(id);
    if (type.kind == Kind::optional) return alternatives_of(schema, type.parts[0].type);
    return type.kind == Kind::variant ? type.parts : std::vector<description::Part>{{"", id}};
}

bool is_number(const Type& type) {
    return type.kind > Kind::boolean && type.kind < Kind::text;
}

// Adds each field that has a number which the later type would take in another unit. `field` holds these two types.
void find_new_units(const DeployPlan& plan, const std::string& field, TypeId from_id, TypeId to_id,
                    std::set<std::pair<TypeId, TypeId>>& seen, Lines& fields) {
    const std::vector<description::Part> laters = alternatives_of(plan.next, to_id);
    for (const description::Part& earlier : alternatives_of(plan.running, from_id)) {
        const Type& from = plan.running.type(earlier.type);
        std::set<std::string_view> units;
        for (const description::Part& later : laters) {
            const Type& to = plan.next.type(later.type);
            if (is_number(to)) units.insert(to.name);
            const bool are_other_structs = from.kind == Kind::structure && !earlier.name.empty() &&
                                           !later.name.empty() && earlier.name != later.name;
            if (from.kind != to.kind || are_other_structs || !seen.emplace(earlier.type, later.type).second) continue;
            for (std::size_t place = 0; const description::Part& part : from.parts) {
                const std::string holder = from.kind == Kind::structure ? from.name + "." + part.name : field;
                if (const description::Part* const its = counterpart_in(to, part, place++))
                    find_new_units(plan, holder, part.type, its->type, seen, fields);
            }
        }
        if (is_number(from) && !units.empty() && !units.contains(from.name)) add_once(fields, field);
    }
}

// The start of the path up to a field that only the later struct has. The items of a collection get no initial values.
std::optional<std::string_view> find_added(const DeployPlan& plan, TypeId from, TypeId to, std::string_view path) {
    const auto within = [](const Schema& schema, TypeId id) -> const Type& {
        const Type& type = schema.type(id);
        return type.kind == Kind::optional ? schema.type(type.parts[0].type) : type;
    };
    for (std::size_t start = 1; start < path.size();) {
        const Type& earlier = within(plan.running, from);
        const Type& later = within(plan.next, to);
        const std::string_view name = path.substr(start, path.find('.', start) - start);
        const description::Part* const field = find_field(later, name);
        if (earlier.kind != Kind::structure || later.kind != Kind::structure || field == nullptr) break;
        const description::Part* const had = find_field(earlier, name);
        if (had == nullptr) return path.substr(0, start + name.size());
        from = had->type;
        to = field->type;
        start += name.size() + 1;
    }
    return std::nullopt;
}

bool has_remark(const Schema& schema, const Process& process, std::string_view name, std::optional<TypeId> type = {}) {
    return std::ranges::any_of(schema.remarks(), [&](const description::Part& remark) {
        return remark.name == name && remark.initial == process.name && remark.type == type.value_or(remark.type);
    });
}

bool surely_has_handler(const Schema& schema, const Process& process, const Message& message) {
    if (schema.is_only_for_asks(process, message)) return false;
    const bool may_receive = has_remark(schema, process, takes_cancellations_remark);
    if (!may_receive || has_remark(schema, process, tells_only_received_remark))
        return !has_remark(schema, process, only_received_remark, message.type);
    // It is of 0.7.0, where a message that is only received starts no process.
    const std::vector<std::uint32_t>& starters = schema.rules(process).starts_on;
    return starters.empty() || std::ranges::count(starters, message.fingerprint) != 0;
}

}  // namespace

Problem check_handlers_replaced_by_receives(const DeployPlan& plan) {
    Lines lines;
    for_each_shared_type(plan.running, plan.next, [&](const Process& earlier, const Process& process) {
        const auto check_message = [&](const Message& sent, const Message* later) {
            if (later == nullptr || !plan.running.may_send(sent) || !surely_has_handler(plan.running, earlier, sent) ||
                !has_remark(plan.next, process, only_received_remark, later->type))
                return;
            add_once(lines, fmt::format("\"{0}\" now takes {1} only by ctx.receive, and the running module may still "
                                        "send it or set it as a timer, where no handler waits. Keep its handler, or "
                                        "allow the loss with --drop {1}",
                                        process.name, sent.name));
        };
        for_each_unhooked_message(plan.running, earlier, plan.next, process, plan.drops, check_message);
    });
    return problem_of(lines);
}

Problem check_confirmations(const Schema& running, const Schema& next, Confirmations confirmed) {
    if (!is_from_typescript(running)) return std::nullopt;
    Lines lines;
    if (!confirmed.shared_objects && !describes(running, notes_struct) && describes(next, notes_struct))
        lines.emplace_back(patterns_of_copies);
    const bool tells_numbers =
        std::ranges::count(running.remarks(), tells_number_choices_remark, &description::Part::name) != 0;
    if (!confirmed.same_numbers && !tells_numbers && stores_bare_members(next)) {
        lines.emplace_back(
            "the running module was built with 0.6.0, and does not say which members of enums it stores by number: as "
            "the keys of a Record, or in a union. See that no such member has another number now, and that no number "
            "in a message has become a union of numbers. Then deploy with --same-numbers (over HTTP, "
            "same_numbers=true)");
    }
    return problem_of(lines);
}

Problem check_resets_of_shared_objects(const DeployPlan& plan) {
    Lines lines;
    std::set<std::pair<TypeId, TypeId>> seen;
    for_each_shared_type(plan.running, plan.next, [&](const Process& earlier, const Process& later) {
        if (!plan.drops.empty() && has_notes(plan.running, earlier) && has_notes(plan.next, later) &&
            !find_upgrade_hook(plan.running, earlier.state, plan.next, later))
            find_resets(plan, earlier.state, later.state, seen, lines);
    });
    return problem_of(lines);
}

Problem check_resets_of_held_messages(const DeployPlan& plan) {
    Lines lines;
    std::set<std::pair<TypeId, TypeId>> seen;
    const auto has_flows = [](const Schema& schema, const Process& process) {
        return is_from_typescript(schema) && find_field(schema.type(process.state), flows_field) != nullptr;
    };
    for_each_shared_type(plan.running, plan.next, [&](const Process& earlier, const Process& process) {
        if (plan.drops.empty() || !has_flows(plan.running, earlier) || !has_flows(plan.next, process)) return;
        for (const Message& sent : earlier.accepts) {
            const Message* const later = find_accepted(process, sent.name);
            if (later != nullptr && !find_message_hook(plan.running, sent, plan.next, process))
                find_new_units(plan, sent.name, sent.type, later->type, seen, lines);
        }
    });
    for (std::string& field : lines) {
        field +=
            " cannot change its unit by --drop, because a waiting handler may hold its number, which would be read in "
            "the new unit. Give the message a hook, or the field a new name";
    }
    return problem_of(lines);
}

Problem check_added_shared_objects(const DeployPlan& plan) {
    Lines lines;
    for_each_shared_type(plan.running, plan.next, [&](const Process& earlier, const Process& later) {
        if (find_upgrade_hook(plan.running, earlier.state, plan.next, later)) return;
        for (const description::Part& remark : plan.next.remarks()) {
            if (remark.name != starts_shared_remark || remark.type != later.state) continue;
            const std::optional<std::string_view> added = find_added(plan, earlier.state, later.state, remark.initial);
            if (!added) continue;
            add_once(lines, fmt::format("the added field {}{} starts with a module's constant, or with an object that "
                                        "lies in two places. Processes that exist would get a separate copy. Give it a "
                                        "copy of its own, as in {{ ...object }}, or add an upgrade hook, whose `this` "
                                        "starts as a new process does",
                                        plan.next.type(later.state).name, *added));
        }
    });
    return problem_of(lines);
}

std::vector<std::string> with_unused_notes(const Schema& running, const Schema& next, Drops drops) {
    Lines all(drops.begin(), drops.end());
    for_each_shared_type(running, next, [&](const Process& earlier, const Process& later) {
        // A way back over a hook takes any drop in the state for the operator's consent.
        if (!has_notes(running, earlier) || has_notes(next, later) ||
            find_upgrade_hook(running, earlier.state, next, later) ||
            check_rollback(running, earlier, next, later, drops))
            return;
        if (find_field(next.type(later.state), notes_field) == nullptr)
            return add_once(all, fmt::format("{}.{}", running.type(earlier.state).name, notes_field));
        for (const char* const field : {"ids", "extras"}) add_once(all, fmt::format("{}.{}", notes_struct, field));
    });
    return all;
}

}  // namespace tandem::schema
