// A client declares its own copy of a module's struct, and may leave fields out. A field that only the client has is a
// mistake: what is sent in it would be dropped, and what is read from it would be made up.
#pragma once

#include "module/schema/schema.hpp"

namespace tandem::schema {

// Names the first field of the client's `declared` type, at any depth, that the module's `actual` type lacks.
[[nodiscard]] Problem check_declared_fields(const Schema& client, TypeId declared, const Schema& module, TypeId actual);

}  // namespace tandem::schema
