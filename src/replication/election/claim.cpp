#include "replication/election/claim.hpp"

#include <fmt/core.h>

#include "base/planted.hpp"
#include "base/rare.hpp"
#include "cluster/lost_shard_alert.hpp"

namespace tandem {
namespace {

// A recovery may have removed every witness of a disk's age. The map's erasure can still show that it is old.
bool lacks_known_commit(Position end, const ShardPlan& plan, Replica& replica) {
    const Position erased = replica.saved().erasure().through;
    return end.term < plan.led || (plan.may_lose && end < erased && epoch_of(erased.term) >= plan.forked);
}

}  // namespace

Claim::Claim(LaneContext& lane, Replica& replica, Term term, const Vote& own, std::optional<Term> renews)
    : lane_(lane), replica_(replica), term_(term), renews_(renews), votes_{own} {}

// But for this box.
std::set<BoxId> Claim::voters() const {
    std::set<BoxId> boxes;
    for (const LineUp& line_up : lane_.plan_of(replica_.shard()).line_ups) {
        for (const Member& member : line_up.members) {
            if (member.box != lane_.self.box && !lane_.map->has_removed(member.box)) boxes.insert(member.box);
        }
    }
    return boxes;
}

template <class Frame>
void Claim::send_to_all(const Frame& frame) {
    for (const BoxId box : voters()) lane_.send(box, frame);
}

// A box that is only slow to read its disk does not count, since no other claim would do better.
bool Claim::is_cut_off_for(Duration length) const {
    if (state_ != State::open || recovery_ || votes_.size() == 1 || lane_.now - began_ < length) return false;
    return std::ranges::any_of(voters(), [&](BoxId box) {
        if (std::ranges::count(votes_, box, &Vote::box) > 0) return false;
        const Box& listed = lane_.map->boxes[box];
        if (!listed.serves()) return listed.fault == BoxFault::unreachable;
        return lane_.peers.is_partner({box, lane_.self.lane}) && lane_.peers.misses(box, lane_.now);
    });
}

void Claim::withdraw() {
    send_to_all(peer::Resign{replica_.shard(), term_});
}

void Claim::on(BoxId from, const peer::Promise& promise) {
    if (promise.term != term_ || std::ranges::count(votes_, from, &Vote::box) > 0) return;
    votes_.push_back({from, promise.first_epoch, promise.reach, promise.has_lost_entries});
    // With a late member's entries, an emptied disk would pass for a sound one in the next claim. It splices instead.
    if (has_bad_disk(lane_.plan_of(replica_.shard()), votes_.front())) return;
    // These are what the old primary sent to that box and not to this one. They are taken as if they had come late.
    for_each_entry(promise.entries, [&](const Entry& entry, ByteView bytes) {
        if (Position{entry.previous_term, entry.position.index - 1} != replica_.log().last_position()) return;
        TANDEM_RARE("a claimant takes entries that it lacks");
        replica_.append(entry, bytes);
    });
}

void Claim::on(BoxId from, const peer::Chunk& chunk) {
    if (recovery_) recovery_->on(from, chunk);
}

// Any quorum will do, so a box that is further on, with entries that are not committed, can be left out.
bool Claim::wins_with_own_log() const {
    const ShardPlan& plan = lane_.plan_of(replica_.shard());
    const Position last = replica_.log().last_position();
    if (!replica_.has_state() || replica_.reach() != last || lacks_known_commit(last, plan, replica_) ||
        last.term >= term_)
        return false;
    std::vector<Vote> not_further;
    std::ranges::copy_if(votes_, std::back_inserter(not_further), [&](const Vote& vote) {
        if (TANDEM_PLANTED("lagging-claimant-wins")) return true;
        return TANDEM_PLANTED("furthest-log-by-index") ? vote.reach.index <= last.index : vote.reach <= last;
    });
    return quorum_of(*lane_.map, plan, epoch_of(last.term), not_further) == Quorum::reached;
}

void Claim::advance() {
    if (lane_.now >= repeat_at_) {
        repeat_at_ =
            lane_.now + std::clamp(lane_.now - began_, lane_.tuning.claim_stagger / 2, lane_.tuning.probe_after);
        const Position last = replica_.log().last_position();
        renews_ ? send_to_all(peer::Renewal{replica_.shard(), term_, last, *renews_})
                : send_to_all(peer::Claim{replica_.shard(), term_, last, replica_.has_state()});
    }
    // Alone it could be a quorum of three members, and would then fence itself whenever it was cut off.
    if (state_ != State::open || votes_.size() == 1) return;
    if (wins_with_own_log()) {
        state_ = State::won;
    } else {
        splice_from_disks();
    }
}

// Entries that lie beyond a hole on one or two disks were never committed, and can be left out like any other tail.
bool Claim::has_every_commit(const Recovery::Result& spliced, Epoch from) const {
    const ShardPlan& plan = lane_.plan_of(replica_.shard());
    const Position end = spliced.chain.end;
    if (lacks_known_commit(end, plan, replica_)) return false;
    if (end >= spliced.furthest) return quorum_of(*lane_.map, plan, from, votes_) == Quorum::reached;
    std::vector<Vote> votes = votes_;
    votes.front().reach = replica_.reach().value();
    if (!has_no_commit_beyond(end, *lane_.map, plan, from, std::move(votes))) return false;
    TANDEM_RARE("entries beyond a hole are left out");
    return true;
}

void Claim::splice_from_disks() {
    const Map& map = *lane_.map;
    const ShardPlan& plan = lane_.plan_of(replica_.shard());
    const Epoch from = replica_.has_state() ? epoch_of(replica_.log().last_position().term) : Epoch{};
    const Quorum quorum = quorum_of(map, plan, from, votes_);
    const bool is_all = has_heard_all(map, plan, from, votes_);
    // Another answer may yet make a quorum that needs no disk.
    if (quorum == Quorum::lacking || (!is_all && lane_.now - began_ < 2 * lane_.peers.patience())) return;
    if (renews_) {
        state_ = State::outdated;
        return;
    }

    if (!recovery_) {
        recovery_.emplace(lane_, replica_.shard());
        saved_before_ = replica_.last_saved();
        last_before_ = replica_.log().last_position();
    }
    const std::optional<Recovery::Result> result = recovery_->advance(votes_);
    if (recovery_->is_abandoned()) state_ = State::outdated;
    if (!result || result->furthest.term >= term_) return;  // In the second case a later term is about to end this one.
    // Since the disks were read, this box may have taken more from the old primary, or saved a later snapshot. A voter
    // may have restarted, and lost what it had not synced.
    const Position promised = std::max(std::ranges::max(votes_, {}, &Vote::reach).reach, replica_.reach().value());
    const Position last = replica_.log().last_position();
    const bool has_taken_more = last != last_before_ && last > result->chain.end;
    if (promised > result->furthest || has_taken_more || replica_.last_saved() != saved_before_) {
        TANDEM_RARE("a recovery starts again");
        state_ = State::outdated;
        return;
    }
    const bool may_fork = is_all && epoch_of(std::max(result->furthest.term, plan.led)) < plan.forked;
    if (may_fork || has_every_commit(*result, from)) {
        TANDEM_RARE("shard recovered from disks");
        if (!may_fork && result->chain.end < result->furthest) {
            lane_.alert(
                fmt::format("shard {} has gone on without the entries beyond a damaged part of its log. None of them "
                            "was acknowledged, unless two more of its disks were put back from copies",
                            replica_.shard()));
        }
        is_all ? replica_.adopt_without_lost_half(result->chain) : replica_.adopt(result->chain);
        state_ = State::won;
    } else if (is_all) {
        TANDEM_RARE("recovery found a hole");
        state_ = State::lost_entries;
        recovery_.reset();
        lane_.new_petition = true;
        lane_.alert(fmt::format("shard {} {}", replica_.shard(), lost_shard_alert));
    }
}

}  // namespace tandem
