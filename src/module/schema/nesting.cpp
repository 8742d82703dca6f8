#include "module/schema/nesting.hpp"

#include <map>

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

}  // namespace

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
