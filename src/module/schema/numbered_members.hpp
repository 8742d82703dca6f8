// TypeScript stores some members of enums by their bare numbers: as the keys of a Record<Band, Int>, or in a union such
// as `Band | -1`. No conversion moves those, so a deploy must leave each such number its meaning.
#pragma once

#include "module/schema/evolution.hpp"

namespace tandem::schema {

// On the struct or the number. Its detail is an encoded Enumerator, whose name is such as "Band.Day".
inline constexpr std::string_view numbered_member_remark = "numbered member";

// It looks at states, tables, messages, records, and what hooks take.
[[nodiscard]] Problem check_numbered_members(const Schema& running, const Schema& next, Drops drops);

}  // namespace tandem::schema
