#include "runtime/consume/branches.hpp"

#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {
namespace {

using State = LoggedBranch::State;

constexpr std::size_t most_logged_branches = 2 * Branch::most_in_map;

auto find_branch(auto& branches, BranchId id) {
    return std::ranges::find(branches, id, [](const LoggedBranch& each) { return each.branch.id; });
}

void enter_branches(ShardState& shard, std::span<const LoggedBranch> entered, WallTime last_entry) {
    if (entered.empty()) return;
    const Stamp shared_through = highest_stamp(shard, last_entry);
    const Stamp next_after = highest_stamp(shard, shard.now);
    LoggedBranches& branches = shard.branches;
    for (const LoggedBranch& next : entered) {
        if (present_branch(shard) != BranchId{}) {
            LoggedBranch& left = branches.back();
            if (left.ended == WallTime::max()) left.ended = last_entry;
            left.shared_through = shared_through;
            left.next_after = next_after;
        }
        if (branches.size() >= most_logged_branches) branches.erase(branches.begin());
        branches.push_back(next);
    }
    if (!shard.consumers) return;
    for (auto& [name, consumer] : shard.consumers->by_name) {
        if (!consumer.is_hidden()) consumer.latest = next_after;
    }
}

// Those that follow the last one that the shard has. A primary whose map is behind therefore adds none.
LoggedBranches new_among(const ShardState& shard, const LoggedBranches& listed) {
    auto first = listed.end();
    while (first != listed.begin() && find_branch(shard.branches, std::prev(first)->branch.id) == shard.branches.end())
        --first;
    return {first, listed.end()};
}

}  // namespace

Stamp highest_stamp(const ShardState& shard, WallTime time) {
    Stamp highest = restores_behind(shard.era) * stamps_per_restore;
    if (shard.consumers) {
        for (const auto& [name, consumer] : shard.consumers->by_name) highest = std::max(highest, consumer.latest);
    }
    return std::max(highest, stamp_like(highest, time));
}

BranchId present_branch(const ShardState& shard) {
    const LoggedBranches& branches = shard.branches;
    return branches.empty() || branches.back().state != State::own ? BranchId{} : branches.back().branch.id;
}

void follow_branches(ShardState& shard, std::span<const Branch> listed, WallTime last_entry) {
    LoggedBranches logged;
    for (const Branch& branch : listed) logged.push_back({.branch = branch, .began = shard.now});
    enter_branches(shard, new_among(shard, logged), last_entry);
    // Protocol 10 had these in their place.
    shard.pauses.clear();
    shard.position_readers.reset();
}

bool continue_branches(ShardState& shard, const LoggedBranches& own, WallTime last_entry) {
    const LoggedBranches entered = new_among(shard, own);
    enter_branches(shard, entered, last_entry);
    for (const LoggedBranch& each : own) {
        const auto known = find_branch(shard.branches, each.branch.id);
        if (known != shard.branches.end() && each.ended != WallTime::max())
            known->ended = std::max(known->ended, each.ended);
    }
    return std::ranges::any_of(entered, [](const LoggedBranch& each) { return each.branch.follows_loss; });
}

LoggedBranches branches_at_cut(const ShardState& shard) {
    if (present_branch(shard) == BranchId{}) return {};
    LoggedBranches saved = shard.branches;
    for (LoggedBranch& each : saved) {
        if (each.state == State::own) each.state = State::restored;
    }
    LoggedBranch& cut = saved.back();
    cut.state = State::cut;
    cut.ended = shard.now;
    cut.shared_through = cut.next_after = highest_stamp(shard, shard.now);
    return saved;
}

void restore_branches(ShardState& shard, const LoggedBranches& saved) {
    LoggedBranches& branches = shard.branches;
    for (const LoggedBranch& each : saved) {
        if (each.state == State::own) continue;
        const auto known = find_branch(branches, each.branch.id);
        if (known == branches.end()) {
            branches.insert(std::ranges::find(branches, State::own, &LoggedBranch::state), each);
        } else if (known->state != State::own) {
            known->join(each);
        }
    }
}

}  // namespace tandem::runtime
