#include "gateway/http/accept.hpp"

#include <boost/beast/http/rfc7230.hpp>

#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

bool is_range_of_lines_with(std::string_view range, std::string_view parameter, std::string_view value) {
    using boost::beast::iequals;
    range.remove_prefix(std::min(range.find_first_not_of(" \t"), range.size()));
    const std::string_view type = range.substr(0, range.find_first_of("; \t"));
    if (!iequals(type, "application/x-ndjson")) return false;
    for (const auto& [name, given] : boost::beast::http::param_list(range.substr(type.size()))) {
        if (iequals(name, parameter) && iequals(given, value)) return true;
    }
    return false;
}

}  // namespace

bool accepts_lines_with(const boost::beast::http::fields& headers, std::string_view parameter, std::string_view value) {
    for (auto [header, end] = headers.equal_range("Accept"); header != end; ++header) {
        for (std::string_view ranges = header->value(); !ranges.empty();) {
            if (is_range_of_lines_with(take_until(ranges, ','), parameter, value)) return true;
        }
    }
    return false;
}

bool prefers(const boost::beast::http::fields& headers, std::string_view name, std::string_view value) {
    for (auto [header, end] = headers.equal_range("Prefer"); header != end; ++header) {
        for (std::string_view preferences = header->value(); !preferences.empty();) {
            const std::string as_parameter = ';' + std::string(take_until(preferences, ','));
            const boost::beast::http::param_list parameters(as_parameter);
            const auto first = parameters.begin();
            if (first != parameters.end() && boost::beast::iequals(first->first, name)) return first->second == value;
        }
    }
    return false;
}

}  // namespace tandem::gateway
