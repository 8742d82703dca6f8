// What a box depends on and cannot mend itself, for the status and the metrics to name.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/ids.hpp"

namespace tandem {

// No box can tell whether the cluster's clock is right, but each can see it jump against its own steady clock.
class ClockSteps {
public:
    // `offset` is the cluster's time less the steady clock's.
    void note(Duration offset, Instant now) {
        if (!latest_ || now - stepped_at_ > std::chrono::hours(1)) before_ = latest_.value_or(offset);
        if (latest_ && std::chrono::abs(offset - *latest_) >= std::chrono::seconds(1)) stepped_at_ = now;
        latest_ = offset;
    }
    [[nodiscard]] Duration recent() const { return latest_.value_or(before_) - before_; }

private:
    std::optional<Duration> latest_;
    Duration before_{};
    Instant stepped_at_ = Instant() - std::chrono::hours(2);
};

struct Surroundings {
    Duration clock_error{};           // This box's clock, less the cluster's.
    Duration cluster_clock_behind{};  // How far the cluster's clock is before the latest time in the map or a log.
    Duration cluster_clock_step{};    // How far it has jumped within the last hour.
    std::uint64_t log_lines_dropped = 0;
    std::string
        seat_trouble;  // Why this box cannot run etcd, or use the operator's, as a whole clause. Empty if it can.
};

}  // namespace tandem
