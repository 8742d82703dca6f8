#include "replication/log/primary.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "base/protocol_11.hpp"
#include "base/rare.hpp"
#include "cluster/health.hpp"
#include "protocol/requests.hpp"

namespace tandem {

Primary::Primary(LaneContext& lane, Replica& replica) : lane_(lane), replica_(replica), tick_alarm_(lane, replica) {
    replica_.transcripts().begin_logging();
    replica_.execute_ahead(true);
}

void Primary::begin_term(Term term, std::span<const Vote> votes, bool is_renewal) {
    seal();
    replicator_ = std::make_unique<Replicator>(lane_, replica_, term, votes, is_renewal ? replicator_.get() : nullptr);
    log(event::Begin{wire::Fixed64{lane_.ports.random_seed()}});
    in_outage_ = timers_wait_ = false;
    self_contained_.clear();
    follow_protocol();
    if (const std::optional<event::ClockStep> step = take_clock_step()) log(*step);
    log_start_of_history();
    seal();
    ship();
}

void Primary::resign(const peer::Resign& resign) {
    release();
    log_transcripts();
    replicator_->ship();
    if (resign.successor) replicator_->ship_rest_to(*resign.successor);
    for (const Replicator::Follower& follower : replicator_->followers()) lane_.send(follower.box, resign);
}

void Primary::on_new_primary_of(ShardId shard) {
    if (Service* serving = service()) serving->channels.on_new_primary(shard);
}

Primary::Service* Primary::service() {
    if (lead_generation_ < replica_.load_generation()) service_.reset();
    return service_ ? &*service_ : nullptr;
}

std::size_t Primary::tail_bytes() const {
    return replica_.log().unsettled_bytes() + replica_.transcripts().unlogged_bytes();
}

// Long transcripts are logged as fast as they are committed. All in one turn, they would make the lane seem stuck.
bool Primary::has_room_for_transcripts() const {
    return replica_.log().unsettled_bytes() <= lane_.tuning.tail_that_slows;
}

Admission::Door Primary::door(const Service& service) const {
    const Tuning& tuning = lane_.tuning;
    // The open entry counts, or one turn's inputs could fill the room that is kept for messages.
    const std::size_t tail = tail_bytes() + draft_.size() + events_.size();
    // An event's outputs are often several times its size, one for each reader, and so have a wider bound.
    if (tail > tuning.tail_that_slows || service.gate.bytes() > 2 * tuning.tail_that_slows)
        return Admission::Door::shut;
    const bool lags = replica_.lag() > tuning.lag_that_slows || replicator_->every_backup_is_behind();
    return lags ? Admission::Door::ajar : Admission::Door::open;
}

bool Primary::returns_credit_early() const {
    return replicator_->saved() < replica_.log().committed() || slow_commits_.have_another_cause_than_links();
}

bool Primary::full() const {
    return tail_bytes() > lane_.tuning.tail_that_stops || replica_.lag() > lane_.tuning.lag_that_stops;
}

void Primary::log_draft() {
    if (!draft_.empty()) append(draft_, draft_time_);
}

void Primary::seal() {
    log_draft();
    if (!events_.empty()) append(events_, replica_.time());
}

void Primary::log_transcripts() {
    seal();
    if (replica_.transcripts().has_unlogged()) append(events_, replica_.time());
}

Entry Primary::next_entry(WallTime time, ByteView events) const {
    const Log& log = replica_.log();
    return {replica_.shard(), {term(), log.last() + 1}, log.term_at(log.last()), time, events};
}

// Long transcripts need further entries. The open events go into the first of those, since the gate has their index.
void Primary::append(Buffer& events, WallTime time) {
    const auto append_one = [&](Buffer& plain, WallTime at) {
        Buffer& whole = lane_.prefaced_events;
        whole.clear_after_burst();
        replica_.transcripts().put_preface(replica_.log().last() + 1, lane_.tuning.chunk_bytes, whole);
        whole.append(protocol_ >= since::compact_entries ? packer_.pack(plain.view(), lane_.packed_events)
                                                         : pack_events(plain.view(), lane_.packed_events));
        plain.clear();
        const Entry entry = next_entry(at, whole.view());
        lane_.scratch.clear();
        wire::put(lane_.scratch, entry);
        replica_.append(entry, lane_.scratch.view());
    };
    lane_.commit_awaits_disk = true;
    append_one(events, time);
    while (replica_.transcripts().has_unlogged_lines()) {
        if (!has_room_for_transcripts()) return TANDEM_RARE("a long transcript waits for commits");
        append_one(events_, replica_.time());
    }
}

void Primary::close_entry() {
    admit_inputs();
    if (lane_.now >= draft_due_) log_draft();
    if (draft_.empty() && !events_.empty()) {
        if (lane_.now >= next_commit_note_) log_committed_time();
        draft_time_ = replica_.time();
        draft_due_ = lane_.now + std::max(lane_.tuning.wait_for_node, lane_.peers.beat() / 3);
        const bool is_running = service() != nullptr && replica_.run_draft(next_entry(draft_time_, events_.view()));
        is_running ? draft_.swap(events_) : seal();
        if (is_running && protocol_ >= since::compact_entries) packer_.expect(draft_.view(), lane_.ports);
    }
    ship();
}

void Primary::ship_draft() {
    if (lane_.now >= draft_due_) log_draft();
    replicator_->ship();
}

// Any other goes with the next entry.
bool Primary::is_transcript_awaited() const {
    const Transcripts& transcripts = replica_.transcripts();
    return transcripts.has_unlogged_lines() || replica_.is_snapshot_unlogged() ||
           (service_ && transcripts.has_unlogged() && service_->gate.holds_outputs_after(transcripts.logged_through()));
}

void Primary::ship() {
    if (draft_.empty() && is_transcript_awaited() && has_room_for_transcripts()) log_transcripts();
    if (service() == nullptr) log_draft();
    replicator_->ship();
    if (lead_generation_ < replica_.load_generation() && replica_.state() == Replica::State::live &&
        replica_.fed() >= replica_.log().last() && !replica_.awaits_half() && !replica_.transcripts().is_in_doubt()) {
        service_.reset();
        lead_generation_ = ++lane_.last_generation;
        led_from_ = replica_.log().last();
        lead_ordered_at_ = lane_.now;
        lane_.order(replica_.node(), to_node::Lead{replica_.shard(), lead_generation_});
    }
}

void Primary::on(const from_node::Leading& leading) {
    note_own_difference();
    if (leading.generation != lead_generation_) return;
    replica_.advance_clock_to(leading.time);
    Service& service = service_.emplace(
        Service{Channels(lane_, replica_.shard()), Admission(lane_, replica_.shard(), replica_.node())});
    own(service, leading.taken, leading.ownership);
    if (TANDEM_PLANTED("channels-forgotten")) service.highest_taken.clear();
    // The previous primary may or may not have let these out. Receivers drop the repeats.
    service.gate.hold(led_from_, leading.outputs);
    service.cut_wait.follow(led_from_, leading.unsealed_cuts, lane_.now);
    service.last_sent_before = leading.last_sent;
    // Left to their timeouts, which double, a few faults in a row would cost the shard's other processes many seconds.
    if (std::exchange(has_served_, true)) lane_.announce({replica_.shard(), term(), true});

    follow_splits();

    const Buffer deferred = std::exchange(deferred_, Buffer{});
    for (wire::Reader reader(deferred.view()); !reader.done();) {
        const auto from = reader.get<Endpoint>();
        wire::read_frame<Deferred>(reader, [&](const auto& frame) { on(from, frame); });
    }
}

void Primary::on_map() {
    follow_protocol();
    follow_branches();
    follow_splits();
}

void Primary::follow_protocol() {
    if (protocol_ == lane_.map->protocol) return;
    log(event::UseProtocol{protocol_ = lane_.map->protocol});
    log(event::OfferSalt{wire::Fixed64{lane_.map->origin}});
}

void Primary::note_long_transcripts(Service& service, ByteView transcripts) {
    const Log& log = replica_.log();
    for (wire::Reader reader(transcripts); reader.rest().size() > lane_.tuning.tail_that_stops;) {
        const auto [of, lines] = reader.get<Transcript>();
        if (lines.size() > lane_.tuning.tail_that_stops && of > log.base().index)
            service.large_emitters.on_long_transcript(wire::Reader(log.entry(of)).get<Entry>());
    }
}

void Primary::on(const from_node::Executed& executed) {
    if (executed.index > replica_.log().last()) log_draft();
    Service* serving = service();
    if (serving == nullptr || executed.generation != lead_generation_) return;
    serving->gate.hold(executed.index, executed.outputs);
    serving->window.on_executed(executed.index, lane_.now, executed.took);
    serving->admission.on_executed(executed.index, executed.took, replica_.lead_proved_at());
    tick_alarm_.on_executed(executed.index);
    note_long_transcripts(*serving, executed.transcripts);
    take_deferred_messages(*serving);
}

// Digests must not overtake the pieces of a long transcript. A copy that ran ahead of those would be judged by them.
void Primary::on(const from_node::Propose& propose) {
    if (propose.generation != lead_generation_) return;
    Service* const serving = service();
    const bool fits_one_entry = replica_.transcripts().unlogged_bytes() <= lane_.tuning.chunk_bytes / 2;
    if (serving == nullptr || (fits_one_entry && serving->held_notes.empty())) return log(event::Note{propose.payload});
    serving->held_notes.push_back({replica_.executed(), std::string(propose.payload)});
}

void Primary::log_held_notes(Service& service) {
    const Transcripts& transcripts = replica_.transcripts();
    for (auto& notes = service.held_notes; !notes.empty(); notes.pop_front()) {
        if (transcripts.has_unlogged_lines() && notes.front().first > transcripts.logged_through()) return;
        log(event::Note{notes.front().second});
    }
}

void Primary::on(const from_node::UnsealedCuts& unsealed) {
    Service* const serving = service();
    if (serving == nullptr || unsealed.generation != lead_generation_) return;
    serving->cut_wait.follow(unsealed.index, unsealed.cuts, lane_.now);
}

void Primary::log_cut_step(CutId cut, CutStep step) {
    constexpr Endpoint nobody{std::numeric_limits<BoxId>::max()};
    Buffer payload;
    wire::put_frame<request::Any>(payload, request::AdvanceCut{cut, step});
    log(event::Request{nobody, 0, payload.view()});
}

void Primary::on(const from_node::Wake& wake) {
    if (wake.generation == lead_generation_) tick_alarm_.on(wake);
}

std::optional<event::ClockStep> Primary::take_clock_step() {
    const Duration step = replica_.take_unlogged_clock_step();
    return step == Duration{} ? std::nullopt : std::optional(event::ClockStep{step});
}

// It goes before the open events, since their entry's time will be one from after the step.
void Primary::log_clock_step() {
    const std::optional<event::ClockStep> step = take_clock_step();
    if (!step) return;
    const Buffer open = std::exchange(events_, Buffer{});
    log(*step);
    events_.append(open.view());
}

void Primary::on_alarm() {
    const Service* serving = tick_alarm_.ring() ? service() : nullptr;
    if (serving == nullptr) return;
    log_owed_tick(*serving);
    if (tick_alarm_.is_owed()) tick_alarm_.snooze();
}

// It gets the first room that a commit frees. If inputs took that, a process that turns them away until its next tick
// would keep them coming again for ever.
void Primary::log_owed_tick(const Service& service) {
    if (!tick_alarm_.is_owed()) return;
    if (const std::optional<event::Tick> tick = tick_alarm_.take(door(service), open_index())) log(*tick);
}

void Primary::release() {
    while (!uncommitted_requests_.empty() && uncommitted_requests_.front().first <= replica_.log().committed()) {
        lane_.committed_time.advance_to(uncommitted_requests_.front().second);
        uncommitted_requests_.pop_front();
    }
    answer_placings();
    Service* serving = service();
    if (serving == nullptr) return;
    serving->cut_wait.let_go(placed_cuts_);
    // Confirming only what has also run is how a slow receiver comes to slow its senders.
    const bool is_early = TANDEM_PLANTED("output-one-entry-early");
    const LogIndex run = std::min(replica_.log().committed() + (is_early ? 1 : 0), replica_.executed());
    const LogIndex safe = is_early ? run : std::min(run, replica_.transcripts().settled_through());
    serving->gate.release_through(
        {run, safe, replicator_->saved(), serving->cut_wait.answerable_through(safe)},
        [&](const output::Answer& answer) { return serving->cut_wait.lets_pass(answer); },
        wire::Overloaded{[&](const output::Send& send) { serving->channels.send(send); },
                         [&](const output::Recall& recall) { serving->channels.recall(recall.to); },
                         [&](const output::Answer& answer) {
                             if (serving->admission.is_holding()) serving->admission.on_answer(answer.payload);
                             lane_.answers.add(answer);
                         },
                         [&](const Gate::Confirmation& confirmation) {
                             lane_.send_to_primary(
                                 confirmation.sender,
                                 peer::Confirm{confirmation.sender, replica_.shard(), confirmation.number});
                         }});
    lane_.answers.flush();
    serving->cut_wait.forget_through(safe);
    if (safe >= led_from_) serving->channels.count_from(serving->last_sent_before);
    if (serving->split_at && *serving->split_at <= safe) {
        serving->split_at.reset();
        if (std::exchange(serving->has_forked, false)) serving->child_awaits = serving->channels.last_number();
    }
    if (serving->child_awaits && serving->channels.confirmed_through() >= serving->child_awaits) {
        serving->child_awaits.reset();
        log_confirmed(*serving);
    }
}

void Primary::log_confirmed(Service& service) {
    if (service.split_at) return;
    if (const auto confirmed = service.channels.take_confirmed()) log(*confirmed);
}

// A primary that can commit nothing, or that no repeat of an input can reach, goes on logging, and its log may stand.
// Its records, replies and keys must not expire meanwhile. An idle shard has nothing to commit, so it goes by its
// members' silence.
void Primary::log_outages() {
    constexpr Duration longest_pause = std::chrono::seconds(5);
    const bool keeps_repeats_out = (turns_inputs_away() && lane_.now >= makes_room_until_) || !lane_.box_takes_clients;
    if (replica_.log().committed() >= awaited_ && !keeps_repeats_out) {
        awaited_ = replica_.log().last();
        served_at_ = lane_.now;
    }
    const auto is_gone = [&](const Replicator::Follower& follower) {
        return lane_.peers.misses(follower.box, lane_.now, longest_pause);
    };
    const auto gone = static_cast<std::size_t>(std::ranges::count_if(replicator_->followers(), is_gone));
    const bool lacks_members = gone > 0 && 1 + replicator_->followers().size() - gone < copies_per_shard;
    const bool lasts = lacks_members || lane_.now - served_at_ > longest_pause;
    if (lasts != in_outage_) log(event::Outage{in_outage_ = lasts});
}

void Primary::sweep() {
    replicator_->sweep();
    replica_.catch_up();  // A doubt about its lead may have lapsed.
    mark_ages();
    slow_commits_.sweep(replica_.log(), *replicator_);
    lacks_disk_room_ = lane_.lacks_disk_room_for(replica_.shard());
    // Keeps an idle shard's clock and alarm from going back with the cluster's time.
    replica_.advance_clock_to(lane_.wall);
    if (replica_.time() > lane_.wall) tick_alarm_.aim();
    judge_own_fault();
    judge_differences();
    if (Service* serving = service()) {
        log_held_notes(*serving);
        drop_overdue_cuts(*serving);
        serving->admission.sweep(returns_credit_early());
        serving->large_emitters.note_transcripts_committed(replica_.transcripts().committed_through(), lane_.now);
    }
    if (lane_.now < trim_at_) return;
    trim_at_ = lane_.now + lane_.tuning.confirmed_interval;
    tell_if_copies_are_awaited();
    const bool is_quiet = std::exchange(last_at_trim_, replica_.log().last()) == replica_.log().last();
    if (is_quiet && replica_.transcripts().has_unlogged()) log_transcripts();
    Service* serving = service();
    if (serving == nullptr) return;
    log_outages();
    if (lacks_disk_room_ != timers_wait_) log(event::FullDisks{timers_wait_ = lacks_disk_room_});
    serving->channels.probe_overdue();
    if (replica_.log().unsettled_bytes() > lane_.tuning.tail_that_stops) return;
    log_confirmed(*serving);
}

void Primary::on(Endpoint from, const peer::Status& status, bool is_hurried) {
    replicator_->on(from.box, status, is_hurried);
    if (status.difference && !status.fault)
        inherited_differences_.note(from.box, *status.difference, replicator_->first_of_term());
    judge_own_fault();
}

}  // namespace tandem
