// Bounds the letters that a primary has logged and its node has not run. Whatever is logged must be run in order, so a
// burst for one slow process would hold up its shard for seconds before the note that paces it took effect.
// A node that has lately run more than the bound gets that many, or the bound would cap a busy shard's rate.
#pragma once

#include <algorithm>

#include "base/fifo.hpp"
#include "base/ids.hpp"

namespace tandem {

class LetterWindow {
public:
    [[nodiscard]] bool has_room(std::uint64_t least, Instant now) const {
        return letters_ < least || (letters_ < run_before_ && now - period_began_ < 2 * period);
    }

    void on_logged(LogIndex index, std::uint64_t letters) {
        if (entries_.empty() || entries_.back().index != index) entries_.push_back({index, 0});
        entries_.back().letters += letters;
        letters_ += letters;
    }
    void on_executed(LogIndex through, Instant now) {
        if (const Duration length = now - period_began_; length >= period) {
            run_before_ = std::exchange(run_, 0) * period / length;
            period_began_ = now;
        }
        for (; !entries_.empty() && entries_.front().index <= through; entries_.pop_front()) {
            letters_ -= entries_.front().letters;
            run_ += entries_.front().letters;
        }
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
    std::uint64_t run_ = 0;         // In this period,
    std::uint64_t run_before_ = 0;  // and in the one before.
};

}  // namespace tandem
