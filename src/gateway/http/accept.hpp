// Reads a request's Accept and Prefer headers.
#pragma once

#include <boost/beast/http/fields.hpp>
#include <string_view>

namespace tandem::gateway {

// Whether the client asks for JSON Lines with that parameter, in any spelling that HTTP allows.
bool accepts_lines_with(const boost::beast::http::fields& headers, std::string_view parameter, std::string_view value);
// Whether a Prefer header has that preference, likewise. The first of a name counts.
bool prefers(const boost::beast::http::fields& headers, std::string_view name, std::string_view value);

}  // namespace tandem::gateway
