#include "runtime/protocol_10/pacing.hpp"

#include <algorithm>

namespace tandem::runtime::protocol_10 {

std::optional<Pace> Stopwatch::stop(const Process& process, Instant started) {
    constexpr int enough = 8;

    const Duration took = since(started);
    const std::uint32_t logged = process.ties ? process.ties->paced.slice : 0;
    const std::uint32_t current = process.has_slow_inputs() ? 1 : logged;
    if (!is_suspect(process)) {
        if (took < slow_event && current == 0) return std::nullopt;
        suspect_ = process.name();
        timed_ = 0;
        total_ = longest_ = {};
    }
    total_ += took;
    longest_ = std::max(longest_, took);
    if (++timed_ < enough) return std::nullopt;

    suspect_.clear();
    const Duration usual = (total_ - longest_) / (enough - 1);  // The node may have lost the CPU during one.
    if (usual < slow_event)
        return current != 0 && usual < slow_event / 2 ? std::optional(Pace{std::string(process.name()), 0})
                                                      : std::nullopt;
    const auto slice = static_cast<std::uint32_t>(std::max<std::int64_t>(slice_time / usual, 1));
    if (slice <= 2 * current && current <= 2 * slice) return std::nullopt;
    return Pace{std::string(process.name()), slice};
}

}  // namespace tandem::runtime::protocol_10
