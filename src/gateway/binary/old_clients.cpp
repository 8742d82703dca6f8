#include "gateway/binary/old_clients.hpp"

#include <algorithm>

#include "tandem/encoding.hpp"

namespace tandem::gateway {
namespace {

bool is_new_kind(const schema::Type& type) {
    return type.kind == schema::Kind::variant || (type.kind == schema::Kind::tuple && type.parts.size() != 2);
}

}  // namespace

std::string description_for_0_4(const schema::Schema& schema) {
    description::Module module;
    if (schema.is_of_0_4() || !decode_value(schema.encoded(), module)) return schema.encoded();
    if (std::ranges::any_of(module.types, is_new_kind)) return schema.encoded();
    constexpr std::uint32_t format = 1;
    return encode_value(std::tuple(format, module.types, module.messages, module.processes));
}

}  // namespace tandem::gateway
