// What has changed in a shard in the last few seconds. It is as the ChangeHistory, but its steps are so short that an
// answer has little more than has changed.
#pragma once

#include <deque>

#include "runtime/snapshot/change_history.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

class RecentChanges {
public:
    // Between two entries. The shard must outlive this.
    explicit RecentChanges(ShardState& shard);
    RecentChanges(const RecentChanges&) = delete;
    RecentChanges& operator=(const RecentChanges&) = delete;
    ~RecentChanges() { shard_.processes.list_changes_in(nullptr); }

    void after_entry() {
        if (shard_.now >= step_ends_) begin_step();
    }
    void note_key(KeyNumber key) { steps_.back().first_key = std::min(steps_.back().first_key, key); }
    // Up to now. Empty if that entry is too far back.
    [[nodiscard]] std::optional<Changes> since(LogIndex index) const;

private:
    struct Step {
        LogIndex after{};
        std::uint64_t places_before = 0;
        KeyNumber first_key = 0;
    };

    void begin_step();

    ShardState& shard_;
    WallTime step_ends_;
    std::deque<std::uint32_t> places_;  // A Fifo would keep twice the room that the largest storm needed.
    std::uint64_t places_forgotten_ = 0;
    Fifo<Step> steps_;  // Never empty.
};

}  // namespace tandem::runtime
