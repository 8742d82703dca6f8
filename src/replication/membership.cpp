#include "replication/membership.hpp"

#include "base/planted.hpp"
#include "base/rare.hpp"
#include "cluster/map/shard_edits.hpp"
#include "protocol/requests.hpp"

namespace tandem {

Membership::Membership(LaneContext& lane, ShardId shard, NodeId node, Epoch first_epoch, bool may_have_files)
    : replica(lane, shard, node, may_have_files), lane_(lane), voter_(lane, shard, first_epoch) {}

// Null if this box has promised a higher term.
Backup* Membership::follow(BoxId from, Term term) {
    if (from != box_of(term)) return nullptr;
    if (!voter_.may_follow(term)) {
        TANDEM_RARE("frame from an ended term");
        lane_.send(from, peer::Refusal{replica.shard(), voter_.promised(), term});
        return nullptr;
    }
    voter_.follow(term);
    cut_off_claims_ = 0;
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

void Membership::on_read(std::uint64_t ticket, Holdings holdings) {
    if (replica.opens_with(ticket)) lost_entries_.examine(holdings);
    replica.on_read(ticket, std::move(holdings));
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
    // Any other source may still be loading, so a copy that clients wait for turns to the primary after each failure.
    const BoxId leader = box_of(backup_->term());
    const bool goes_back = sources_tried_ > 0 && last_source_ != leader && lane_.awaits_copies_of(replica.shard());
    last_source_ = goes_back ? leader : sources[place % sources.size()];
    download_.emplace(lane_, replica.shard(), last_source_, replica.snapshot_needed_from());
}

void Membership::replace_copy(const ShardSnapshot& snapshot) {
    TANDEM_RARE("a box that is down replaces its copy for an erasure");
    end_claim();
    step_down();
    backup_.reset();
    // An earlier primary must not take this log for a copy of its own.
    voter_.refuse_below(snapshot.position.term);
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
    if (primary) announce_until_mapped();
    if (duties_) duties_->sweep(primary->holds_inputs());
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
    Petition petition{replica.shard(), primary->term(), false, takes_over_, replicator.is_settled()};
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
