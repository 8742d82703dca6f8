// Batching by load. Waking a node or sending a packet costs tens of microseconds however little it carries, so a lane
// rests after each cycle in proportion to how many of those it caused: not at all when idle, longer when busy. Beyond
// that it keeps a beat with the other lanes (journal/choosing-the-beat.md).
//
// All lanes have the same beat, which they agree on. A lane that has too much work for it takes several
// beats for one *cycle* of its own shards, but still writes its partners' entries in each, and so slows no other shard.
//
// Among many lanes, most of the cost is in packets and wake-ups, and is paid in each beat. So a lane of such a cluster
// that waits long for a core *stretches* the beat itself (journal/fixed-costs.md).
#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.hpp"

namespace tandem {

class Pace {
public:
    struct Beat {
        Instant start;
        Instant journal_step;  // At the latest. The write begins as soon as the entries are there.
        Instant answer_step;
        Instant release_step;
        Instant last_call;  // A lane whose commits are late holds its packets until then.
        bool ends_cycle = true;
        // A stretched beat has time for a relay to pass on what it was given, which halves the wait for a message.
        std::optional<Instant> relay_step;
    };
    // What one cycle took.
    struct Cycle {
        Duration length{};
        Duration cpu_time{};
        std::uint64_t wakeups = 0;
        std::uint64_t letters = 0;  // That its primaries took.
    };

    // Each beat costs a packet to every other lane, so a small cluster can afford a shorter one.
    void set_cluster_size(std::size_t lanes);
    [[nodiscard]] Duration shortest_affordable_beat() const { return affordable_beat_; }
    // It is longer where a commit would not fit (replication/beat_vote.hpp).
    void set_agreed_beat(Duration beat);
    void note(const Cycle& cycle);
    // Call it every `look_interval`, with the share of that time in which the lane was ready to run and had no core.
    void note_starvation(double share);
    static constexpr Duration look_interval{250'000};

    [[nodiscard]] bool may_stretch() const { return most_stretch_ > 0; }
    // A lane of a large cluster may keep the beat for its many peers, and have little else to do.
    [[nodiscard]] bool is_busy() const { return may_stretch() ? passes_on_many_letters_ : keeps_the_beat(); }
    [[nodiscard]] Duration rest() const;
    [[nodiscard]] bool keeps_the_beat() const;
    [[nodiscard]] Duration beat() const { return beat_; }
    [[nodiscard]] Duration cycle_length() const { return beats_in_cycle_ * beat_; }

    // Beats fall on multiples of the cluster's clock. A lane that is late for one joins it at once.
    Beat next_beat(Instant now, WallTime wall);

private:
    static constexpr Duration shortest_beat{4500};
    static constexpr Duration longest_beat{9000};

    void fit_cycle_to_work(Duration cpu_time);
    void stretch(int level);

    Duration affordable_beat_ = longest_beat;
    Duration usual_beat_ = longest_beat;
    Duration beat_ = longest_beat;
    int stretch_ = 0;  // At 1 the lane keeps the usual beat whatever its load, and each further level doubles the beat.
    int most_stretch_ = 0;
    int calm_looks_ = 0;
    std::int64_t beats_in_cycle_ = 1;
    Duration rest_{};
    Duration work_{};
    double letters_per_second_ = 0;
    bool passes_on_many_letters_ = false;
    Instant last_start_ = Instant::min();
    Instant cycle_ended_ = Instant::min();
};

}  // namespace tandem
