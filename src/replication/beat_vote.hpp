// How the lanes agree on the length of their beat (host/pace.hpp). A commit that misses its beat costs a whole further
// one, and how long a commit takes depends on the disks, the network and the spare cores. So each busy lane watches
// some of its commits and tells all the others how many were late, and all draw the same conclusion from that.
// A lane that has missed a report is out of step for one round, which costs only time (journal/choosing-the-beat.md).
#pragma once

#include <optional>
#include <vector>

#include "replication/frames.hpp"

namespace tandem {

class BeatVote {
public:
    static constexpr Duration round{250'000};

    struct Watched {
        ShardId shard = 0;
        LogIndex index{};
        Instant closed_at;
        bool has_missed_its_beat = false;
    };

    // One entry at a time is watched, from when it is closed until its outputs may leave or it is given up.
    void watch(ShardId shard, LogIndex index, Instant now);
    [[nodiscard]] const std::optional<Watched>& watched() const { return watched_; }
    // Returns how long it has taken, once it is no longer watched. One that is given up counts as an hour.
    std::optional<Duration> look(bool is_committed, Instant now);

    // At the end of each beat. Once in a round, it returns what to tell every lane, this one included.
    std::optional<peer::BeatReport> end_beat(WallTime wall);
    void on(const peer::BeatReport& report);

    // The beat for a cluster whose size allows none below `shortest`. It changes only in the middle of a round.
    Duration beat(Duration shortest, WallTime wall);

private:
    static std::uint64_t round_at(WallTime wall) { return static_cast<std::uint64_t>(wall.time_since_epoch() / round); }
    void count_reports(Duration shortest);

    std::optional<Watched> watched_;
    peer::BeatReport own_;
    std::vector<peer::BeatReport> heard_;  // All are of one round.
    Duration beat_{};
    std::uint64_t grows_from_ = 0;  // A round.
};

}  // namespace tandem
