#include "runtime/copy.hpp"

#include <algorithm>

#include "base/prefetch.hpp"
#include "base/rare.hpp"
#include "runtime/execute/execution.hpp"
#include "runtime/execute/sweep.hpp"
#include "runtime/outside/call_queues.hpp"
#include "runtime/serve/census.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "runtime/split/half.hpp"

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;

constexpr Duration proposal_interval = 100ms;
constexpr Duration census_interval = 1s;
// Reports that are due wait this long for an entry to ride on, so that a busy shard logs no Ticks for them.
constexpr Duration patience = 200ms;

// All that a usual entry touches lies in the first page.
static_assert(sizeof(Copy) <= 2 * page_bytes);

from_node::Census::Restore restore_of(const ShardState& shard) {
    using enum from_node::Census::Restore;
    if (!shard.hold) return shard.is_settling ? held : none;
    return shard.hold->phase == Hold::Phase::loaded ? held : unfinished;
}

}  // namespace

Buffer& Reports::begin_entry(ShardId shard, Buffer& out) {
    if (shard != pending_.shard) flush(out);
    pending_.shard = shard;
    return outputs_;
}

void Reports::executed(Generation generation, LogIndex index, std::optional<ByteView> transcript) {
    if (transcript) wire::put(transcripts_, Transcript{index, *transcript});
    pending_.generation = generation;
    pending_.index = index;
    pending_.took += time_entry_();
    whole_ = outputs_.size();
}

void Reports::flush(Buffer& out) {
    if (pending_.index != LogIndex{}) {
        pending_.outputs = outputs_.view().substr(0, whole_);
        pending_.transcripts = transcripts_.view();
        wire::put_frame<from_node::Any>(out, pending_);
        pending_.index = pending_.went_by_clock = {};
        pending_.took = {};
    }
    outputs_.clear();
    transcripts_.clear_after_burst();
    whole_ = 0;
}

Copy::Copy(const to_node::Load& load, Workspace& workspace, Reports& reports)
    : workspace_(workspace), reports_(reports), generation_(load.generation), parks_(load.parks) {
    state_.id = load.shard;
    state_.position = load.position;
}

bool Copy::load_piece(SnapshotLoader& loader, std::size_t bytes, Buffer& out) {
    reports_.flush(out);
    try {
        return loader.load_piece(bytes);
    } catch (const std::runtime_error& error) {
        stop_damaged(error.what(), out);
        return true;
    }
}

std::uint32_t Copy::execute(const Entry& entry, std::optional<ByteView> transcript, Buffer& out) {
    if (stopped_) return 0;
    if (entry.position.index != state_.position.index + 1) {
        stop_damaged("an entry came out of order", out);
        return 0;
    }
    Buffer& outputs = reports_.begin_entry(state_.id, out);
    Turn turn{state_, workspace_, leading_ ? &outputs : nullptr, parks_, transcript};
    workspace_.activity.shard = state_.id;
    workspace_.activity.generation = generation_;
    try {
        runtime::execute(turn, entry);
    } catch (const Fault& fault) {
        TANDEM_RARE("a handler threw");
        stopped_ = true;
        reports_.put(out, from_node::Faulted{state_.id, generation_, fault.step, fault.process, fault.what()});
    } catch (const std::runtime_error& error) {
        stop_damaged(error.what(), out);
    }
    if (stopped_) return turn.steps;
    if (leading_ && (state_.has_cuts || !unsealed_cuts_.empty())) [[unlikely]]
        report_unsealed_cuts(out);
    if (workspace_.transcriber.went_by_clock()) [[unlikely]]
        reports_.note_went_by_clock(entry.position.index);
    // An entry that only carries transcripts needs none itself, or there would be no end of them.
    reports_.executed(generation_, entry.position.index,
                      turn.has_events ? workspace_.transcriber.written() : std::nullopt);
    if (!parks_.empty()) [[unlikely]] {
        std::erase_if(parks_, [&](const event::Park& park) { return park.step.index <= entry.position.index; });
    }
    if (turn.has_new_places) [[unlikely]] {
        has_new_places_ = true;
        if (const std::shared_ptr<Half>& half = state_.splitting->half)
            reports_.put(out, from_node::Divided{state_.id, generation_, half->child, state_.position});
    }
    if (turn.finding) report_finding(turn, *turn.finding, out);
    if (leading_) {
        if (turn.ticked) wake_ = never;
        planner_.note_entry(turn);
        if (state_.now > entry.time) reports_.put(out, from_node::ClockMoved{state_.id, generation_, state_.now});
        if (turn.has_inherited) {
            reports_.put(out, from_node::Inherited{state_.id, generation_, state_.taken.list(),
                                                   ownership_of(state_, workspace_)});
        }
        if (turn.old.new_pace) propose_pace(*turn.old.new_pace, out);
        if (turn.changed_census()) census_due_ = std::min(census_due_, state_.now + census_interval);
        report_as_primary(out);
    }
    return turn.steps;
}

void Copy::lead(Generation generation, Buffer& out) {
    generation_ = generation;
    if (stopped_) return;
    leading_ = true;
    workspace_.scheduler.has_taken_over = true;
    Buffer outputs;
    state_.outbox.append_unconfirmed(outputs);
    state_.subscriptions.append_reminders(outputs);
    unsealed_cuts_ = Cuts::unsealed(state_);
    reports_.put(out,
                 from_node::Leading{state_.id, generation_, state_.taken.list(), outputs.view(), state_.now,
                                    ownership_of(state_, workspace_), state_.outbox.last_number(), unsealed_cuts_});
    state_.digests.propose_again();
    wake_ = proposal_due_ = never;
    census_due_ = state_.now;
    report_as_primary(out);
}

void Copy::bequeath(const to_node::Bequeath& order) {
    if (!state_.splitting || !state_.splitting->half || state_.splitting->half->child != order.child) return;
    std::shared_ptr<Half> half = std::move(state_.splitting->half);
    workspace_.has_freed_much |= !order.is_wanted;
    if (order.is_wanted) workspace_.bequeathed[order.child] = std::move(half);
}

void Copy::prefetch_head() const {
    const void* const tables = &state_.tallies;
    prefetch_bytes(this, static_cast<const char*>(tables) - reinterpret_cast<const char*>(this));
    prefetch_bytes(&state_.taken);
    state_.processes.prefetch_head();
}

void Copy::report_as_primary(Buffer& out) {
    if (proposal_due_ == never && state_.digests.has_unproposed()) proposal_due_ = state_.now + proposal_interval;
    if (state_.now >= proposal_due_) {
        proposal_due_ = never;
        workspace_.encoded.clear();
        wire::put(workspace_.encoded, NoteKind::digests);
        state_.digests.propose(workspace_.encoded);
        reports_.put(out, from_node::Propose{state_.id, generation_, workspace_.encoded.view()});
    }
    if (const bool closed = state_.keys.should_be_closed(state_.protocol, workspace_.most_key_bytes);
        closed != state_.keys.is_closed()) {
        const std::string note = wire::encode(closed ? NoteKind::keys_closed : NoteKind::keys_open);
        reports_.put(out, from_node::Propose{state_.id, generation_, note});
    }
    // A census walks the parked processes, so one for each of thousands would hold up the shard.
    constexpr std::size_t few = 100;
    if (state_.parked.size() != parked_in_census_) {
        census_due_ =
            std::min(census_due_, state_.now + (state_.parked.size() <= few ? Duration{} : proposal_interval));
    }
    if (state_.now >= census_due_ || restore_of(state_) != restore_in_census_) report_census(out);
    ask_for_tick(out);
}

// Not through `reports_`, which would first report this entry's outputs or lose them.
void Copy::report_unsealed_cuts(Buffer& out) {
    std::vector<CutId> cuts = Cuts::unsealed(state_);
    if (std::exchange(unsealed_cuts_, cuts) == cuts) return;
    wire::put_frame<from_node::Any>(
        out, from_node::UnsealedCuts{state_.id, generation_, state_.position.index, std::move(cuts)});
}

void Copy::propose_pace(const protocol_10::Pace& pace, Buffer& out) {
    TANDEM_RARE("a slow process is paced");
    reports_.put(out, from_node::Propose{state_.id, generation_, wire::encode(NoteKind::pace) + wire::encode(pace)});
}

void Copy::report_census(Buffer& out) {
    census_due_ = never;
    parked_in_census_ = state_.parked.size();
    restore_in_census_ = restore_of(state_);
    std::vector<BacklogSummary> backlogs = summarize_backlogs(state_, workspace_);
    std::ranges::move(summarize_calls(state_), std::back_inserter(backlogs));
    reports_.put(
        out, from_node::Census{state_.id, generation_, take_census(state_), restore_in_census_, std::move(backlogs)});
    reports_.put(out, from_node::EndedNames{state_.id, generation_, state_.last_records.bytes()});
    reports_.put(out, from_node::RoomForKeys{state_.id, generation_, state_.keys.is_closed()});
}

void Copy::ask_for_tick(Buffer& out) {
    Planner::Due due = planner_.next_work(state_);
    if (const WallTime report = std::min(proposal_due_, census_due_); report != never)
        due.bring_forward_to(report + patience);
    if (state_.awaits_sweep()) due.bring_forward_to(state_.next_sweep + patience);
    // On whole steps of time, so that a busy shard seldom asks again.
    if (is_sweeping(state_)) due.bring_forward_to(state_.now - state_.now.time_since_epoch() % patience + 2 * patience);
    const bool is_on_its_way =
        (due.at == wake_ || std::max(due.at, wake_) <= state_.now) && latest_wake_ <= std::max(due.latest, state_.now);
    if (due.at == never || (is_on_its_way && !planner_.is_outdated(state_))) return;
    wake_ = due.at;
    latest_wake_ = due.latest;
    workspace_.encoded.clear();
    planner_.plan(state_, workspace_.scheduler.accounts, due.at, workspace_.encoded);
    reports_.put(out, from_node::Wake{state_.id, generation_, due.at, workspace_.encoded.view(), due.latest});
}

void Copy::report_finding(const Turn& turn, const Finding& finding, Buffer& out) {
    const std::optional<Mismatch>& cause = finding.cause;
    const std::string detail = cause ? describe(turn, *cause) : "";
    from_node::Differs report{state_.id, generation_, state_.position.index, std::nullopt, detail};
    if (finding.differs) report.difference = {report.index, finding.total, cause && cause->exact ? cause->process : ""};
    reports_.put(out, report);
}

void Copy::stop_damaged(std::string_view detail, Buffer& out) {
    TANDEM_RARE("a copy cannot go on");
    stopped_ = true;
    reports_.put(out, from_node::Damaged{state_.id, generation_, detail});
}

}  // namespace tandem::runtime
