// The differences between two JSON texts, as deep in them as they can be placed.
#pragma once

#include <string>
#include <vector>

namespace tandem {

struct Change {
    std::string path;  // Such as "history[3].watts".
    std::string before;
    std::string after;  // Either is "null" where a member or an item is missing.
    friend bool operator==(const Change&, const Change&) = default;
};

std::vector<Change> changes_between(std::string_view before, std::string_view after);

}  // namespace tandem
