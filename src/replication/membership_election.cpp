// How a member votes, claims the lead of its shard, and gives the lead up.
#include "base/planted.hpp"
#include "base/protocol_12.hpp"
#include "base/rare.hpp"
#include "replication/election/succession.hpp"
#include "replication/membership.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr unsigned most_claim_doublings = 9;
constexpr Duration longest_claim_wait = 240ms;
constexpr Duration cut_off_patience = 1s;  // It doubles, since each claim uses up one of its epoch's rounds.
constexpr unsigned most_cut_off_doublings = 6;
constexpr Duration hand_home_gap = 20ms;
constexpr Duration announcement_gap = 1s;

work::Succession succession_in(const Log& log, bool takes_over) {
    if (log.last() == LogIndex{}) return work::Succession::first;
    return takes_over ? work::Succession::take_over : work::Succession::hand_over;
}

}  // namespace

// Whether this disk may be the third bad one of a line-up, and has yet to hear if it is.
bool Membership::awaits_witnesses() const {
    return std::ranges::any_of(plan().line_ups, [&](const LineUp& line_up) {
        return line_up.since < voter_.first_epoch() && line_up.find(lane_.self.box) != nullptr &&
               may_have_three_bad_disks(*lane_.map, line_up) && !lane_.own_disk.may_vote_in(line_up);
    });
}

bool Membership::could_lead() const {
    return is_member() && replica.has_state() && replica.reach() == replica.log().last_position();
}

// After a blackout every claim waits for this box, even if it has been dropped for a slow disk. It need not read the
// shard's files to say that it has nothing which the claimant lacks. An empty disk is read at once, and must be
// examined before it votes.
std::optional<Position> Membership::reach_to_tell(const peer::Claim& claim) const {
    if (replica.state() != Replica::State::opening) return replica.reach();
    const std::optional<Position> reach = lane_.store.inherited_reach(replica.shard());
    if (is_member() || !claim.has_state || !reach || *reach == Position{} || *reach > claim.last) return std::nullopt;
    TANDEM_RARE("a box votes before it has read its copy");
    return reach;
}

void Membership::on(BoxId from, const peer::Renewal& renewal) {
    if (from == box_of(renewal.leads)) on(from, {renewal.shard, renewal.term, renewal.last, true}, renewal.leads);
}

void Membership::on(BoxId from, const peer::Claim& claim, std::optional<Term> renews) {
    std::optional<Position> reach = reach_to_tell(claim);
    if (from != box_of(claim.term) || !reach || awaits_witnesses()) return;
    if (TANDEM_PLANTED("promise-omits-unsynced")) reach = replica.log().position_at(replica.log().durable());
    voter_.note(claim.term);
    const auto refuse = [&](Term higher) { lane_.send(from, peer::Refusal{replica.shard(), higher, claim.term}); };
    if (claim.term < voter_.promised() || claim.term <= reach->term)
        return refuse(std::max(voter_.promised(), reach->term));
    if (claim.term != voter_.promised()) {
        if (primary || !voter_.listens_to(from)) return;
        // That box will answer this one instead. If it leads, it will not, and must claim a higher term.
        if (claim_ && claim_->term() > claim.term) return refuse(claim_->term());
    }

    const Log& log = replica.log();
    const bool can_send_the_rest =
        log.contains(claim.last) && log.bytes_between(claim.last.index, log.last()) <= lane_.tuning.window_bytes;
    const bool is_further =
        TANDEM_PLANTED("furthest-log-by-index") ? log.last() > claim.last.index : log.last_position() > claim.last;
    const bool is_better = !claim.has_state || (is_further && !can_send_the_rest);
    if (claim.term != voter_.promised() && could_lead() && is_better && cut_off_claims_ == 0) {
        TANDEM_RARE("a claimant is refused for its log");
        voter_.take_first_turn();
        lane_.has_election = true;
        return refuse(voter_.promised());
    }
    if (claim_) give_up_claim(false);
    if (!TANDEM_PLANTED("promise-does-not-bind")) voter_.on_claim(claim.term, renews);
    Buffer joined;
    lane_.send(from, peer::Promise{claim.shard, claim.term, voter_.first_epoch(), *reach, lost_entries_.matter(),
                                   can_send_the_rest && !TANDEM_PLANTED("promise-omits-unsynced")
                                       ? log.between(claim.last.index, log.last(), joined)
                                       : ByteView{}});
}

void Membership::on(BoxId from, const peer::Promise& promise) {
    if (!claim_ || promise.term != claim_->term()) return;
    // Only a later primary can have logged what this one lacks.
    if (primary && promise.reach.term > primary->term()) {
        end_claim();
        return resign(std::nullopt);
    }
    claim_->on(from, promise);
    advance_claim();
}

void Membership::on(BoxId /*from*/, const peer::Refusal& refusal) {
    voter_.note(refusal.term);
    lane_.has_election = true;
    if (primary && TANDEM_PLANTED("refused-primary-waits")) return;
    if (claim_ && refusal.refused == claim_->term()) {
        const bool for_its_log = refusal.term < refusal.refused;
        give_up_claim(for_its_log);
        if (primary && for_its_log) resign(std::nullopt);
        was_refused_ = primary != nullptr;
    } else if (primary && refusal.refused == primary->term() && !(claim_ && claim_->term() >= refusal.term)) {
        TANDEM_RARE("a primary is refused");
        replica.doubt_lead();
        was_refused_ = true;
    }
}

void Membership::on(BoxId from, const peer::Resign& resign) {
    if (from != box_of(resign.term) || primary) return;
    voter_.on(resign);
    lane_.has_election = true;
}

bool Membership::tend_role() {
    if (claim_ && !primary && !voter_.misses_primary()) end_claim();
    if (primary) tend_primary();
    if (!primary && !claim_) {
        if (!is_member() || !voter_.misses_primary()) {
            missing_since_.reset();
            return false;
        }
        missing_since_ = missing_since_.value_or(lane_.now);
        const bool is_turn = lane_.now >= std::max(*missing_since_ + wait_before_claiming(), claim_again_at_);
        if (is_turn && replica.reach() && !awaits_witnesses()) start_claim();
    }
    if (claim_) advance_claim();
    if (claim_ && !primary) give_way_if_cut_off();
    return !primary || claim_ || new_epoch_;
}

// Those that would be slow to serve, or must splice a log from disks, come last.
Duration Membership::wait_before_claiming() const {
    const BoxId self = lane_.self.box;
    const std::optional<BoxId> successor = voter_.successor();
    if (successor == self) return {};
    const std::optional<BoxId> heir = lane_.heirs.named_for(replica.shard());
    const auto rank = [&](BoxId box) { return rank_as_successor(lane_, replica.shard(), box); };
    auto turns = std::ranges::count_if(plan().members(), [&](const Member& member) {
        return rank(member.box) < rank(self) && member.box != voter_.leader() &&
               (is_to_execute(member.box) || member.box == heir) && (member.complete || plan().complete_count() == 0) &&
               !lane_.peers.misses(member.box, lane_.now);
    });
    // One turn is no more than members differ by in noticing a death.
    const Share& share = lane_.rooms.own().share;
    turns *= 1 + (heir || share.is_burdened ? 1 : 0) + (share.is_slowed ? 2 : 0);
    const auto last_turns = static_cast<std::ptrdiff_t>(lane_.map->member_limit());
    if (successor) turns += last_turns;
    if (replica.readiness() != peer::Readiness::ready || replica.lags() || replica.difference() ||
        lane_.shuns_the_lead())
        turns += last_turns;
    if (lane_.map->is_being_born(replica.shard())) {  // It may need a half from this box's copy of its parent.
        const Replica* const parent = lane_.find_replica(lane_.map->parent_of(replica.shard()));
        if (parent == nullptr || parent->state() != Replica::State::live) turns += last_turns;
    }
    const bool is_behind = !could_lead() || !replica.executes() || replica.log().last_position().term < plan().led;
    // Nobody waits for a shard that is not born yet, and any other first primary would have to hand it home.
    const bool awaits_home = plan().led == Term{} && replica.log().last() == LogIndex{} && self != plan().home;
    // The successor's claim takes a round trip to come. A quicker one from here would win, at every hand-over.
    const bool awaits_successor = successor && !lane_.peers.misses(*successor, lane_.now);
    return turns * lane_.tuning.claim_stagger + 2 * cut_off_claims_ * lane_.tuning.idle_probe_after +
           (is_behind || awaits_successor ? lane_.tuning.idle_probe_after : Duration{}) +
           (awaits_home ? lane_.tuning.settle : Duration{});
}

void Membership::tend_primary() {
    if (!replica.has_state() || !is_member()) {
        end_claim();
        return resign(best_successor(lane_, replica, primary->replicator()));
    }
    if (epoch_of(primary->term()) != plan().epoch && (!new_epoch_ || new_epoch_->epoch != plan().epoch)) {
        new_epoch_ = NewEpoch{plan().epoch, lane_.map->version, lane_.now};
    }
    if (claim_) return;
    if (was_refused_ || (new_epoch_ && members_have_the_map())) {
        if (lane_.now >= claim_again_at_ && replica.reach()) start_claim();
        return;
    }
    const Duration settle = voter_.backoff() * lane_.tuning.settle;
    const auto successor = due_successor(lane_, replica, primary->replicator(), settle);
    if (successor && !new_epoch_) {
        TANDEM_RARE("a primary hands over");
        lane_.hand_home_at = lane_.now + hand_home_gap;
        lane_.relief.note_gift(replica.shard(), *successor);
        resign(successor);
    }
}

// Commits in the new term wait for members that lack its map.
bool Membership::members_have_the_map() const {
    const auto have_it = std::ranges::count_if(plan().members(), [&](const Member& member) {
        return member.box == lane_.self.box || lane_.peers.map_version_of(member.box) >= new_epoch_->map_version;
    });
    return std::cmp_greater_equal(have_it, copies_per_shard) ||
           lane_.now - new_epoch_->seen >= lane_.tuning.idle_probe_after;
}

void Membership::start_claim() {
    if (!primary) takes_over_ = !voter_.is_vacant();
    // A renewal that has failed may need the other members' disks, and those must then stand still.
    const bool renews = primary && failed_claims_ == 0 && lane_.map->protocol >= since::renewals;
    const Vote own{lane_.self.box, voter_.first_epoch(), replica.reach().value(), lost_entries_.matter()};
    claim_.emplace(lane_, replica, voter_.draw_term(), own, renews ? std::optional(primary->term()) : std::nullopt);
    download_.reset();
}

void Membership::advance_claim() {
    claim_->advance();
    if (claim_->state() == Claim::State::outdated) return claim_->is_renewal() ? give_up_claim(false) : end_claim();
    if (claim_->state() != Claim::State::won) return;
    const Term term = claim_->term();
    voter_.follow(term);
    backup_.reset();
    const bool is_new = !primary;
    replica.wake();
    if (is_new) ++lane_.counts.successions[succession_in(replica.log(), takes_over_)];
    if (is_new) primary = std::make_unique<Primary>(lane_, replica);
    primary->begin_term(term, claim_->votes(), claim_->is_renewal());
    duties_.emplace(lane_, replica, primary->replicator());
    if (is_new || was_refused_) {
        lane_.announce({replica.shard(), announced_ = term, is_new});
        announce_again_at_ = lane_.now + announcement_gap;
    }
    claim_.reset();
    missing_since_.reset();
    new_epoch_.reset();
    failed_claims_ = cut_off_claims_ = 0;
    was_refused_ = false;
}

// A box that was cut off may have missed the announcement, and the map cannot tell it while etcd is away.
void Membership::announce_until_mapped() {
    if (plan().led >= announced_ || lane_.now < announce_again_at_) return;
    TANDEM_RARE("a primary announces itself again");
    announce_again_at_ = lane_.now + announcement_gap;
    lane_.announce(peer::Leads{replica.shard(), primary->term()});
}

void Membership::end_claim() {
    if (claim_ && !primary) claim_->withdraw();
    claim_.reset();
}

// Also when it gives way to a rival. Boxes that are further apart than their turns would otherwise outbid each other
// for ever.
void Membership::give_up_claim(bool for_its_log) {
    failed_claims_ = std::min(failed_claims_ + 1, most_claim_doublings);
    const Duration wait = std::min(lane_.tuning.claim_stagger * (1U << failed_claims_) / 2, longest_claim_wait);
    claim_again_at_ = lane_.now + (for_its_log ? 4 * wait : Duration(lane_.ports.random_seed() % wait.count()));
    end_claim();
}

// Those who have promised this claim make none of their own, though they may reach the box that it lacks.
void Membership::give_way_if_cut_off() {
    if (!claim_->is_cut_off_for(cut_off_patience * (1U << cut_off_claims_))) return;
    TANDEM_RARE("a claimant that lacks a link gives way");
    cut_off_claims_ = std::min(cut_off_claims_ + 1, most_cut_off_doublings);
    missing_since_ = lane_.now;
    end_claim();
}

void Membership::resign(std::optional<BoxId> successor) {
    const peer::Resign resign{replica.shard(), primary->term(), successor};
    primary->resign(resign);
    step_down();
    voter_.on(resign);
    lane_.has_election = true;
}

bool Membership::leads_steadily() const {
    return primary && !claim_ && !was_refused_ && epoch_of(primary->term()) == plan().epoch &&
           primary->replicator().term_has_committed() && !replica.fault();
}

void Membership::hand_over_to(BoxId successor) {
    end_claim();
    resign(successor);
}

void Membership::step_down() {
    if (!primary) return;
    TANDEM_RARE("primary becomes a backup");
    TANDEM_CHECK(!claim_);  // A renewal is safe only while this log has all of its term.
    primary->log_draft();
    duties_.reset();
    primary.reset();
    replica.execute_ahead(false);
    lane_.order(replica.node(), to_node::Follow{replica.shard()});
    new_epoch_.reset();
    was_refused_ = false;
}

}  // namespace tandem
