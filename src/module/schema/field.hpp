// Reading one field of a message.
#pragma once

#include "module/schema/schema.hpp"

namespace tandem::schema {

struct FieldValue {
    TypeId type = 0;
    ByteView bytes;
};

// Empty if the module lacks the message, or the message lacks the field.
std::optional<FieldValue> field_of_message(const Schema& schema, ByteView message, std::string_view name);

// Whether it is an empty string, a zero or nothing, once it is taken out of the optionals and variants around it.
bool holds_nothing(const Schema& schema, FieldValue value);

}  // namespace tandem::schema
