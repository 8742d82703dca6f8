#include "module/schema/field.hpp"

#include "module/schema/walk.hpp"

namespace tandem::schema {

ByteView field_of_message(const Schema& schema, ByteView message, std::string_view name) {
    const Message* const known = schema.find_message(fingerprint_in(message));
    if (known == nullptr) return {};
    const Type& type = schema.type(known->type);
    const description::Part* const wanted = find_field(type, name);
    if (wanted == nullptr) return {};
    Input in(message.substr(fingerprint_size));
    Path path(Origin::module);
    try {
        for (const description::Part& field : type.parts) {
            const ByteView bytes = skip_value(schema, field.type, Width::compact, in, path);
            if (&field == wanted) return bytes;
        }
    } catch (const BadValue&) {  // NOLINT(bugprone-empty-catch): whoever reads the whole message reports it.
    }
    return {};
}

}  // namespace tandem::schema
