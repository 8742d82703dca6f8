// A request's path and query, decoded. The path is split before it is decoded, so an encoded slash stays in its
// segment.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace tandem::gateway {

// Each function throws a Refusal that names what is wrong.
class Target {
public:
    Target() = default;
    explicit Target(std::string_view target);

    [[nodiscard]] const std::vector<std::string>& segments() const { return segments_; }
    // In a pattern such as "/v1/tokens/*", a star stands for any one segment.
    [[nodiscard]] bool matches(std::string_view pattern) const;

    // `names` are separated by spaces. Names that start with an underscore are always allowed, as cache busters.
    void allow_only(std::string_view names) const;
    [[nodiscard]] std::optional<std::string> text(std::string_view name) const;
    [[nodiscard]] std::optional<std::uint64_t> count(std::string_view name) const;
    [[nodiscard]] std::optional<bool> flag(std::string_view name) const;

private:
    std::vector<std::string> segments_;
    std::map<std::string, std::string, std::less<>> parameters_;
};

}  // namespace tandem::gateway
