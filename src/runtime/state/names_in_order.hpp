// Finds a shard's names by their prefix. It costs a copy of them all, so a shard has one only while narrow broadcasts
// are frequent. It never affects execution.
#pragma once

#include <set>
#include <string>

#include "runtime/state/directory.hpp"

namespace tandem::runtime {

class NamesInOrder {
public:
    explicit NamesInOrder(const Directory& directory);
    NamesInOrder(const NamesInOrder&) = delete;
    NamesInOrder& operator=(const NamesInOrder&) = delete;
    ~NamesInOrder() = default;

    void add(std::string_view name);
    // So many have been added that a new one would be smaller.
    [[nodiscard]] bool is_outgrown() const { return added_.size() > sorted_.size() / 4; }
    // Appends each name once, in no order. Some may have left the directory since.
    void find_under(std::string_view prefix, std::vector<std::string_view>& found) const;

private:
    std::string text_;
    std::vector<std::string_view> sorted_;  // In `text_`.
    std::set<std::string, std::less<>> added_;
};

}  // namespace tandem::runtime
