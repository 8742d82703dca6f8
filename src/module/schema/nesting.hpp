// How deep a value may be that a client is to read. Only a type that holds itself can come near the limit.
#pragma once

#include "module/schema/schema.hpp"

namespace tandem::schema {

// With what wraps it, it stays within the 1,000 levels that Python parses by default.
inline constexpr std::size_t max_output_depth = 900;

[[nodiscard]] bool has_recursive_message(const Schema& schema);
// For a module's own message, with its fingerprint.
[[nodiscard]] bool is_nested_too_deeply(const Schema& schema, ByteView message);

}  // namespace tandem::schema
