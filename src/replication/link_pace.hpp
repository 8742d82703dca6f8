// How much of a burst one log link may be given. Heartbeats and pings queue behind whatever a box has sent, so a link
// is to hold only what it delivers within a heartbeat. Links that share a narrow place then hold that much together.
// It goes by what the link holds and not by answers, which a slow disk or a busy lane delays too.
#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/ids.hpp"

namespace tandem {

class LinkPace {
public:
    // A shard may always have this much unanswered, so that small commits never wait.
    static constexpr std::size_t unpaced_bytes = 64U << 10U;

    [[nodiscard]] bool has_room() const { return held_ < budget_; }
    void on_given(std::size_t bytes) { held_ += bytes; }
    // Of what it was given, by compression.
    void on_spared(std::size_t bytes) { held_ -= std::min(held_, bytes); }

    [[nodiscard]] bool wants_a_look(Instant now) const { return now - looked_at_ >= look_interval; }
    // The link now has `held` bytes to deliver, and may have as many as it delivers in `horizon`.
    void look(std::size_t held, Duration horizon, Instant now) {
        const Duration since = now - std::exchange(looked_at_, now);
        const std::size_t delivered = held_ - std::min(held_, held);
        // A shaper lets the first megabyte through at once, so a short while shows no rate.
        const Duration span = std::max(since, 2 * horizon);
        per_horizon_ = static_cast<std::size_t>(((span - since) * per_horizon_ + horizon * delivered) / span);
        // Nor does a full link that has run dry between two looks that are far apart. It may have needed all that time,
        // so twice as much could outlast a partner's patience.
        const bool may_be_faster =
            !has_room() && held < delivered / 4 && since >= horizon / 2 && since < forgotten_after;
        const std::size_t trial = may_be_faster ? std::min(delivered, budget_) / 2 * 3 : 0;
        budget_ = std::max({unpaced_bytes, trial, per_horizon_});
        held_ = held;
    }

private:
    static constexpr Duration look_interval{2'000};
    static constexpr Duration forgotten_after{1'000'000};

    std::size_t held_ = 0;         // At the last look, with all that it was given since.
    std::size_t per_horizon_ = 0;  // What it has delivered in a horizon, of late.
    std::size_t budget_ = unpaced_bytes;
    Instant looked_at_;
};

}  // namespace tandem
