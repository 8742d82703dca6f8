// Keeps one box's copy of the history: it adds what the box sees, and keeps the copy equal to the others. No I/O.
//
// Once a second each box tells the coordinator its news, and is answered with everybody's, and with a digest of the
// coordinator's copy. If the digests differ twice running, the two exchange all that they have. That one rule mends
// lost frames, restarts, partitions and a change of coordinator.
#pragma once

#include <array>
#include <deque>
#include <map>

#include "base/wire.hpp"
#include "control/client_waits.hpp"
#include "control/history/history.hpp"

namespace tandem {

namespace errand {

struct TellHistory {
    std::uint64_t round = 0;
    ClusterHistory news;
    bool is_whole = false;
    std::uint64_t events_per_second = 0;
};
struct HistoryNews {
    std::uint64_t round = 0;  // Zero if it answers nothing.
    ClusterHistory news;
    wire::Fixed64 digest{};
};

}  // namespace errand

class Historian {
public:
    static constexpr Duration interval = std::chrono::seconds(1);

    explicit Historian(ClusterHistory stored = {}) : history_(std::move(stored)) {}
    [[nodiscard]] const ClusterHistory& history() const { return history_; }

    void add(const ClusterHistory& news);
    void on_milestones(std::vector<Milestone> milestones, Moment now);
    // From each gateway, a few times a second.
    void on_waits(const ClientWaits& waits, Moment now);

    // Every `interval`. The coordinator too tells itself.
    [[nodiscard]] errand::TellHistory tell(std::uint64_t events_per_second);
    void on_answer(const errand::HistoryNews& answer);

    // These two are for the coordinator. It charts the throughput every `interval`.
    [[nodiscard]] errand::HistoryNews answer(BoxId from, const errand::TellHistory& told, Instant now);
    void chart_throughput(Moment now);

private:
    static constexpr unsigned most_disagreements = 2;

    struct Rate {
        Instant told;
        std::uint64_t events_per_second = 0;
    };

    void note_wait(Instant since, Instant until, Moment now);
    void take(const ClusterHistory& news);
    [[nodiscard]] wire::Fixed64 digest();

    ClusterHistory history_;
    std::optional<wire::Fixed64> digest_;
    ClusterHistory untold_;
    std::uint64_t round_ = 0;
    unsigned disagreements_ = most_disagreements;  // A box that has just started has missed something.

    std::optional<Moment> serving_since_;
    Instant last_served_;
    std::deque<Period> recent_waits_;
    Instant keeps_every_wait_until_;

    std::array<ClusterHistory, 3> news_;  // What the coordinator passes on, for each interval, newest first.
    std::map<BoxId, Rate> rates_;
};

}  // namespace tandem
