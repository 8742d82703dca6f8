// What the clients saw, filed by the tenth of a second in which each input was due. Every figure about waiting is a
// summary of some stretch of it.
#pragma once

#include <boost/container/static_vector.hpp>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.hpp"

namespace tandem::bench {

// Quantiles are rounded up, by at most 3%. The longest is exact.
class Histogram {
public:
    void add(Duration value);
    void merge(const Histogram& other);

    [[nodiscard]] std::uint64_t count() const { return count_; }
    [[nodiscard]] Duration longest() const { return longest_; }
    [[nodiscard]] Duration quantile(double fraction) const;
    // The top of each bin that is not empty, and its count.
    [[nodiscard]] std::vector<std::pair<Duration, std::uint32_t>> bins() const;

private:
    void cover(std::size_t bin);

    std::size_t first_bin_ = 0;  // Only the bins in use are kept, since a long run has thousands of histograms.
    std::vector<std::uint32_t> bins_;
    std::uint64_t count_ = 0;
    Duration longest_{};
};

// The most that a faulty box is to a shard, or to a path.
enum class Role : std::uint8_t { none, backup, more };

// Which of some readings waited longest, so that its wait can be looked for in the boxes' queues.
struct Slowest {
    using Way = boost::container::static_vector<Point, 3>;

    Duration wait{};
    std::size_t endpoint = 0;  // Through which its answer came.
    Way way;                   // The points of the processes that it passed, if the load knows them.

    void merge(const Slowest& other) {
        if (other.wait > wait) *this = other;
    }
};

struct Slot {
    std::uint64_t inputs = 0;
    std::uint64_t messages = 0;          // That those inputs cause.
    Histogram waits;                     // From the time due until a reader had the record.
    Histogram bystanders;                // Those of `waits` whose path a faulty box did not touch.
    Duration longest_past_backup{};      // Of those on whose path it was only a backup.
    Duration longest_acknowledgement{};  // A reply comes with it.
    // Inputs that took over `normal_wait`. The second counts those that were acknowledged that long after this slot.
    std::uint64_t backlog_joined = 0;
    std::uint64_t backlog_left = 0;
    // The records and acknowledgements of a storm, which are in none of the waits above.
    Histogram storm_waits;
    Duration longest_storm_acknowledgement{};
    // For --where.
    std::uint64_t acknowledged = 0;  // Of `inputs`.
    Duration latest_send{};          // From an input's due time until its client had it.
    Slowest slowest_acknowledgement;
    Slowest slowest_record;

    void merge(const Slot& other);
    // For a record, a reply or an acknowledgement. Empty if nothing was awaited.
    [[nodiscard]] std::optional<Duration> longest_wait() const;
    [[nodiscard]] Duration longest_storm_wait() const {
        return std::max(storm_waits.longest(), longest_storm_acknowledgement);
    }
};

class Timeline {
public:
    static constexpr Duration slot_length{100'000};
    static constexpr Duration normal_wait{250'000};

    explicit Timeline(Instant start = {}) : start_(start) {}

    Slot& at(Instant due);
    // Returns the slot of `due`.
    Slot& note_acknowledgement(Instant due, Instant now);
    // How many of the inputs that were due before then had no acknowledgement a normal wait after it.
    [[nodiscard]] std::uint64_t backlog_at(Instant moment) const;
    void merge(const Timeline& other);
    void clear() { slots_.clear(); }
    // The slots that begin at or after `from`, and before `to`.
    [[nodiscard]] Slot between(Instant from, Instant to) const;
    // The first moment, from `moment` on, at which a slot begins.
    [[nodiscard]] Instant align(Instant moment) const;

private:
    [[nodiscard]] std::size_t place_of(Instant moment) const;

    Instant start_;
    std::map<std::size_t, Slot> slots_;
};

inline double in_milliseconds(Duration time) {
    return std::chrono::duration<double, std::milli>(time).count();
}

inline double in_seconds(Duration time) {
    return std::chrono::duration<double>(time).count();
}

}  // namespace tandem::bench
