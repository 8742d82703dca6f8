#include "gateway/http/target.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/pct_string_view.hpp>

#include "gateway/http/text.hpp"
#include "gateway/refusal.hpp"

namespace tandem::gateway {
namespace {

// Boost.URL's whole parser is not used because it rejects the braces and UTF-8 that people type into curl.
std::string decode(std::string_view encoded, bool plus_is_space) {
    const auto checked = boost::urls::make_pct_string_view(encoded);
    if (!checked) throw Refusal(fmt::format("bad percent-encoding in {}: write % as %25", excerpt(encoded)));
    return checked->decode(boost::urls::encoding_opts(plus_is_space));
}

// A server must take a whole URL as well, though usually only a proxy is sent one.
std::string_view after_authority(std::string_view url) {
    if (!boost::istarts_with(url, "http://") && !boost::istarts_with(url, "https://")) {
        throw Refusal("the request's target must be a path");
    }
    return url.substr(std::min(url.find_first_of("/?", url.find("//") + 2), url.size()));
}

bool has_word(std::string_view words, std::string_view word) {
    while (!words.empty()) {
        if (take_until(words, ' ') == word) return true;
    }
    return false;
}

}  // namespace

Target::Target(std::string_view target) {
    if (!target.starts_with('/')) target = after_authority(target);
    if (target.starts_with('/')) target.remove_prefix(1);
    for (std::string_view path = take_until(target, '?'); !path.empty();) {
        segments_.push_back(decode(take_until(path, '/'), false));
    }
    while (!target.empty()) {
        std::string_view parameter = take_until(target, '&');
        if (parameter.empty()) continue;
        const std::string name = decode(take_until(parameter, '='), true);
        if (!parameters_.emplace(name, decode(parameter, true)).second) {
            throw Refusal(fmt::format("the query parameter {} is given twice", excerpt(name)));
        }
    }
}

bool Target::matches(std::string_view pattern) const {
    pattern.remove_prefix(1);
    for (const std::string& segment : segments_) {
        if (pattern.empty()) return false;
        const std::string_view wanted = take_until(pattern, '/');
        if (wanted != "*" && wanted != segment) return false;
    }
    return pattern.empty();
}

void Target::allow_only(std::string_view names) const {
    for (const auto& [name, value] : parameters_) {
        if (name.starts_with('_') || has_word(names, name)) continue;
        throw Refusal(fmt::format("unknown query parameter {}; this request takes: {}", excerpt(name),
                                  names.empty() ? "none" : names));
    }
}

std::optional<std::string> Target::text(std::string_view name) const {
    const auto found = parameters_.find(name);
    if (found == parameters_.end()) return std::nullopt;
    return found->second;
}

std::optional<std::uint64_t> Target::count(std::string_view name) const {
    const auto value = text(name);
    if (!value) return std::nullopt;
    return parse_count(*value, name);
}

std::optional<bool> Target::flag(std::string_view name) const {
    const auto value = text(name);
    if (!value) return std::nullopt;
    if (value == "true" || value == "1") return true;
    if (value == "false" || value == "0") return false;
    throw Refusal(fmt::format("{}: expected true or false, got {}", name, excerpt(*value)));
}

}  // namespace tandem::gateway
