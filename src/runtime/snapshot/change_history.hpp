// What has changed in a shard since any place in its log, back to where this copy was loaded. It is kept by stretches
// of the log, so an answer may have more than has changed, but never less.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "base/ids.hpp"
#include "runtime/state/change_watcher.hpp"
#include "runtime/state/place_set.hpp"

namespace tandem::runtime {

struct Changes {
    PlaceSet processes;
    KeyNumber first_key = 0;  // It and all later keys count as changed.

    void add(const Changes& other) {
        processes.insert_all(other.processes);
        first_key = std::min(first_key, other.first_key);
    }
};

class ChangeHistory {
public:
    explicit ChangeHistory(LogIndex start) : start_(start) {}

    [[nodiscard]] LogIndex end() const { return stretches_.empty() ? start_ : stretches_.back().through; }

    // `changes` are those of the entries after `end`, through that one.
    void add(LogIndex through, Changes changes) {
        constexpr std::size_t most_stretches = 32;
        stretches_.push_back({through, std::move(changes)});
        if (stretches_.size() <= most_stretches) return;
        stretches_[1].changes.add(stretches_[0].changes);
        stretches_.pop_front();
    }

    // Up to `end`. Empty if that entry lies outside the history. `next_key` is the shard's next key.
    [[nodiscard]] std::optional<Changes> since(LogIndex index, KeyNumber next_key) const {
        if (index < start_ || index > end()) return std::nullopt;
        Changes changes{.first_key = next_key};
        for (const Stretch& stretch : stretches_) {
            if (stretch.through > index) changes.add(stretch.changes);
        }
        return changes;
    }

private:
    struct Stretch {
        LogIndex through{};
        Changes changes;
    };

    LogIndex start_;
    std::deque<Stretch> stretches_;
};

}  // namespace tandem::runtime
