// How long a box may be silent before it is suspected. On a sound link that is a fixed time. A link that has shown
// longer silences from a box that then spoke again gets half as much again as the longest of them, and loses that as it
// behaves.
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
        const Duration needed = std::min(silence * 3 / 2, most);
        if (silence < least_ || needed < at(now)) return;
        learned_ = needed;
        learned_at_ = now;
    }

    // A box that has been silent for this long is pinged, so that its answer has time to arrive.
    static constexpr Duration ping_after(Duration patience) { return patience * 2 / 3; }
    // A box that was left, and speaks again before this much silence, was wrongly suspected.
    static constexpr Duration doubt_until(Duration patience) { return patience * 2; }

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
