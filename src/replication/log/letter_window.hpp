// Bounds the letters that a primary has logged and its node has not run. Whatever is logged must be run in order, so a
// burst for one slow process would hold up its shard for seconds before the note that paces it took effect.
// A node that has lately run more than the bound gets that many, or the bound would cap a busy shard's rate. If
// it ran few only because the lane was late, the bound doubles, for as long as that costs the node little time.
#pragma once

#include <algorithm>

#include "base/fifo.hpp"
#include "base/ids.hpp"

namespace tandem {

class LetterWindow {
public:
    [[nodiscard]] bool has_room(std::uint64_t least, Instant now) const {
        return letters_ < least || (letters_ < earned_ && now - period_began_ < 5 * period);
    }

    void on_logged(LogIndex index, std::uint64_t letters) {
        if (entries_.empty() || entries_.back().index != index) entries_.push_back({index, 0});
        entries_.back().letters += letters;
        letters_ += letters;
        most_unrun_ = std::max(most_unrun_, letters_);
    }
    void on_executed(LogIndex through, Instant now, Duration took = {}) {
        took_ += took;
        for (; !entries_.empty() && entries_.front().index <= through; entries_.pop_front()) {
            letters_ -= entries_.front().letters;
            run_ += entries_.front().letters;
        }
        const Duration length = now - period_began_;
        if (length < period) return;
        const std::uint64_t would_fit = run_ * period / std::max(took_, Duration{1});
        earned_ = std::max<std::uint64_t>(run_ * period / length, std::min(2 * most_unrun_, would_fit));
        period_began_ = now;
        run_ = most_unrun_ = 0;
        took_ = {};
    }

private:
    struct OfEntry {
        LogIndex index{};
        std::uint64_t letters = 0;
    };
    static constexpr Duration period{100'000};

    Fifo<OfEntry> entries_;
    std::uint64_t letters_ = 0;
    Instant period_began_;
    std::uint64_t run_ = 0;  // These three are of this period.
    std::uint64_t most_unrun_ = 0;
    Duration took_{};
    std::uint64_t earned_ = 0;  // In the one before.
};

}  // namespace tandem
