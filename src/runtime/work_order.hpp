// Whose turn it is in a node that is behind. Clients wait for the shards that it leads, so those go first. Then come
// those that it follows, and last its replays, loads and snapshots. None of them starves (journal/order-of-work.md).
#pragma once

#include <algorithm>

#include "base/ids.hpp"

namespace tandem::runtime {

class WorkOrder {
public:
    enum class Rank : std::uint8_t { leading, following, background };

    // It counts only the node's own work, so a stall changes no order.
    [[nodiscard]] Duration clock() const { return clock_; }
    void note_work(Rank rank, Duration took) {
        took = std::max(took, least_work);
        clock_ += took;
        if (rank == Rank::background) background_at_ += background_gap * took;
    }

    // A backup that has given way for long goes on as a leader does until it has caught up, since it may be next to
    // lead.
    [[nodiscard]] Rank rank_by_now(Rank rank, Duration waits_since) const {
        return rank == Rank::following && clock_ - waits_since >= longest_wait_of_a_backup ? Rank::leading : rank;
    }

    // `first` is the best rank that has work. True if the background has a turn too.
    bool begin_round(Rank first) {
        clock_ += least_work;
        if (first != Rank::background && clock_ < background_at_) return false;
        background_at_ = clock_ + background_gap * usual_piece;
        return true;
    }

private:
    static constexpr Duration longest_wait_of_a_backup{100'000};
    static constexpr int background_gap = 5;      // So it has about a fifth of a full node.
    static constexpr Duration usual_piece{1000};  // Of a snapshot.
    static constexpr Duration least_work{50};     // The node's clock is coarse, and a test's stands still.

    Duration clock_{};
    Duration background_at_{};
};

}  // namespace tandem::runtime
