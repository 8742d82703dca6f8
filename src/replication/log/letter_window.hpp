// Counts the letters that a primary has logged and its node has not run. Whatever is logged must be run in order, so a
// burst for one slow process would hold up its shard for seconds before the note that paces it took effect.
#pragma once

#include "base/fifo.hpp"
#include "base/ids.hpp"

namespace tandem {

class LetterWindow {
public:
    [[nodiscard]] std::uint64_t letters() const { return letters_; }

    void on_logged(LogIndex index, std::uint64_t letters) {
        if (entries_.empty() || entries_.back().index != index) entries_.push_back({index, 0});
        entries_.back().letters += letters;
        letters_ += letters;
    }
    void on_executed(LogIndex through) {
        for (; !entries_.empty() && entries_.front().index <= through; entries_.pop_front()) {
            letters_ -= entries_.front().letters;
        }
    }

private:
    struct OfEntry {
        LogIndex index{};
        std::uint64_t letters = 0;
    };

    Fifo<OfEntry> entries_;
    std::uint64_t letters_ = 0;
};

}  // namespace tandem
