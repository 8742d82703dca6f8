#include "runtime/state/names_in_order.hpp"

#include <algorithm>

namespace tandem::runtime {

NamesInOrder::NamesInOrder(const Directory& directory) {
    for (std::size_t place = 0; place < directory.size(); ++place) text_ += directory.name_at(place);
    sorted_.reserve(directory.size());
    for (std::size_t place = 0, start = 0; place < directory.size(); start += sorted_[place++].size())
        sorted_.push_back(std::string_view(text_).substr(start, directory.name_at(place).size()));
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
