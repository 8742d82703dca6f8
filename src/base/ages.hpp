// Tells since when the oldest item of a queue has waited, with no stamp on any item. The queue only counts what it is
// given. Items that come close together share one mark, so an age can be too great by a sixteenth of the oldest one's,
// and a queue that is stuck for days needs only a few hundred marks.
#pragma once

#include <cstdint>
#include <optional>

#include "base/fifo.hpp"
#include "base/ids.hpp"

namespace tandem {

class Ages {
public:
    // The items, which count from 1, have all come through this one.
    void reach(std::uint64_t last, Instant now) {
        if (last <= last_) return;
        last_ = last;
        if (marks_.empty() || 16 * (now - marks_.back().at) > now - marks_.front().at) marks_.push_back({.at = now});
        marks_.back().last = last;
    }
    void add(std::uint64_t count, Instant now) { reach(last_ + count, now); }

    // When the item after that one came. Empty if none has.
    [[nodiscard]] std::optional<Instant> arrival_after(std::uint64_t item) const {
        for (const Mark& mark : marks_) {
            if (mark.last > item) return mark.at;
        }
        return std::nullopt;
    }
    void forget_through(std::uint64_t item) {
        while (!marks_.empty() && marks_.front().last <= item) marks_.pop_front();
    }
    // Both of those, for a queue that still has so many of its latest items.
    std::optional<Instant> oldest_of(std::uint64_t waiting) {
        forget_through(last_ - std::min(waiting, last_));
        return arrival_after(0);
    }

private:
    struct Mark {
        std::uint64_t last = 0;
        Instant at;
    };

    Fifo<Mark> marks_;
    std::uint64_t last_ = 0;
};

}  // namespace tandem
