// What has happened to the cluster. Any box may add to its copy at any time, also while nothing can be agreed on.
// Merging is commutative, associative and idempotent, so copies that have heard the same are equal. Each part keeps
// only its newest entries. No I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

// What goes wrong within this time of something else is part of the same incident.
inline constexpr Duration same_incident = std::chrono::seconds(2);

// A time on this box's own clock, and on the cluster's.
struct Moment {
    Instant steady;
    WallTime wall;
};

// A turn in the cluster's life.
struct Milestone {
    WallTime at;
    std::string kind;  // A box's new state, or "failover", "repaired", "founded" or "deployed".
    std::string box;   // Empty unless it concerns one.
    std::string text;
    std::optional<Duration> took;
    std::uint64_t map_version = 0;  // With `kind` and `box`, this tells that two boxes saw the same event.
    friend auto operator<=>(const Milestone&, const Milestone&) = default;
};

// A request of an operator that changed the cluster, or may have.
struct OperatorAction {
    WallTime at;
    std::string token;  // Its name.
    std::string box;    // That took it.
    std::string request;
    std::uint16_t status = 0;  // Of HTTP.
    friend auto operator<=>(const OperatorAction&, const OperatorAction&) = default;
};

// Periods that overlap are joined.
struct Period {
    WallTime from;
    WallTime to;
    Duration longest_wait{};
    friend auto operator<=>(const Period&, const Period&) = default;
};

// One step of the charts. Each figure only rises, so the larger of two is the newer.
struct ChartSample {
    WallTime at;
    std::uint64_t readings = 0;
    std::uint64_t rates = 0;  // The sum of that many readings of the events a second.
    Duration longest_wait{};
    friend auto operator<=>(const ChartSample&, const ChartSample&) = default;
};

// Each list is in the order of time.
struct ClusterHistory {
    static constexpr std::size_t most_entries = 1000;  // Of each of the first four.
    static constexpr Duration fine_step = std::chrono::seconds(5);
    static constexpr Duration fine_span = std::chrono::hours(1);
    static constexpr Duration coarse_step = std::chrono::minutes(1);
    static constexpr Duration coarse_span = std::chrono::hours(24);

    std::vector<Milestone> milestones;
    std::vector<OperatorAction> actions;
    // When some box served. An outage is a gap between two of these, so nobody needs to be running to record it, and a
    // box that is merely cut off makes none.
    std::vector<Period> served;
    std::vector<Period> waits;  // When a box that served kept a request waiting.
    std::vector<ChartSample> fine;
    std::vector<ChartSample> coarse;

    void merge(const ClusterHistory& other);
    friend bool operator==(const ClusterHistory&, const ClusterHistory&) = default;
};

// The boxes that some box did not hear when it lost touch with most.
struct Absence {
    WallTime at;
    std::vector<std::string> boxes;
    friend auto operator<=>(const Absence&, const Absence&) = default;
};

// The last cut that a backup has stored.
struct LastBackup {
    WallTime taken;
    Duration every{};  // Zero unless that backup follows the cluster.
    friend auto operator<=>(const LastBackup&, const LastBackup&) = default;
};

// Each list is in the order of time.
struct Symptoms {
    static constexpr std::size_t most_absences = 100;

    std::vector<Period> turned_away;  // When a box that served refused inputs as busy, or let them run out of time.
    std::vector<Absence> absences;
    std::optional<LastBackup> last_backup;

    void merge(const Symptoms& other);
    friend bool operator==(const Symptoms&, const Symptoms&) = default;
};

}  // namespace tandem
