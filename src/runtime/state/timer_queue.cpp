#include "runtime/state/timer_queue.hpp"

#include <ranges>

namespace tandem::runtime {
namespace {

constexpr unsigned id_bits_in_rank = TimerQueue::id_bits_in_rank;
constexpr unsigned other_id_bits = 52 - id_bits_in_rank;
constexpr std::uint64_t highest_id_part = (std::uint64_t{1} << id_bits_in_rank) - 1;
constexpr std::int64_t latest_ranked_time = (std::int64_t{1} << (64 - id_bits_in_rank)) - 2;

std::uint64_t rank_of(TimerKey key) {
    const std::int64_t time = key.due.time_since_epoch().count();
    if (time < 0) return 0;
    const std::uint64_t id_part = time > latest_ranked_time ? highest_id_part : key.id >> other_id_bits;
    return static_cast<std::uint64_t>(std::min(time, latest_ranked_time)) << id_bits_in_rank |
           std::min(id_part, highest_id_part);
}

WallTime time_of_rank(std::uint64_t rank) {
    return WallTime(Duration(static_cast<std::int64_t>(rank >> id_bits_in_rank)));
}

TimerKey last_key_of_rank(std::uint64_t rank) {
    const std::uint64_t id_part = rank & highest_id_part;
    if (id_part == highest_id_part) return TimerKey::last_at(time_of_rank(rank));
    return {time_of_rank(rank), ((id_part + 1) << other_id_bits) - 1};
}

}  // namespace

std::uint64_t TimerQueue::earliest_rank_of(const TimerSet& timers) {
    const std::optional<TimerKey> earliest = timers.earliest();
    return earliest ? rank_of(*earliest) : LeastTree::none;
}

WallTime TimerQueue::next_due() const {
    const std::uint64_t least = processes_.timer_ranks_.least();
    return least == LeastTree::none ? WallTime::max() : time_of_rank(least);
}

bool TimerQueue::comes_up_in_time(const Process& process) {
    return process.timers.queued_rank <= earliest_rank_of(process.timers);
}

void TimerQueue::set_rank(Process& process, std::uint64_t rank) {
    if (std::exchange(process.timers.queued_rank, rank) != rank) processes_.timer_ranks_.set(process.place, rank);
}

void TimerQueue::enqueue(Process& process) {
    const std::uint64_t rank = earliest_rank_of(process.timers);
    if (rank >= process.timers.queued_rank) return;
    set_rank(process, rank);
    ++insertions_;
}

void TimerQueue::enqueue_exactly(Process& process) {
    set_rank(process, earliest_rank_of(process.timers));
}

void TimerQueue::remove(Process& process) {
    set_rank(process, LeastTree::none);
}

std::vector<Process*> TimerQueue::take_due(TimerKey last) {
    const std::vector<std::uint32_t> places = processes_.timer_ranks_.places_up_to(rank_of(last));
    if (processes_.any_is_on_disk()) {
        for (const std::size_t place : places) processes_.prefetch(place);
    }
    std::vector<std::pair<TimerKey, Process*>> due;
    due.reserve(places.size());
    processes_.visit_fetched(places, [&](std::size_t place) {
        Process& process = processes_.at_to_read(place);
        if (const std::optional<TimerKey> earliest = process.timers.earliest(); earliest && *earliest <= last) {
            remove(process);
            due.emplace_back(*earliest, &process);
        } else {
            enqueue_exactly(process);
            ++insertions_;
        }
    });
    // A restore can bring two timers of 0.4.0 together whose keys were unique only within their shards.
    std::ranges::sort(due, [](const auto& one, const auto& other) {
        return one.first != other.first ? one.first < other.first : one.second->name() < other.second->name();
    });
    const auto processes = std::views::values(due);
    return {processes.begin(), processes.end()};
}

void TimerQueue::prefetch_until(WallTime time) {
    std::uint64_t bound = rank_of(TimerKey::last_at(time));
    const std::uint64_t done = std::exchange(prefetched_rank_, bound);
    std::size_t left = limits::timer_runs_per_tick;
    processes_.timer_ranks_.for_each_up_to(bound, [&](std::size_t place, std::uint64_t rank) {
        if (rank > done) processes_.prefetch(place);
        if (--left == 0) bound = 0;
    });
}

std::optional<TimerKey> TimerQueue::cut(std::size_t most, WallTime horizon) const {
    const LeastTree& ranks = processes_.timer_ranks_;
    if (ranks.count() <= most) return std::nullopt;
    std::uint64_t bound = rank_of(TimerKey::last_at(horizon));
    if (ranks.places_up_to(bound, most + 1).size() <= most) return TimerKey::last_at(horizon);
    std::vector<std::uint64_t> lowest;
    // Leaves one more than may go through, whose rank becomes the bound.
    const auto keep_the_lowest = [&] {
        std::ranges::nth_element(lowest, lowest.begin() + static_cast<std::ptrdiff_t>(most));
        lowest.resize(most + 1);
        bound = lowest.back();
    };
    ranks.for_each_up_to(bound, [&](std::size_t /*place*/, std::uint64_t rank) {
        lowest.push_back(rank);
        if (lowest.size() > 2 * most + 1) keep_the_lowest();
    });
    keep_the_lowest();
    const auto room_in_rank = static_cast<std::size_t>(std::ranges::count(lowest, bound)) - 1;
    return room_in_rank == 0 ? last_key_of_rank(bound - 1) : cut_within(bound, room_in_rank);
}

TimerKey TimerQueue::cut_within(std::uint64_t rank, std::size_t most) const {
    const TimerKey last = last_key_of_rank(rank);
    std::vector<std::size_t> places;
    processes_.timer_ranks_.for_each_up_to(rank, [&](std::size_t place, std::uint64_t found) {
        if (found == rank) processes_.prefetch(places.emplace_back(place));
    });
    std::vector<TimerKey> keys;
    for (const std::size_t place : places) {
        processes_.peek(place,
                        [&](const Process& process) { keys.push_back(process.timers.earliest().value_or(last)); });
    }
    std::ranges::sort(keys);
    return std::min(keys[most - 1], last);
}

}  // namespace tandem::runtime
