// Checks and conversions for the text that clients send and receive.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tandem::gateway {

bool is_utf8(std::string_view text);

// Removes and returns the text before the first separator, or all of it if there is none.
std::string_view take_until(std::string_view& text, char separator);

// Quoted for JSON, and valid whatever bytes the text holds.
std::string json_string(std::string_view text);

// A client's own text, cut short enough to quote in an error.
std::string excerpt(std::string_view text);

// Throws a Refusal that names `what` unless the text is all digits and fits.
std::uint64_t parse_count(std::string_view text, std::string_view what);

// The part before the slash. Throws a Refusal unless the name is a well-formed "type/key".
std::string_view checked_type_of(std::string_view process);

}  // namespace tandem::gateway
