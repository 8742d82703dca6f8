#include "runtime/split/split_advisor.hpp"

#include <algorithm>
#include <map>

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;

constexpr Duration shortest_interval = 2s;
constexpr Duration interval_for_each_process = 20us;  // So that reviews take under a thousandth of a node's time.

std::uint64_t bytes_at(const ProcessTable& processes, std::size_t place) {
    constexpr std::uint64_t beside_the_state = 128;
    if (processes.is_unsettled(place)) return beside_the_state + processes.record_at(place)->audited_size;
    if (processes.rests(place)) return std::max<std::uint64_t>(processes.record_size_at(place), beside_the_state);
    constexpr std::uint64_t rest_of_a_record = 96;  // So that it weighs about what it would at rest.
    return std::max(rest_of_a_record + processes.settled_bytes_at(place), beside_the_state);
}

// Calls `visit(place, times)`. Of many processes that are settled or at rest, one in each stretch stands for all.
void for_each_in_sample(const ProcessTable& processes, const auto& visit) {
    constexpr std::size_t sample = 8192;
    const std::size_t one_in = 1 + (processes.size() - processes.unsettled_count()) / sample;
    for (auto place = processes.first_unsettled_from(0); place; place = processes.first_unsettled_from(*place + 1))
        visit(*place, 1);
    for (std::size_t first = 0; first < processes.size(); first += one_in) {
        const std::size_t place = first + hash64({}, first) % one_in;
        if (place < processes.size() && !processes.is_unsettled(place)) visit(place, one_in);
    }
}

struct Weights {
    Weights(const ProcessTable& processes, const auto& weigh) {
        for_each_in_sample(processes, [&](std::size_t place, std::size_t times) {
            const std::uint64_t weight = times * weigh(processes, place);
            if (weight == 0) return;
            largest = std::max(largest, of_groups[point_of(processes.name_at(place))] += weight);
            total += weight;
        });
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

// With a thousand shards nearly every message travels alone, so in a large cluster they grow larger instead.
std::uint64_t large_bytes_of(const ShardState& shard, const SplitOptions& options) {
    constexpr std::uint32_t many = 100;
    constexpr std::uint32_t most_times = 4;
    const std::uint32_t shards = shard.splitting ? shard.splitting->layout.size() : options.first_shard_count;
    return options.large_bytes * std::clamp(shards, many, most_times * many) / many;
}

// A parent takes no snapshot until its child has saved, so a very large shard gives up a piece at a time.
std::optional<Point> cut_for_size(const ProcessTable& processes, std::uint64_t large_bytes) {
    std::uint64_t total = 0;
    for_each_in_sample(processes,
                       [&](std::size_t place, std::size_t times) { total += times * bytes_at(processes, place); });
    if (total < large_bytes) return std::nullopt;
    const Weights bytes(processes, bytes_at);
    if (bytes.total - bytes.largest < large_bytes) return std::nullopt;
    return bytes.cut_off(large_bytes * 3 / 8).first;
}

// At the middle of a sample. A group that has most of the keys so comes to have a shard to itself, and if it fills
// that, nobody else is refused.
std::optional<Point> cut_for_keys(const KeyPages& keys, Range range, std::uint64_t large_bytes) {
    constexpr KeyNumber places = 32;
    constexpr KeyNumber keys_at_each = 64;
    if (keys.bytes() < large_bytes || keys.has_untidy_split() || range.width() == 1) return std::nullopt;
    std::map<Point, std::uint64_t> weights;
    std::uint64_t total = 0;
    for (KeyNumber place = 0; place < places; ++place) {
        const KeyNumber first = keys.first() + (keys.end() - keys.first()) * place / places;
        for (KeyNumber number = first; number < std::min(first + keys_at_each, keys.end()); ++number) {
            const Key& key = keys.at(number);
            const std::uint64_t weight = key.has_left ? 0 : sizeof key.id + key.reply.size();
            if (key.point) weights[*key.point] += weight;
            total += weight;
            if (key.reply.size() > SpillOptions::usual_page_bytes) break;  // Each is a read of its own.
        }
    }
    std::uint64_t placed = 0;
    for (const auto& [point, weight] : weights) placed += weight;
    if (2 * placed < total) return std::nullopt;  // Both halves would keep the others.
    std::uint64_t below = 0;
    for (const auto& [point, weight] : weights) {
        below += weight;
        if (2 * below > placed) return point == range.from ? point + 1 : point;
    }
    return std::nullopt;
}

// Nothing is gained if one group has most of the work.
std::optional<Point> cut_for_work(const ShardState& shard) {
    const Weights events(shard.processes, [&](const ProcessTable& processes, std::size_t place) -> std::uint64_t {
        const Process* const process = processes.record_at(place);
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
    std::optional<Point> at = cut_for_size(shard.processes, large_bytes_of(shard, options));
    const Range range = shard.splitting ? shard.splitting->layout.range_of(shard.id)
                                        : Layout(options.first_shard_count).range_of(shard.id);
    if (!at) at = cut_for_keys(shard.keys.pages(), range, options.key_bytes);
    if (!at && is_busy_) at = cut_for_work(shard);
    return at ? std::optional(SplitWish{edition_, *at}) : std::nullopt;
}

}  // namespace tandem::runtime
