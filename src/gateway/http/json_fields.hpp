// Reads a JSON object of known members, strictly: one that is unknown, repeated, missing or of the wrong kind is a
// Refusal that names it.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace tandem::gateway {

// The unread text of any JSON value.
struct RawJson {
    std::string_view text;
};

struct JsonField {
    std::string_view name;
    std::variant<std::string*, std::uint64_t*, std::optional<std::uint64_t>*, bool*, std::vector<std::string>*,
                 RawJson*>
        into;
    bool required = true;
    bool may_be_empty = true;  // If it is text or a list.
};

// Blank text counts as an empty object. A member that is left out keeps the value that it has.
void read_json_fields(std::string_view json, std::initializer_list<JsonField> fields);

}  // namespace tandem::gateway
