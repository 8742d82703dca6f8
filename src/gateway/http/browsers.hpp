// What browsers need: the token cookie, and rules for pages from other origins.
//
// Any page may call a box with a bearer token, since it then has the token anyway. The cookie, which a browser sends by
// itself, counts only for GET, and only pages served by the cluster's own boxes may read what it fetches. The one that
// a box sets is half of a SessionPass, whose other half is a query parameter.
#pragma once

#include <string>

#include "cluster/map/map.hpp"

namespace tandem::gateway {

constexpr std::string_view session_parameter = "session";

// Whole header lines. `map` may be null.
std::string cross_origin_headers(std::string_view origin, const Map* map);
std::string token_cookie_header(std::string_view value, bool over_tls);

// The star covers any other header, but only for a request without the cookie, and never Authorization.
constexpr std::string_view preflight_headers =
    "Access-Control-Allow-Methods: GET, HEAD, POST, PUT, DELETE\r\n"
    "Access-Control-Allow-Headers: Authorization, Accept, Content-Type, Cache-Control, Last-Event-ID, If-Match, "
    "Idempotency-Key, Tandem-Producer, Tandem-Seq, Tandem-Acknowledged, Tandem-History, Tandem-Seed, *\r\n"
    "Access-Control-Max-Age: 7200\r\n";

// Each is empty if the header holds no token.
std::string_view token_in_cookies(std::string_view cookies);
std::string_view token_in_authorization(std::string_view authorization);

}  // namespace tandem::gateway
