// The next map while it is being worked out. It copies the last one only when something changes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/map/map.hpp"

namespace tandem {

class Draft {
public:
    explicit Draft(const Map& base) : base_(base) {}

    [[nodiscard]] const Map& base() const { return base_; }
    [[nodiscard]] const Map& map() const { return next_ ? *next_ : base_; }
    [[nodiscard]] bool changed() const { return next_.has_value(); }
    Map& edit() {
        if (!next_) ++next_.emplace(base_).version;
        return *next_;
    }

    void note(std::string line) { notes_.push_back(std::move(line)); }
    [[nodiscard]] const std::vector<std::string>& notes() const { return notes_; }

private:
    const Map& base_;
    std::optional<Map> next_;
    std::vector<std::string> notes_;
};

}  // namespace tandem
