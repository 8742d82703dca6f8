// How values nest, and how deep one may be that a client is to read. Only a type that holds itself can come near that.
#pragma once

#include "module/schema/schema.hpp"

namespace tandem::schema {

// With what wraps it, it stays within the 1,000 levels that Python parses by default.
inline constexpr std::size_t max_output_depth = 900;

// Whether the type bounds how many blocks of memory a value takes: it has no set or map, and no list holds a text or
// a list.
[[nodiscard]] bool has_few_blocks(const Schema& schema, TypeId type);
[[nodiscard]] bool has_recursive_message(const Schema& schema);
// For a module's own message, with its fingerprint.
[[nodiscard]] bool is_nested_too_deeply(const Schema& schema, ByteView message);

}  // namespace tandem::schema
