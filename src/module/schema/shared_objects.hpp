// A TypeScript process that can hold objects has one more field than its author wrote, with notes on which of them are
// one object (script/notes.hpp). Clients do not see that field.
#pragma once

#include "module/schema/schema.hpp"

namespace tandem::schema {

inline constexpr std::string_view notes_field = "keyOrders";
inline constexpr std::string_view notes_struct = "NotesAtPath";

// In a new process with this state, the object at the path `initial` also lies elsewhere, or is a module's constant.
inline constexpr std::string_view starts_shared_remark = "starts shared";

inline bool is_notes(const Schema& schema, const description::Part& field) {
    if (field.name != notes_field) return false;
    const Type* type = &schema.type(field.type);
    for (int depth = 0; depth < 2 && type->kind == Kind::map; ++depth) type = &schema.type(type->parts[1].type);
    return type->name == notes_struct;
}

}  // namespace tandem::schema
