// What a gateway makes of a shard's answers. Those that only ask for another attempt never reach the caller.
#include "base/rare.hpp"
#include "gateway/dispatch/calls.hpp"
#include "protocol/notice.hpp"

namespace tandem {

void Calls::expect_answer(RequestId id) {
    slots_.expect(id >> Attempts::bits);
}

void Calls::expect_answer_next(RequestId id) {
    const Slot slot = slots_.find(id >> Attempts::bits);
    if (slot == no_slot) return;
    const Call& call = slots_[slot];
    newest_in_series_.expect(call.series);
    if (call.in_shard.later != no_slot) prefetch_lines<1>(&slots_[call.in_shard.later]);
}

bool Calls::on_answer(RequestId id, const answer::Any& answer) {
    if (id == 0 && takes_pushed_reply(answer)) return true;
    const auto* uncompared = std::get_if<answer::Uncompared>(&answer);
    if (uncompared == nullptr) return take_answer(id, answer, nullptr);
    return take_answer(id, answer::Duplicate{uncompared->reply}, uncompared);
}

bool Calls::take_answer(RequestId id, const answer::Any& answer, const answer::Uncompared* uncompared) {
    const Slot slot = slots_.find(id >> Attempts::bits);
    if (slot == no_slot) return false;
    Call& call = slots_[slot];
    Queue& queue = shards_[call.shard];
    queue.timeouts = 0;
    queue.answered = now_;
    if (slot == queue.oldest) queue.advanced_at = now_;
    if (!std::holds_alternative<answer::Saved>(answer) && absorbs(slot, id, answer)) return true;
    settle_line(call, answer);
    note_taken(call);
    if (call.was_withheld) call.caller->setbacks().fetched_at = now_;
    reopen_series_after(call);
    const std::uint64_t tag = call.tag;
    if (uncompared != nullptr) call.caller->on_uncompared(tag, uncompared->next);
    const auto* duplicate = std::get_if<answer::Duplicate>(&answer);
    if (const ByteView reply = reply_in(answer); !reply.empty()) {
        const bool is_repeat = duplicate != nullptr && !call.attempts.has_open_besides(id);
        if (is_sealed(reply)) [[unlikely]] {
            if (awaits_reply(slot, reply, is_repeat)) return true;
        } else if (!can_describe(reply)) {
            bytes_ += reply.size();
            undescribed_.push_back({release(slot), tag, std::string(reply), is_repeat, now_});
            return true;
        }
    }
    if (duplicate != nullptr && call.attempts.has_open_besides(id)) {
        // It repeats our own earlier attempt, whose answer was lost. The client sent it only once.
        TANDEM_RARE("dispatch: a resent input was already saved");
        release(slot)->on_answer(tag, answer::Saved{duplicate->reply});
    } else {
        release(slot)->on_answer(tag, answer);
    }
    return true;
}

// Its process takes inputs again.
void Calls::reopen_series_after(const Call& call) {
    if (call.burst >= Call::first_burst || call.in_series.later == no_slot) return;
    Call& next = slots_[call.in_series.later];
    next.burst = next.left_of_burst = Call::first_burst;
}

void Calls::note_queued(Call& call) {
    if (call.stage != Stage::sent) return;
    note_taken(call);
    unplace(call);
    call.stage = Stage::queued;
    ++shards_[call.shard].queued;
    reopen_series_after(call);
    call.burst = std::max(call.burst, Call::first_burst);  // Or its answer would do that again.
}

// For any answer but Saved. False if it is the caller's to hear as it is.
bool Calls::absorbs(Slot slot, RequestId id, const answer::Any& answer) {
    Call& call = slots_[slot];
    if (guard_.is_armed() && absorbs_answer_to_probe(slot, id, answer)) return true;
    if (std::holds_alternative<answer::Queued>(answer)) {
        note_queued(call);
        return true;
    }
    if (std::holds_alternative<answer::Withheld>(answer)) {
        call.was_withheld = true;
        // If it waits for a process that was parked, those behind it are turned away at each repeat.
        if (call.stage == Stage::sent) call.burst = std::max<std::uint16_t>(call.burst / 4, 1);
        defer_from(slot);
        return true;
    }
    if (const answer::Reused* const reused = reuse_before(call)) {
        end_unapplied(slot, id, *reused);
        return true;
    }
    if (const auto* reused = std::get_if<answer::Reused>(&answer); reused != nullptr) {
        if (call.seq == 0) return false;
        call.caller->setbacks().reuses.insert_or_assign(call.series,
                                                        Caller::Setbacks::Reuse{call.number, call.seq, *reused});
        return false;
    }
    if (const Slot earlier = call.in_series.earlier; std::holds_alternative<answer::Duplicate>(answer)) {
        // The shard knows few of the inputs behind its numbers, so this may be false if the earlier one proves reused.
        if (earlier == no_slot || slots_[earlier].seq >= call.seq) return false;
        defer_from(earlier);
        defer_from(slot);
        return true;
    }
    const bool is_busy = std::holds_alternative<answer::Busy>(answer);
    if (!call.is_input()) {
        if (!is_busy) return false;
        id |= call.attempts.latest();
    }
    call.attempts.close(id);
    if (!call.attempts.is_latest(id)) return true;
    const auto* gap = std::get_if<answer::Gap>(&answer);
    if (is_busy && follows_line_given_up(call)) {
        const std::uint64_t tag = call.tag;
        const Failure failure = call.attempts.has_open() ? Failure::unknown : Failure::busy;
        release(slot)->on_failure(tag, failure);
        return true;
    }
    if (call.stage != Stage::sent && (is_busy || gap != nullptr)) return true;
    if (is_busy) {
        call.burst = std::max<std::uint16_t>(call.burst / 4, 1);
        defer_from(slot);
        return true;
    }
    if (gap != nullptr && closes_gap(call, *gap)) return true;
    if (gap != nullptr && gap->expected == 1 && call.unsent_producer) {
        resend_with_producer(slot);
        return true;
    }
    if (!call.attempts.has_open()) return false;
    end_unapplied(slot, id, answer);
    return true;
}

// A gap also shows that the number is unused, so a series is cleared in one round trip.
bool Calls::absorbs_answer_to_probe(Slot slot, RequestId id, const answer::Any& answer) {
    Call& call = slots_[slot];
    if (!call.is_input()) id |= call.attempts.latest();
    const bool is_awaited = call.clearance.stage == Clearance::Stage::probed && call.attempts.is_latest(id);
    const bool asks_for_body = (call.is_input() || is_awaited) && ErasureGuard::asks_for_body(answer, call.is_input());
    if (is_awaited && (asks_for_body || std::holds_alternative<answer::Gap>(answer)))
        call.clearance.stage = Clearance::Stage::cleared;
    if (!asks_for_body) return false;
    TANDEM_RARE("dispatch: a request for an erased name is no repeat");
    call.attempts.close(id);
    if (!call.attempts.is_latest(id) || call.stage != Stage::sent) return true;
    // The rest of a series is about to meet gaps, and then goes in one round.
    call.in_series.earlier == no_slot&& call.in_series.later == no_slot ? offer(slot) : defer_from(slot);
    return true;
}

// The shard may have dropped the producer as expired, which only the name can tell it. This box's clock is no guide to
// that, since a shard's time can be days ahead of it. Those behind it meet the same gap, so they share its round trip.
void Calls::resend_with_producer(Slot first) {
    defer_from(first);
    Buffer note;
    InputNotes{.producer = *slots_[first].unsent_producer}.put(note);
    for (Slot slot = first; slot != no_slot; slot = slots_[slot].in_series.later) {
        Call& call = slots_[slot];
        if (!std::exchange(call.unsent_producer, {})) continue;
        call.payload.insert(call.payload.end() - 1, note.view().begin(), note.view().end());
        bytes_ += note.size();
        shards_[call.shard].bytes += note.size();
    }
}

// Null unless an earlier input of its caller and series was answered so.
const answer::Reused* Calls::reuse_before(const Call& call) {
    const Caller::Setbacks* const setbacks = call.caller->setbacks_.get();
    if (setbacks == nullptr) return nullptr;
    const auto found = setbacks->reuses.find(call.series);
    if (found == setbacks->reuses.end()) return nullptr;
    const Caller::Setbacks::Reuse& reuse = found->second;
    return reuse.call < call.number && (!reuse.ended_by || call.number < *reuse.ended_by) ? &reuse.answer : nullptr;
}

// The call is refused only if no attempt at it can have been applied.
void Calls::end_unapplied(Slot slot, RequestId id, const answer::Any& refusal) {
    const std::uint64_t tag = slots_[slot].tag;
    const bool is_certain = !slots_[slot].attempts.has_open_besides(id);
    if (is_certain) settle_line(slots_[slot], refusal);
    const std::shared_ptr<Caller> caller = release(slot);
    is_certain ? caller->on_answer(tag, refusal) : caller->on_failure(tag, Failure::unknown);
}

// False if the gap is the client's own.
bool Calls::closes_gap(const Call& call, const answer::Gap& gap) {
    Slot missing = call.in_series.earlier;
    while (missing != no_slot && slots_[missing].seq > gap.expected) missing = slots_[missing].in_series.earlier;
    if (missing == no_slot || slots_[missing].seq != gap.expected) return false;
    TANDEM_RARE("dispatch: an input overtook one that was lost");
    defer_from(missing);
    return true;
}

// It is the shard that has no room, so this says nothing against the call's process.
void Calls::on_busy(RequestId id) {
    const Slot slot = slots_.find(id >> Attempts::bits);
    if (slot == no_slot) return;
    slots_[slot].burst = Call::first_burst;
    on_answer(id, answer::Busy{});
}

}  // namespace tandem
