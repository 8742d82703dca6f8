// Keeps a slow process that is flooded from holding up its shard. The primary times handlers now and then, and logs a
// note that gives a slow process a *slice*: so many messages, about 10 ms of work, and then none until 15 ms are up.
// The rest wait as mail, which costs little and presses their senders. The timings never affect execution; the note
// does.
//
// That note comes too late for a burst that is in the log already. So a process that has a surge of events is *on
// trial*: its messages wait as mail, which only Ticks hand out, until the primary has seen how long they take.
#pragma once

#include <optional>
#include <string>

#include "runtime/state/process.hpp"

namespace tandem::runtime::protocol_10 {

inline constexpr Duration slow_event{20};

// What one process's waiting work took in a Tick.
struct TimedBacklog {
    std::string process;
    std::int64_t steps = 0;
    Duration took{};
};

// What one part of a Tick took.
struct TickCost {
    std::size_t runs = 0;
    Duration took{};
};

struct Pace {
    std::string process;
    std::uint32_t slice = 0;  // Zero: no limit.
};

// Times one in so many events of busy processes. After a slow one, it times that process's next few, to be sure.
class Stopwatch {
public:
    using Clock = Instant (*)();
    explicit Stopwatch(Clock clock) : clock_(clock) {}

    // Whether the process's next event is to be timed.
    [[nodiscard, gnu::always_inline]] bool is_due(const Process& process, WallTime now) const {
        const bool is_sample = process.events % sample_interval == 0 &&
                               (process.rate.per_second(now) >= sample_interval || process.has_slow_inputs());
        return (is_sample || is_suspect(process)) && clock_ != nullptr;
    }
    [[nodiscard]] Instant start() const { return clock_ == nullptr ? Instant{} : clock_(); }
    [[nodiscard]] Duration since(Instant started) const { return start() - started; }
    // Returns a new pace, if the process needs one.
    std::optional<Pace> stop(const Process& process, Instant started);

private:
    static constexpr std::uint32_t sample_interval = 32;

    [[nodiscard]] bool is_suspect(const Process& process) const {
        return !suspect_.empty() && process.name() == suspect_;
    }

    Clock clock_;
    std::string suspect_;  // A name, since a freed record's address may be used again. Empty if there is none.
    int timed_ = 0;
    Duration total_{};
    Duration longest_{};
};

}  // namespace tandem::runtime::protocol_10
