#include "replication/election/quorum.hpp"

#include "base/planted.hpp"
#include "base/protocol_12.hpp"

namespace tandem {
namespace {

struct Count {
    std::size_t vouching = 0;
    std::size_t silent = 0;
    std::size_t bad_disks = 0;

    [[nodiscard]] bool is_vouched_for(const LineUp& line_up) const {
        return vouching > 0 && vouching + copies_per_shard > line_up.members.size();
    }
};

bool lacks_what_it_held(const Map& map, const Member& member, const Vote& vote) {
    if (vote.has_lost_entries) return true;
    return map.protocol < since::voters_judge_their_disks && member.has_held && vote.reach == Position{};
}

Count count(const Map& map, const LineUp& line_up, Epoch from, std::span<const Vote> votes) {
    Count count;
    for (const Member& member : line_up.members) {
        const auto vote = std::ranges::find(votes, member.box, &Vote::box);
        if (vote == votes.end()) {
            ++(map.boxes[member.box].state == BoxState::removed ? count.bad_disks : count.silent);
        } else if (vote->first_epoch <= std::max(from, line_up.since) || TANDEM_PLANTED("restarted-box-vouches")) {
            ++count.vouching;
        } else if (lacks_what_it_held(map, member, *vote)) {
            ++count.bad_disks;
        }
    }
    return count;
}

std::span<const LineUp> line_ups_from(const ShardPlan& plan, Epoch from) {
    std::span<const LineUp> line_ups(plan.line_ups);
    while (line_ups.size() > 1 && line_ups[1].since <= from) line_ups = line_ups.subspan(1);
    if (TANDEM_PLANTED("own-line-up-skipped") && line_ups.size() > 1) return line_ups.subspan(1);
    return line_ups;
}

}  // namespace

Quorum quorum_of(const Map& map, const ShardPlan& plan, Epoch from, std::span<const Vote> votes) {
    if (TANDEM_PLANTED("any-two-answers-do") && votes.size() >= 2) return Quorum::reached;
    Quorum quorum = Quorum::reached;
    for (const LineUp& line_up : line_ups_from(plan, from)) {
        const Count counted = count(map, line_up, from, votes);
        if (counted.is_vouched_for(line_up)) continue;
        if (TANDEM_PLANTED("two-vouchers-of-five") && counted.vouching >= 2) continue;
        if (counted.silent > 0) return Quorum::lacking;
        if (counted.bad_disks >= copies_per_shard) quorum = Quorum::unsound;
    }
    return quorum;
}

bool may_have_three_bad_disks(const Map& map, const LineUp& line_up) {
    const auto may_be_bad = [&](const Member& member) {
        return !member.complete || map.boxes[member.box].state == BoxState::removed;
    };
    return std::cmp_greater_equal(std::ranges::count_if(line_up.members, may_be_bad), copies_per_shard);
}

bool has_no_commit_beyond(Position end, const Map& map, const ShardPlan& plan, Epoch from, std::vector<Vote> votes) {
    for (Vote& vote : votes) {
        if (vote.reach > end) vote = {.box = vote.box, .first_epoch = next(plan.epoch), .has_lost_entries = true};
    }
    from = std::min(from, epoch_of(end.term));
    return std::ranges::all_of(line_ups_from(plan, from), [&](const LineUp& line_up) {
        const Count counted = count(map, line_up, from, votes);
        // Only there has each box asked its witnesses whether its disk is old.
        const bool are_bad_disks_known = counted.silent == 0 && may_have_three_bad_disks(map, line_up);
        return counted.is_vouched_for(line_up) || (are_bad_disks_known && counted.bad_disks < copies_per_shard);
    });
}

bool has_bad_disk(const ShardPlan& plan, const Vote& vote) {
    return vote.has_lost_entries && std::ranges::any_of(plan.line_ups, [&](const LineUp& line_up) {
               return line_up.find(vote.box) != nullptr &&
                      vote.first_epoch > std::max(epoch_of(vote.reach.term), line_up.since);
           });
}

bool has_heard_all(const Map& map, const ShardPlan& plan, Epoch from, std::span<const Vote> votes) {
    return std::ranges::all_of(line_ups_from(plan, from),
                               [&](const LineUp& line_up) { return count(map, line_up, from, votes).silent == 0; });
}

}  // namespace tandem
