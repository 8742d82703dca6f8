// How long a box may be silent before it is suspected. On a sound link that is a fixed time. A link that has shown
// longer silences from a box that then spoke again gets twice the longest of them, and loses that as it behaves.
#pragma once

#include <algorithm>

#include "base/ids.hpp"

namespace tandem::client {

class Patience {
public:
    static constexpr Duration most = std::chrono::seconds(2);
    static constexpr Duration half_life = std::chrono::seconds(5);

    explicit Patience(Duration least) : least_(least) {}

    // The box spoke again after this long.
    void note_silence(Duration silence, Instant now) {
        const Duration needed = std::min(2 * silence, most);
        if (silence < least_ || needed < at(now)) return;
        learned_ = needed;
        learned_at_ = now;
    }

    [[nodiscard]] Duration at(Instant now) const {
        const auto halvings = std::clamp<Duration::rep>((now - learned_at_) / half_life, 0, 32);
        return std::max(least_, Duration(learned_.count() >> halvings));
    }

private:
    Duration least_;
    Duration learned_{};
    Instant learned_at_;
};

}  // namespace tandem::client
