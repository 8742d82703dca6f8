// The splits in one copy's log that its disk has no snapshot past. A child's log from its event::Inherit on can be
// replayed only with the half that its parent's log yields at the event::SplitInPlace.
#pragma once

#include <optional>

#include "protocol/entry.hpp"

namespace tandem {

class Lineage {
public:
    struct Birth {
        LogIndex at{};
        Position split;  // In the parent's log.
    };
    struct Division {
        ShardId child = 0;
        Position at;
    };

    // The log, from the disk's snapshot on.
    void read(const Entry& entry) {
        if (const auto inherit = inherit_in(entry)) birth_ = {entry.position.index, inherit->split};
        if (const auto split = split_in(entry)) division_ = {split->child, entry.position};
    }
    void cut_after(LogIndex index) {
        if (birth_ && birth_->at > index) birth_.reset();
        if (division_ && division_->at.index > index) division_.reset();
    }
    void on_saved(LogIndex snapshot) {
        if (division_ && division_->at.index <= snapshot) division_.reset();
        if (birth_ && birth_->at <= snapshot) birth_.reset();
    }

    [[nodiscard]] const std::optional<Birth>& birth() const { return birth_; }
    // The latest.
    [[nodiscard]] const std::optional<Division>& division() const { return division_; }

private:
    std::optional<Birth> birth_;
    std::optional<Division> division_;
};

}  // namespace tandem
