// Remembers which handlers have lately looped without end. A bug in one handler usually strikes many processes, and
// each would stop the node for the whole limit. So from the third on, each gets half the time of the one before. The
// limit decides only whether a node reports a fault. A second copy must agree before the log parks the process.
#pragma once

#include <algorithm>
#include <map>

#include "runtime/execute/activity.hpp"

namespace tandem::runtime {

inline std::uint64_t handler_of(std::string_view process, std::uint32_t fingerprint) {
    return hash64(process.substr(0, process.find('/')), fingerprint);
}

class Loops {
public:
    // Of any process that has parked on a message with that fingerprint.
    void note_park(std::string_view process, std::uint32_t fingerprint, std::string_view reason, WallTime now) {
        if (reason.find(over_cpu_limit) == std::string_view::npos) return;
        Habit& habit = habits_[handler_of(process, fingerprint)];
        habit = {now < habit.until ? habit.loops + 1 : 1, now + std::chrono::minutes(1)};
    }

    [[nodiscard]] Duration cpu_limit(std::string_view process, std::uint32_t fingerprint, WallTime now) const {
        constexpr int most_halvings = 3;
        const auto habit = habits_.empty() ? habits_.end() : habits_.find(handler_of(process, fingerprint));
        if (habit == habits_.end() || now >= habit->second.until) return usual_cpu_limit;
        return usual_cpu_limit / (1 << std::min(habit->second.loops - 1, most_halvings));
    }

private:
    struct Habit {
        int loops = 0;
        WallTime until;
    };

    std::map<std::uint64_t, Habit> habits_;
};

}  // namespace tandem::runtime
