#include "module/schema/nesting.hpp"

#include <map>
#include <set>

#include "module/schema/walk.hpp"

namespace tandem::schema {
namespace {

// `is_open` has each type that was reached, and says whether it is still on the way from the root.
bool leads_to_a_cycle(const Schema& schema, TypeId id, std::map<TypeId, bool>& is_open) {
    const auto [place, is_new] = is_open.try_emplace(id, true);
    if (!is_new) return place->second;
    for (const description::Part& part : schema.type(id).parts) {
        if (leads_to_a_cycle(schema, part.type, is_open)) return true;
    }
    return place->second = false;
}

// A type may occur many times within another, so `seen` has those that have passed. Any cycle leads through a list.
bool has_few_blocks(const Schema& schema, TypeId id, bool is_in_list, std::set<std::pair<TypeId, bool>>& seen) {
    if (!seen.emplace(id, is_in_list).second) return true;
    const Type& type = schema.type(id);
    if (type.kind == Kind::set || type.kind == Kind::map) return false;
    if (is_in_list && (type.kind == Kind::list || type.kind == Kind::text)) return false;
    return std::ranges::all_of(type.parts, [&](const description::Part& part) {
        return has_few_blocks(schema, part.type, is_in_list || type.kind == Kind::list, seen);
    });
}

}  // namespace

bool has_few_blocks(const Schema& schema, TypeId type) {
    std::set<std::pair<TypeId, bool>> seen;
    return has_few_blocks(schema, type, /*is_in_list=*/false, seen);
}

bool has_recursive_message(const Schema& schema) {
    std::map<TypeId, bool> is_open;
    return std::ranges::any_of(schema.messages(),
                               [&](const Message& message) { return leads_to_a_cycle(schema, message.type, is_open); });
}

bool is_nested_too_deeply(const Schema& schema, ByteView message) {
    const Message* const type = schema.find_message(fingerprint_in(message));
    if (type == nullptr) return false;
    Path path(Origin::module, max_output_depth);
    Input in(message.substr(fingerprint_size));
    Buffer nothing;
    const auto walk = [&] { skip_value(schema, type->type, Width::compact, in, path); };
    return attempt(type->name, path, nothing, walk) && path.is_at_its_limit();
}

}  // namespace tandem::schema
