#include "bench/figure_format.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <cmath>

namespace tandem::bench {

namespace json = boost::json;

double rounded(double value) {
    return std::round(value * 100) / 100;
}

json::value milliseconds(std::optional<Duration> time) {
    return time ? json::value(rounded(in_milliseconds(*time))) : json::value();
}

json::value quantile(const Histogram& histogram, double fraction) {
    return histogram.count() == 0 ? json::value() : milliseconds(histogram.quantile(fraction));
}

std::int64_t mebibytes(std::uint64_t bytes) {
    return std::llround(static_cast<double>(bytes) / (1U << 20U));
}

std::string show(const json::value& value) {
    if (value.is_null()) return "-";
    if (value.is_double()) return fmt::format("{}", value.get_double());
    if (value.is_string()) return std::string(value.get_string());
    std::vector<std::string> parts;
    if (const json::array* const items = value.if_array()) {
        for (const json::value& item : *items) parts.push_back(show(item));
    } else if (const json::object* const fields = value.if_object()) {
        for (const auto& field : *fields) parts.push_back(std::string(field.key()) + " " + show(field.value()));
    } else {
        return json::serialize(value);
    }
    return fmt::format("{}", fmt::join(parts, ", "));
}

std::string to_text(const json::value& value) {
    if (value.is_double()) return fmt::format("{}", value.get_double());
    if (!value.is_structured()) return json::serialize(value);
    std::string text;
    const auto add = [&](const std::string& part) { text += (text.empty() ? "" : ",") + part; };
    if (value.is_array()) {
        for (const json::value& item : value.get_array()) add(to_text(item));
        return "[" + text + "]";
    }
    for (const auto& field : value.get_object()) add(json::serialize(field.key()) + ":" + to_text(field.value()));
    return "{" + text + "}";
}

}  // namespace tandem::bench
