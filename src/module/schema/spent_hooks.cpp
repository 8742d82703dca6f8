#include "module/schema/spent_hooks.hpp"

#include <set>

#include "module/schema/comparison.hpp"
#include "module/schema/enums.hpp"
#include "module/schema/walk.hpp"

namespace tandem::schema {
namespace {

bool holds_type(const Schema& schema, TypeId root, TypeId wanted) {
    std::set<TypeId> found;
    for (std::vector<TypeId> waiting{root}; !waiting.empty();) {
        const Type& type = schema.type(waiting.back());
        waiting.pop_back();
        for (const auto& part : type.parts) {
            if (found.insert(part.type).second) waiting.push_back(part.type);
        }
    }
    return found.contains(wanted);
}

bool is_used_outside_hooks(const Schema& schema, TypeId id) {
    const auto holds_it = [&](TypeId root) { return holds_type(schema, root, id); };
    return std::ranges::any_of(schema.processes(), holds_it, &Process::state) ||
           std::ranges::any_of(schema.messages(), holds_it, &Message::type) ||
           std::ranges::any_of(schema.tables(), [&](const Table& table) { return holds_it(table.value.type); });
}

// Whether the kinds, fields and enumerators agree at every depth, but for the pairs of types that `may_differ`.
bool agree_but_for(const Schema& from, TypeId from_root, const Schema& to, TypeId to_root, const auto& may_differ) {
    std::set<std::pair<TypeId, TypeId>> seen;
    for (std::vector<std::pair<TypeId, TypeId>> waiting{{from_root, to_root}}; !waiting.empty();) {
        const auto [was_id, now_id] = waiting.back();
        waiting.pop_back();
        if (!seen.emplace(was_id, now_id).second) continue;
        const Type& was = from.type(was_id);
        const Type& now = to.type(now_id);
        if (was.kind != now.kind || was.size != now.size || (now.kind != Kind::structure && was.name != now.name))
            return false;
        if (may_differ(was_id, now_id)) continue;
        if (have_other_enumerators(from.enum_of(was_id), to.enum_of(now_id))) return false;
        if (was.parts.size() != now.parts.size() || names_in(was.parts) != names_in(now.parts)) return false;
        for (std::size_t place = 0; place < now.parts.size(); ++place)
            waiting.emplace_back(was.parts[place].type, now.parts[place].type);
    }
    return true;
}

bool is_shared_struct(const HookTypes& hook, TypeId id) {
    const Kind kind = hook.schema.type(id).kind;
    return (kind == Kind::structure || kind == Kind::variant) && holds_type(hook.schema, hook.makes, id);
}

}  // namespace

bool is_same_hook(const HookTypes& running, const HookTypes& next) {
    const Schema& from = running.schema;
    const Schema& to = next.schema;
    if (identical(from, running.takes, to, next.takes)) return true;
    const auto has_changed_with_the_module = [&](TypeId was, TypeId now) {
        if (to.enum_of(now) != nullptr) return is_used_outside_hooks(from, was) && is_used_outside_hooks(to, now);
        return is_shared_struct(running, was) && is_shared_struct(next, now) &&
               from.type(was).name == to.type(now).name;
    };
    const auto is_easily_miscopied = [&](TypeId /*was*/, TypeId now) {
        return to.enum_of(now) != nullptr || is_shared_struct(next, now);
    };
    const bool may_be_meant_for_this_deploy = agree_but_for(from, running.makes, to, next.takes, is_easily_miscopied);
    return !may_be_meant_for_this_deploy && from.type(running.takes).name == to.type(next.takes).name &&
           agree_but_for(from, running.takes, to, next.takes, has_changed_with_the_module);
}

}  // namespace tandem::schema
