// The beat of a busy cluster whose zones lie far apart (journal/one-beat.md). There a commit takes a round trip, and
// the messages that it lets out take half of another. That *hop* is a whole number of beats, and packets leave just in
// time for a beat's start. So a long beat is about as quick as a short one, and needs fewer packets and entries.
//
// Each lane tells all the others how far away they are and how long its commits take, and all draw the same length from
// that. They also set their beats by each other, since each box reckons the cluster's time from other neighbours, and
// a beat that is a few milliseconds out of step is missed. A lane that is out of step loses only time.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <optional>

#include "replication/frames.hpp"

namespace tandem {

class LongBeat {
public:
    static constexpr Duration round{250'000};

    struct Steps {
        Instant start;    // Entries are closed.
        Instant ship_by;  // Those that their nodes have run wait for the others until then.
        Instant release;  // Outputs leave, so that they reach every zone by a beat's start.
    };
    struct Load {
        std::uint64_t letters = 0;  // All that the lane's primaries have ever taken.
        bool is_pressed = false;
    };

    // From the closing of an entry until its outputs could leave.
    void note_commit(Duration time) { commit_times_.push_back(time); }

    // At the end of each beat, long or short. Once in a round, it judges what it has heard of the cluster's `lanes`,
    // and returns what to tell each, this one included.
    std::optional<peer::LongBeatReport> end_beat(Instant now, const Load& load, std::size_t lanes);
    void on(Endpoint from, const peer::LongBeatReport& report, Duration round_trip, Instant arrival);

    // Zero while the cluster is better off with short beats.
    [[nodiscard]] Duration length(Instant now) const { return now < judged_at_ + memory ? length_ : Duration{}; }
    // Only if it has a length. A lane that is a little late for a beat joins it at once.
    Steps next(Instant now);

private:
    static constexpr Duration memory = 3 * round;

    struct Heard {
        peer::LongBeatReport report;
        Duration round_trip{};
        Duration clock_ahead{};  // Of this lane's steady clock.
        Instant at;
    };

    void judge(Instant now, std::size_t lanes);
    Duration choose_length(std::size_t lanes);
    [[nodiscard]] bool most_lanes(std::size_t lanes, bool peer::LongBeatReport::*say) const;
    // The value that `percent` of the lanes heard do not exceed.
    [[nodiscard]] Duration among_lanes(std::size_t percent, Duration (*value)(const Heard&)) const;

    std::map<Endpoint, Heard> heard_;
    boost::circular_buffer<Duration> commit_times_{32};
    Duration clock_ahead_{};  // Beats and rounds fall on multiples of the steady clock plus this.
    Duration length_{};
    Duration way_out_{};  // How long before a beat's start a packet must leave.
    Instant judged_at_;
    Instant last_start_;
    Instant pressed_until_;
    std::uint64_t letters_ = 0;  // By `judged_at_`.
    bool is_busy_ = false;
};

}  // namespace tandem
