#include "replication/membership.hpp"

#include "base/planted.hpp"
#include "base/rare.hpp"
#include "cluster/map/shard_edits.hpp"
#include "protocol/requests.hpp"
#include "replication/election/succession.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr unsigned most_claim_doublings = 9;
constexpr Duration longest_claim_wait = 240ms;
constexpr Duration hand_home_gap = 20ms;

work::Succession succession_in(const Log& log, bool takes_over) {
    if (log.last() == LogIndex{}) return work::Succession::first;
    return takes_over ? work::Succession::take_over : work::Succession::hand_over;
}

}  // namespace

Membership::Membership(LaneContext& lane, ShardId shard, NodeId node, Epoch first_epoch, bool may_have_files)
    : replica(lane, shard, node, may_have_files), lane_(lane), voter_(lane, shard, first_epoch) {}

// Null if this box has promised a higher term.
Backup* Membership::follow(BoxId from, Term term) {
    if (from != box_of(term)) return nullptr;
    if (term < voter_.promised()) {
        TANDEM_RARE("frame from an ended term");
        lane_.send(from, peer::Refusal{replica.shard(), voter_.promised(), term});
        return nullptr;
    }
    voter_.promise(term);
    if (claim_ && !voter_.misses_primary()) end_claim();
    if (backup_ && backup_->term() == term) return &*backup_;
    end_claim();
    step_down();
    failed_claims_ = 0;
    return &backup_.emplace(lane_, replica, term);
}

void Membership::on(BoxId from, const peer::Append& append) {
    if (Backup* backup = follow(from, append.term)) backup->on(append);
}

void Membership::on(BoxId from, const peer::Probe& probe) {
    if (Backup* backup = follow(from, probe.term)) backup->on(probe);
}

void Membership::on(BoxId from, const peer::Duty& duty) {
    if (!backup_ || backup_->term() != duty.term || from != box_of(duty.term)) return;
    if (duty.executes) {
        executed_while_resting_.clear();
        return replica.wake();
    }
    if (!is_to_execute(lane_.self.box)) replica.rest();
    if (replica.state() == Replica::State::logging && replica.saved().position().index < duty.overdue_before)
        lane_.store.note_snapshot_due(replica.shard());
}

void Membership::on(BoxId from, const peer::AskForCheckpoint& ask) {
    if (duties_) duties_->on(from, ask);
}

Checkpoints& Membership::checkpoints() {
    checkpoints_.follow(backup_ && backup_->has_matched() ? std::optional(backup_->term()) : std::nullopt);
    return checkpoints_;
}

void Membership::on(BoxId from, const peer::CheckpointTaken& taken) {
    checkpoints().on(from, taken);
}

void Membership::on(const from_node::Changes& changes) {
    replica.on(changes);
    tend_mend();
}

void Membership::tend_mend() {
    mender_.tend(backup_ ? std::optional(box_of(backup_->term())) : std::nullopt);
}

// No term of this run's epochs has an entry until a claim has found all that was committed before.
void Membership::doubt_disk() {
    replica.note_lost_entries();
    lane_.store.doubt(replica.shard(), {term_of(voter_.first_epoch(), 0), LogIndex{}});
}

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
// shard's files to say that it has nothing which the claimant lacks.
std::optional<Position> Membership::reach_to_tell(const peer::Claim& claim) const {
    if (replica.state() != Replica::State::opening) return replica.reach();
    const std::optional<Position> reach = lane_.store.inherited_reach(replica.shard());
    if (is_member() || !claim.has_state || !reach || *reach > claim.last) return std::nullopt;
    TANDEM_RARE("a box votes before it has read its copy");
    return reach;
}

void Membership::on(BoxId from, const peer::Claim& claim) {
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
    if (claim.term != voter_.promised() && could_lead() && is_better) {
        TANDEM_RARE("a claimant is refused for its log");
        voter_.take_first_turn();
        lane_.has_election = true;
        return refuse(voter_.promised());
    }
    if (claim_) give_up_claim(false);
    if (!TANDEM_PLANTED("promise-does-not-bind")) voter_.on_claim(claim.term);
    Buffer joined;
    lane_.send(from, peer::Promise{claim.shard, claim.term, voter_.first_epoch(), *reach, replica.has_lost_entries(),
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

// At once, since a promise in the same turn could win the claim, whose term would then commit on another line-up.
void Membership::on_map() {
    if (claim_ && epoch_of(claim_->term()) != plan().epoch) end_claim();
    wake_if_named();
    if (primary) primary->on_map();
}

// A replay is put off for a moment, so that it takes no cores from the take-overs, and a box that only paused costs
// none.
void Membership::wake_if_named() {
    if (!is_to_execute(lane_.self.box) || TANDEM_PLANTED("spare-ignores-the-map")) {
        wake_at_ = is_member() ? lane_.now + lane_.tuning.wake_after : Instant{};
        executed_while_resting_.clear();
        for (const Member& member : plan().members()) {
            if (replica.state() == Replica::State::logging && is_to_execute(member.box))
                executed_while_resting_.push_back(member.box);
        }
    } else if (replica.state() == Replica::State::live) {
        executed_while_resting_.clear();
        replica.wake();
    } else if (!replica.has_state() || (lane_.now >= wake_at_ && !awaits_turn_to_wake())) {
        replica.wake();
    }
}

bool Membership::awaits_turn_to_wake() const {
    return replica.state() == Replica::State::logging && lane_.now >= wake_at_ && is_to_execute(lane_.self.box) &&
           has_two_live_copies() && !lane_.map->is_being_born(replica.shard());
}

// Nobody waits for a spare that the map has moved up, as long as two members that were executing still do.
bool Membership::has_two_live_copies() const {
    const auto still_executes = [&](BoxId box) { return is_to_execute(box) && !lane_.peers.misses(box, lane_.now); };
    return std::ranges::count_if(executed_while_resting_, still_executes) >= 2;
}

// After a blackout no member is complete. A box that is no member has no partners, and goes by the map alone.
bool Membership::is_served_by_others() const {
    const auto serves = [&](const Member& member) {
        return member.box != lane_.self.box && member.complete &&
               !(is_member() && lane_.peers.misses(member.box, lane_.now));
    };
    return std::cmp_greater_equal(std::ranges::count_if(plan().members(), serves), copies_per_shard);
}

bool Membership::awaits_its_disk() const {
    if (claim_) return true;
    if (replica.state() == Replica::State::opening) return !is_served_by_others();
    return replica.state() == Replica::State::reading && !replica.mend() && (primary || !has_two_live_copies());
}

bool Membership::is_catching_up() const {
    if (replica.state() == Replica::State::opening) return true;
    if (!replica.executes() || replica.is_waking()) return false;
    return download_ || (replica.state() == Replica::State::live && replica.lags());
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
    return turns * lane_.tuning.claim_stagger +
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

// Those who answer a claim stop taking the old term's entries. If the others lacked the map, commits would wait for it.
bool Membership::members_have_the_map() const {
    const auto have_it = std::ranges::count_if(plan().members(), [&](const Member& member) {
        return member.box == lane_.self.box || lane_.peers.map_version_of(member.box) >= new_epoch_->map_version;
    });
    return std::cmp_greater_equal(have_it, copies_per_shard) ||
           lane_.now - new_epoch_->seen >= lane_.tuning.idle_probe_after;
}

void Membership::start_claim() {
    if (!primary) takes_over_ = !voter_.is_vacant();
    claim_.emplace(lane_, replica, voter_.draw_term(), voter_.first_epoch());
    download_.reset();
}

void Membership::advance_claim() {
    claim_->advance();
    if (claim_->state() == Claim::State::outdated) return end_claim();
    if (claim_->state() != Claim::State::won) return;
    const Term term = claim_->term();
    voter_.promise(term);
    backup_.reset();
    const bool is_new = !primary;
    replica.wake();
    if (is_new) ++lane_.counts.successions[succession_in(replica.log(), takes_over_)];
    if (is_new) primary = std::make_unique<Primary>(lane_, replica);
    primary->begin_term(term, claim_->votes());
    duties_.emplace(lane_, replica, primary->replicator());
    if (is_new || was_refused_) lane_.announce({replica.shard(), term, is_new});
    claim_.reset();
    missing_since_.reset();
    new_epoch_.reset();
    failed_claims_ = 0;
    was_refused_ = false;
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
    primary->log_draft();
    duties_.reset();
    primary.reset();
    replica.execute_ahead(false);
    lane_.order(replica.node(), to_node::Follow{replica.shard()});
    new_epoch_.reset();
    was_refused_ = false;
}

bool Membership::awaits_turn_to_fetch() const {
    return replica.state() == Replica::State::empty && !download_ && !claim_ && backup_ && backup_->has_matched() &&
           is_member() && !lane_.takes_for_gone(box_of(backup_->term()));
}

// Where a shard has more joiners than acknowledgements need, the shards are divided among them.
bool Membership::is_first_choice_to_fetch() const {
    const Members& members = plan().members();
    std::size_t copies = lane_.complete_copies_in_touch(replica.shard());
    for (std::size_t turn = 0; turn < members.size() && copies < copies_per_shard; ++turn) {
        const Member& member = members[(replica.shard() + turn) % members.size()];
        if (member.box == lane_.self.box) return true;
        copies += member.complete || lane_.takes_for_gone(member.box) ? 0 : 1;
    }
    return false;
}

// A shard's second joiner starts with another source than its first, in case the first is slow because of its source.
// So does its second spare, since a spare would not notice that its source's state is wrong.
void Membership::start_fetching() {
    std::vector<BoxId> sources{box_of(backup_->term())};
    const bool is_spare = !is_to_execute(lane_.self.box);
    std::size_t place = sources_tried_;
    bool is_before_this = true;
    for (const Member& member : plan().members()) {
        is_before_this = is_before_this && member.box != lane_.self.box;
        if (is_before_this && (is_spare ? !is_to_execute(member.box) : !member.has_held)) ++place;
        if (member.complete && is_to_execute(member.box) && member.box != lane_.self.box &&
            member.box != sources.front() && !lane_.takes_for_gone(member.box))
            sources.push_back(member.box);
    }
    // A snapshot takes time from its node, and it is the primary's that clients wait for.
    if (is_new_member() && !lane_.awaits_copies_of(replica.shard())) std::ranges::rotate(sources, sources.begin() + 1);
    download_.emplace(lane_, replica.shard(), sources[place % sources.size()], replica.snapshot_needed_from());
}

void Membership::replace_copy(const ShardSnapshot& snapshot) {
    TANDEM_RARE("a box that is down replaces its copy for an erasure");
    end_claim();
    step_down();
    backup_.reset();
    // An earlier primary must not take this log for a copy of its own.
    if (snapshot.position.term > voter_.promised()) voter_.on_claim(snapshot.position.term);
    replica.skip_to(snapshot.position);
    replica.wake();
    replica.install(snapshot);
}

void Membership::on(BoxId from, const peer::Chunk& chunk) {
    if (const auto snapshot = clean_copy_.on(from, chunk)) return replace_copy(*snapshot);
    checkpoints().on(from, chunk);
    mender_.on(from, chunk);
    if (claim_) {
        claim_->on(from, chunk);
        return advance_claim();
    }
    if (!download_ || download_->snapshot_from() != replica.snapshot_needed_from()) return download_.reset();
    if (const auto snapshot = download_->on(from, chunk)) {
        download_.reset();
        sources_tried_ = 0;
        if (replica.state() == Replica::State::empty) replica.install(*snapshot);
    }
}

void Membership::on_synced(WriteNumber through) {
    replica.note_synced(through);
    if (backup_) backup_->acknowledge();
    if (primary) primary->on_synced();
}

void Membership::sweep() {
    if (backup_) backup_->sweep();
    if (primary) primary->sweep();
    if (duties_) duties_->sweep();
    checkpoints().sweep();
    clean_copy_.sweep();
    tend_mend();
    wake_if_named();
    if (download_ && (download_->is_abandoned() || !is_member() || plan().find(download_->source()) == nullptr)) {
        TANDEM_RARE("a copy is fetched from another box");
        ++sources_tried_;
        download_.reset();
    }
    if (download_) download_->retry_if_overdue();
    if (waiting_snapshot_.waits && waiting_snapshot_.generation >= replica.load_generation()) ask_to_try_loading();
}

// It goes the way of a gateway's request, and can be lost as one can.
void Membership::ask_to_try_loading() {
    if (replica.state() != Replica::State::live || lane_.now < ask_to_try_loading_at_) return;
    ask_to_try_loading_at_ = lane_.now + std::chrono::seconds(5);
    Buffer payload;
    wire::put_frame<request::Any>(payload, request::TryLoading{waiting_snapshot_.since});
    const ShardId shard = replica.shard();
    lane_.send_to_primary(
        shard,
        peer::Request{.shard = shard, .payload = payload.view(), .edition = lane_.map->layout().edition_of(shard)});
}

Duration Membership::node_lag() const {
    if (replica.state() != Replica::State::live) return {};
    return std::max(replica.is_node_busy() ? replica.lag() : Duration{}, primary ? primary->lead_lag() : Duration{});
}

void Membership::add_to(LaneReport& report) const {
    if (claim_ && claim_->state() == Claim::State::lost_entries) {
        report.petitions.push_back({.shard = replica.shard(), .term = claim_->term(), .is_lost = true});
    }
    if (primary && primary->replicator().wants_another_member()) report.stuck_shards.push_back(replica.shard());
    if (!primary || !primary->replicator().term_has_committed()) return;
    const Replicator& replicator = primary->replicator();
    Petition petition{replica.shard(), primary->term(), false, takes_over_, replicator.saved() != LogIndex{}};
    const auto add = [&](BoxId box, LogIndex held, bool unbroken) {
        // One that has yet to reach this term stays as the map has it.
        const Member* listed = plan().find(box);
        if (held >= replicator.first_of_term() ? unbroken : listed != nullptr && listed->complete)
            petition.complete.push_back(box);
    };
    add(lane_.self.box, replica.log().durable(), replica.is_unbroken());
    for (const Replicator::Follower& each : replicator.followers()) add(each.box, each.held, each.unbroken);
    primary->add_to(petition);
    ShardPlan recorded = plan();
    record(recorded, petition);
    if (recorded != plan()) report.petitions.push_back(std::move(petition));
}

}  // namespace tandem
