#include "tools/replay/changes.hpp"

#include <fmt/format.h>

#include <map>

#include "module/schema/json_reader.hpp"

namespace tandem {
namespace {

// A step of a path, and the text of the value there.
using Parts = std::vector<std::pair<std::string, std::string_view>>;

Parts parts_of(std::string_view json) {
    Parts parts;
    schema::JsonReader reader(json);
    if (reader.peek() == schema::JsonKind::array) {
        reader.array([&] { parts.emplace_back(fmt::format("[{}]", parts.size()), reader.skip()); });
    } else if (reader.peek() == schema::JsonKind::object) {
        reader.object([&](std::string_view key) {
            std::string step = fmt::format(".{}", key);
            parts.emplace_back(std::move(step), reader.skip());
        });
    }
    return parts;
}

void compare(const std::string& path, std::string_view before, std::string_view after, std::vector<Change>& changes) {
    if (before == after) return;
    const bool are_like_containers = before.front() == after.front() && (after.front() == '[' || after.front() == '{');
    if (!are_like_containers) {
        return changes.push_back({path.substr(path.starts_with('.') ? 1 : 0), std::string(before), std::string(after)});
    }
    const Parts old_parts = parts_of(before);
    std::map<std::string_view, std::string_view> unmatched(old_parts.begin(), old_parts.end());
    for (const auto& [step, value] : parts_of(after)) {
        const auto old = unmatched.extract(step);
        compare(path + step, old.empty() ? "null" : old.mapped(), value, changes);
    }
    for (const auto& [step, value] : old_parts) {
        if (unmatched.contains(step)) compare(path + step, value, "null", changes);
    }
}

}  // namespace

std::vector<Change> changes_between(std::string_view before, std::string_view after) {
    std::vector<Change> changes;
    compare("", before, after, changes);
    return changes;
}

}  // namespace tandem
