#include "gateway/http/browsers.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

#include "gateway/http/text.hpp"
#include "io/config/cluster_file.hpp"

namespace tandem::gateway {
namespace {

constexpr std::string_view cookie_name = "tandem_token";

std::string_view skip_spaces(std::string_view text) {
    return text.substr(std::min(text.find_first_not_of(' '), text.size()));
}

}  // namespace

std::string cross_origin_headers(std::string_view origin, const Map* map) {
    if (origin.empty()) return {};
    const auto serves_origin = [&](const Box& box) {
        return box.state != BoxState::removed && endpoint_of({box.name, box.address, box.port}) == origin;
    };
    const bool is_own = map != nullptr && std::ranges::any_of(map->boxes, serves_origin);
    return fmt::format(
        "Access-Control-Allow-Origin: {}\r\n{}Access-Control-Expose-Headers: Tandem-History, ETag, Retry-After, "
        "Tandem-Credit, *\r\n",
        is_own ? origin : "*", is_own ? "Access-Control-Allow-Credentials: true\r\n" : "");
}

std::string token_cookie_header(std::string_view value, bool over_tls) {
    return fmt::format("Set-Cookie: {}={}; Path=/; HttpOnly; SameSite=Strict{}\r\n", cookie_name, value,
                       over_tls ? "; Secure" : "");
}

std::string_view token_in_cookies(std::string_view cookies) {
    while (!cookies.empty()) {
        std::string_view cookie = skip_spaces(take_until(cookies, ';'));
        if (take_until(cookie, '=') == cookie_name) return cookie;
    }
    return {};
}

std::string_view token_in_authorization(std::string_view authorization) {
    return boost::iequals(take_until(authorization, ' '), "Bearer") ? skip_spaces(authorization) : std::string_view();
}

}  // namespace tandem::gateway
