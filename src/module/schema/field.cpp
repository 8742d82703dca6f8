#include "module/schema/field.hpp"

#include "module/schema/walk.hpp"

namespace tandem::schema {

std::optional<FieldValue> field_of_message(const Schema& schema, ByteView message, std::string_view name) {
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
            if (&field == wanted) return FieldValue{field.type, bytes};
        }
    } catch (const BadValue&) {  // NOLINT(bugprone-empty-catch): whoever reads the whole message reports it.
    }
    return {};
}

bool holds_nothing(const Schema& schema, FieldValue value) {
    const Type& type = schema.type(value.type);
    if (value.bytes.find_first_not_of('\0') == ByteView::npos) return true;
    if (type.kind == Kind::optional) return holds_nothing(schema, {type.parts[0].type, value.bytes.substr(1)});
    if (type.kind != Kind::variant) return false;
    wire::Reader in(value.bytes);
    const TypeId held = type.parts.at(in.varint()).type;
    // Which struct a variant holds says something, even if that struct is blank.
    return schema.type(held).kind != Kind::structure && holds_nothing(schema, {held, in.rest()});
}

}  // namespace tandem::schema
