#include "io/storage/due_snapshots.hpp"

#include <algorithm>

namespace tandem::storage {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t bytes_per_microsecond = 16;
constexpr int rest_per_save_time = 4;  // For a disk that is slow, or busy already.
// Also how long a shard has to answer. One huge snapshot must not leave the others' replays unbounded.
constexpr Duration longest_rest = 8s;

}  // namespace

// Lanes that share a disk would otherwise all write at the same moments.
Duration DueSnapshots::up_to(Duration longest) {
    return Duration(std::uniform_int_distribution<Duration::rep>(0, longest.count())(random_));
}

void DueSnapshots::add(ShardId shard, Instant now) {
    if (asked_ == shard && now < next_turn_) return;
    if (has(shard)) return;
    if (waiting_.empty() && now >= next_turn_) next_turn_ = now + up_to(1s);
    waiting_.push_back(shard);
}

void DueSnapshots::on_saved(ShardId shard, std::uint64_t bytes, Instant now) {
    std::erase(waiting_, shard);
    if (asked_ != shard) return;
    asked_.reset();
    const Duration rest = std::max(Duration(bytes / bytes_per_microsecond), rest_per_save_time * (now - asked_at_));
    next_turn_ = now + std::min(rest / 2 + up_to(rest), longest_rest);
}

std::optional<ShardId> DueSnapshots::take_turn(Instant now) {
    if (!is_turn(now)) return std::nullopt;
    asked_ = waiting_.front();
    waiting_.pop_front();
    asked_at_ = now;
    next_turn_ = now + longest_rest;
    return asked_;
}

}  // namespace tandem::storage
