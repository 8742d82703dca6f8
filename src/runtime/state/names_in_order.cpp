#include "runtime/state/names_in_order.hpp"

#include <algorithm>

namespace tandem::runtime {

NamesInOrder::NamesInOrder(const Directory& directory) {
    for (std::size_t place = 0; place < directory.size(); ++place) {
        if (!directory.is_away(place)) text_ += sorted_.emplace_back(directory.name_at(place));
    }
    std::size_t start = 0;
    for (std::string_view& name : sorted_) {
        name = std::string_view(text_).substr(start, name.size());
        start += name.size();
    }
    std::ranges::sort(sorted_);
}

void NamesInOrder::add(std::string_view name) {
    if (!std::ranges::binary_search(sorted_, name)) added_.emplace(name);
}

void NamesInOrder::find_under(std::string_view prefix, std::vector<std::string_view>& found) const {
    const auto append = [&](auto name, auto end) {
        for (; name != end && name->starts_with(prefix); ++name) found.emplace_back(*name);
    };
    append(std::ranges::lower_bound(sorted_, prefix), sorted_.end());
    append(added_.lower_bound(prefix), added_.end());
}

}  // namespace tandem::runtime
