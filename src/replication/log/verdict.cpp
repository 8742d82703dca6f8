#include "replication/log/verdict.hpp"

#include <functional>
#include <ranges>

namespace tandem {

Verdict judge_fault(const LaneContext& lane, const Replica& replica, const Replicator& replicator) {
    // Until then the log may hold an earlier primary's verdict that has yet to take effect here.
    if (!replica.fault() || !replicator.term_has_committed()) return Verdict::undecided;
    const Step step = replica.fault()->step;
    std::size_t agreeing = 0;
    std::size_t awaited = 0;
    bool awaits_spare = false;
    bool has_one_passed = false;
    for (const Replicator::Follower& follower : replicator.followers()) {
        if (!follower.unbroken || lane.peers.misses(follower.box, lane.now)) continue;
        const bool has_passed =
            follower.executed >= step.index || (follower.fault && follower.fault->index > step.index);
        // If this copy told an event to wait, it may meet here a failure that the other met, and parked, earlier.
        const bool may_differ = follower.is_hurried || replica.transcripts().may_have_left_out_events();
        if (has_passed && !may_differ) {
            if (follower.knows_committed >= replica.transcripts().omissions_logged_at())
                return Verdict::own_copy_is_at_fault;
            ++awaited;  // It may have run what this copy left out, and is then about to be loaded again.
        }
        has_one_passed |= has_passed;
        awaits_spare |= follower.only_logs();
        if (has_passed || follower.only_logs()) continue;
        // One that had no time for this event may have failed on another of the entry.
        ++(follower.fault && follower.fault->index == step.index ? agreeing : awaited);
    }
    // A spare is called up only if no backup executes.
    if (awaits_spare && !has_one_passed) ++awaited;
    return awaited == 0 || agreeing != 0 ? Verdict::park : Verdict::undecided;
}

const std::string* find_divergent(const Replica& replica, const Replicator& replicator, LogIndex since) {
    if (replica.difference()) return nullptr;
    since = std::max({since, replica.agreed_at(), replica.latest_verdict(), replicator.first_of_term()});
    const auto accuses = [&](const Replicator::Follower& follower) {
        const Difference& difference = follower.difference;
        return !difference.process.empty() && difference.index > since && difference.index <= replica.executed();
    };
    for (const Replicator::Follower& one : replicator.followers()) {
        for (const Replicator::Follower& other : replicator.followers()) {
            if (one.box == other.box || !accuses(one) || !accuses(other)) continue;
            const bool together = one.difference.index == other.difference.index || (one.differs && other.differs);
            if (together && one.difference.process == other.difference.process) return &one.difference.process;
        }
    }
    return nullptr;
}

void InheritedDifferences::note(BoxId copy, const Difference& difference, LogIndex first_of_term) {
    if (!difference.process.empty() && difference.index <= first_of_term) by_copy_[copy] = difference;
}

const std::string* InheritedDifferences::find_divergent(LogIndex since) const {
    for (const Difference& one : by_copy_ | std::views::values) {
        const auto agrees = [&](const Difference& other) {
            return other.index == one.index && other.process == one.process;
        };
        if (one.index > since && std::ranges::count_if(by_copy_ | std::views::values, agrees) >= 2) return &one.process;
    }
    return nullptr;
}

std::optional<BoxId> find_odd_copy(const LaneContext& lane, const Replica& replica, const Replicator& replicator) {
    const auto is_in_touch = [&](const Replicator::Follower& follower) {
        return !lane.peers.misses(follower.box, lane.now);
    };
    auto in_touch = replicator.followers() | std::views::filter(is_in_touch);
    auto present = in_touch | std::views::filter(std::not_fn(&Replicator::Follower::only_logs));
    const auto odd = std::ranges::find_if(present, &Replicator::Follower::differs);
    // A primary that differs from its predecessor's digests first logs its own, which may set the others right.
    if (odd == present.end() || replica.state() != Replica::State::live || replica.difference()) return std::nullopt;
    // One against one decides nothing, so the primary is about to call up a spare (spares/duties.hpp).
    const auto can_be_called = [](const Replicator::Follower& spare) { return spare.only_logs() && spare.unbroken; };
    if (std::ranges::distance(present) < 2 && std::ranges::any_of(in_touch, can_be_called)) return std::nullopt;
    const Difference& difference = odd->difference;
    bool is_outvoted = difference.index > replicator.first_of_term() && std::ranges::distance(present) >= 2;
    for (const Replicator::Follower& follower : present) {
        if (!follower.is_live() || follower.executed < std::max(difference.index, replica.agreed_at()))
            return std::nullopt;
        is_outvoted &= follower.differs && follower.difference.index == difference.index &&
                       follower.difference.total == difference.total;
    }
    return is_outvoted ? lane.self.box : odd->box;
}

}  // namespace tandem
