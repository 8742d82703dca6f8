// For how long something has been seen again and again.
#pragma once

#include "base/ids.hpp"

namespace tandem {

class Spell {
public:
    void note(bool is_seen, Instant now) {
        if (!is_seen) return;
        if (now > until_) since_ = now;
        until_ = now + longest_gap;
    }
    [[nodiscard]] Duration length(Instant now) const {
        return now > until_ ? Duration{} : until_ - longest_gap - since_;
    }
    [[nodiscard]] bool lasts(Instant now) const { return now <= until_; }

private:
    static constexpr Duration longest_gap = std::chrono::milliseconds(300);  // A backup reports more often.

    Instant since_;
    Instant until_ = Instant::min();
};

}  // namespace tandem
