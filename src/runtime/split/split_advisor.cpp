#include "runtime/split/split_advisor.hpp"

#include <algorithm>
#include <map>

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;

constexpr Duration shortest_interval = 2s;
constexpr Duration interval_for_each_process = 250us;  // So that reviews take under a thousandth of a node's time.

std::uint64_t bytes_of(const Process* process) {
    constexpr std::uint64_t beside_the_state = 128;
    constexpr std::uint64_t for_timers = 384;  // They also take the most time to divide.
    if (process == nullptr) return beside_the_state;
    return beside_the_state + process->audited_size + (process->timers ? for_timers : 0);
}

// A process that rests is small and idle, so `weigh` gets null for it.
struct Weights {
    Weights(const ProcessTable& processes, const auto& weigh) {
        for (std::size_t place = 0; place < processes.size(); ++place) {
            const std::uint64_t weight = weigh(processes.awake_at(place));
            largest = std::max(largest, of_groups[point_of(processes.name_at(place))] += weight);
            total += weight;
        }
    }

    // The highest point that has at least so much from it on, and how much that is.
    [[nodiscard]] std::pair<Point, std::uint64_t> cut_off(std::uint64_t wanted) const {
        std::uint64_t above = 0;
        for (const auto& [point, weight] : of_groups) {
            above += weight;
            if (above >= wanted) return {point, above};
        }
        return {};
    }

    std::map<Point, std::uint64_t, std::greater<>> of_groups;
    std::uint64_t total = 0;
    std::uint64_t largest = 0;
};

// A parent takes no snapshot until its child has saved, so a very large shard gives up a piece at a time.
std::optional<Point> cut_for_size(const ProcessTable& processes, std::uint64_t large_bytes) {
    std::uint64_t total = 0;
    for (std::size_t place = 0; place < processes.size(); ++place) total += bytes_of(processes.awake_at(place));
    if (total < large_bytes) return std::nullopt;
    const Weights bytes(processes, bytes_of);
    if (bytes.total - bytes.largest < large_bytes) return std::nullopt;
    return bytes.cut_off(large_bytes * 3 / 8).first;
}

// Nothing is gained if one group has most of the work.
std::optional<Point> cut_for_work(const ShardState& shard) {
    const Weights events(shard.processes, [&](const Process* process) -> std::uint64_t {
        return process == nullptr ? 0 : process->rate.per_second(shard.now);
    });
    const auto [point, above] = events.cut_off(events.total / 4 + 1);
    return above != 0 && above <= events.total * 3 / 4 ? std::optional(point) : std::nullopt;
}

}  // namespace

void SplitAdvisor::review(const ShardState& shard, Edition edition, const SplitOptions& options) {
    const bool is_same_range = std::exchange(edition_, edition) == edition;
    if (const Duration period = shard.now - period_began_; period >= options.busy_for || !is_same_range) {
        is_busy_ = 4 * std::exchange(work_, {}) > 3 * period && is_same_range;
        if (options.cpu_time != nullptr) {
            const Duration before = std::exchange(cpu_time_, options.cpu_time());
            is_busy_ = is_busy_ && 3 * (cpu_time_ - before) > period;
        }
        period_began_ = shard.now;
    }
    due_ = shard.now +
           std::max(shortest_interval, interval_for_each_process * static_cast<Duration::rep>(shard.processes.size()));
}

std::optional<SplitWish> SplitAdvisor::choose_cut(const ShardState& shard, const SplitOptions& options) const {
    if (shard.hold) return std::nullopt;
    std::optional<Point> at = cut_for_size(shard.processes, options.large_bytes);
    if (!at && is_busy_) at = cut_for_work(shard);
    return at ? std::optional(SplitWish{edition_, *at}) : std::nullopt;
}

}  // namespace tandem::runtime
