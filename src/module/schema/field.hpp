// Reading one field of a message.
#pragma once

#include "module/schema/schema.hpp"

namespace tandem::schema {

// The field's encoded bytes. They are empty if the module lacks the message, or the message lacks the field.
ByteView field_of_message(const Schema& schema, ByteView message, std::string_view name);

}  // namespace tandem::schema
