// How a gateway spends its credit with each shard, and keeps its inputs within what a link can hold.
#include "base/rare.hpp"
#include "gateway/dispatch/calls.hpp"

namespace tandem {

// Sends the call, or has it wait where it cannot overtake its series.
void Calls::offer(Slot slot) {
    Call& call = slots_[slot];
    if (!call.is_input()) return transmit(call, call.kind);
    Queue& queue = shards_[call.shard];
    const RequestKind kind = call.caller->terms_.kind;
    bool is_light = kind != RequestKind::low_input && call.caller->open_inputs_ <= limits_.light_inputs;
    if (call.in_series.earlier != no_slot) {
        const Call& earlier = slots_[call.in_series.earlier];
        if (earlier.stage == Stage::deferred || (earlier.stage == Stage::in_line && earlier.caller != call.caller))
            return defer_from(slot);
        is_light = is_light && (earlier.stage == Stage::queued ||
                                (earlier.stage == Stage::sent && earlier.kind == RequestKind::light_input));
    }
    if (is_light && has_credit(queue, call, RequestKind::light_input)) return transmit(call, RequestKind::light_input);
    if (!queue.has_line_of(kind) && has_credit(queue, call, kind)) return transmit(call, kind);

    TANDEM_RARE("dispatch: an input waits for credit");
    unplace(call);
    call.stage = Stage::in_line;
    call.caller->has_lacked_credit_ = true;
    if (!queue.line) queue.line = std::make_unique<FairLine>(layout_.range_of(call.shard));
    queue.line->join(call.caller, {call.number, ++call.ticket_issue}, now_);
}

bool Calls::has_credit(Queue& queue, const Call& call, RequestKind kind) {
    if (!queue.primary) return true;  // Nothing is sent, and all is offered again once there is one.
    const ShardCredit& credit = queue.credit(kind);
    if (!credit.has_room(now_)) return false;
    // So much is always let through, so that uploads to a box's other shards, or stopped ones, hold up no small input.
    if (credit.bytes_out() + call.payload.size() <= limits_.link_bytes / 256) return true;
    if (credit.bytes_out() > queue.window.bytes(now_)) return false;
    return 2 * queue.bytes_on_link() < limits_.link_bytes && bytes_on_link_[*queue.primary] < limits_.link_bytes;
}

void Calls::transmit(Call& call, RequestKind kind) {
    unplace(call);
    Queue& queue = shards_[call.shard];
    call.stage = Stage::sent;
    call.kind = kind;
    call.sent = now_;
    if (!queue.primary) {
        call.mark = queue.credit(kind).nothing();
        return;
    }
    call.attempts.add();
    resends_ += call.attempts.are_several() ? 1 : 0;
    RequestId id = call.number << Attempts::bits;
    ByteView payload(call.payload.data(), call.payload.size());
    if (call.is_input()) {
        id |= call.attempts.latest();
        call.mark = queue.credit(kind).spend(static_cast<std::uint32_t>(payload.size()));
        bytes_on_link_[*queue.primary] += payload.size();
    }
    if (call.seq != 0 && call.in_series.earlier == no_slot && reuse_before(call) == nullptr) payload.remove_suffix(1);
    // A probe has no place in a batch, where its refusal would let the next line go ahead.
    const std::optional<ByteView> probe = guard_.is_armed() ? guard_.probe_for(payload, call.clearance) : std::nullopt;
    payload = probe ? *probe : with_place_in_batch(call, payload);
    wire::put_frame<from_gateway::Any>(
        outbox_, from_gateway::Request{call.shard, id, payload, kind, guard_.stamp(layout_.edition_of(call.shard))});
}

// Every change of stage begins here. An input that is no longer awaited from its shard holds no credit.
void Calls::unplace(Call& call) {
    if (call.stage == Stage::sent) return_credit(call);
    if (call.stage == Stage::deferred) --shards_[call.shard].deferred;
    if (call.stage == Stage::queued) --shards_[call.shard].queued;
    call.stage = Stage::unplaced;
}

void Calls::return_credit(const Call& call) {
    Queue& queue = shards_[call.shard];
    if (!call.is_input() || !queue.primary) return;
    bytes_on_link_[*queue.primary] -= queue.credit(call.kind).return_through(call.mark);
    note_credit(call.shard);
}

void Calls::note_taken(const Call& call) {
    if (!call.is_input() || call.stage != Stage::sent) return;
    Queue& queue = shards_[call.shard];
    if (!call.attempts.are_several()) slowest_answer_.note(now_ - call.sent, now_);
    queue.window.on_taken(queue.credit(call.kind).bytes_through(call.mark), call.sent, now_);
}

void Calls::note_credit(ShardId shard) {
    if (Queue& queue = shards_[shard]; queue.has_line() && !std::exchange(queue.credited, true))
        credited_shards_.push_back(shard);
}

void Calls::on_credit(const to_gateway::Credit& credit) {
    if (credit.shard >= shards_.size()) return;
    Queue& queue = shards_[credit.shard];
    ShardCredit& own = queue.credit(credit.kind);
    own.grant(credit, now_);
    note_credit(credit.shard);
    const Slot slot = credit.taken ? slots_.find(*credit.taken >> Attempts::bits) : no_slot;
    if (slot == no_slot) return;
    const Call& taken = slots_[slot];
    if (taken.stage != Stage::sent || taken.shard != credit.shard || !taken.attempts.is_latest(*credit.taken)) return;
    // Its answer's time begins only now.
    if (const Call& oldest = slots_[queue.oldest];
        oldest.stage == Stage::sent && oldest.kind == credit.kind && own.is_out(oldest.mark))
        queue.advanced_at = now_;
    note_taken(taken);
    return_credit(taken);
}

void Calls::report_rates() {
    rates_.report(now_, [&](const from_gateway::RateReport& report) {
        const auto keeper = static_cast<ShardId>(report.token % shard_count());
        wire::put_frame<from_gateway::Any>(
            outbox_, from_gateway::Request{keeper, 0, wire::encode(report), RequestKind::rate_report});
    });
}

void Calls::use_returned_credit() {
    for (const ShardId shard : credited_shards_) {
        shards_[shard].credited = false;
        advance_line(shards_[shard]);
    }
    credited_shards_.clear();
}

void Calls::advance_line(Queue& queue) {
    for (const RequestKind kind : kinds_of_input) {
        for (; queue.has_line_of(kind); queue.line->pop(kind)) {
            Call* const call = holder_of(queue.line->front(kind));
            if (call == nullptr) continue;
            if (!has_credit(queue, *call, kind)) break;
            transmit(*call, kind);
        }
    }
}

// Time alone can move a line, since a grant lapses, and other shards make room on the link.
void Calls::tend_line(Queue& queue) {
    advance_line(queue);
    has_turned_away_ |= queue.line->tend(now_, [&](FairLine::Ticket ticket) { return holder_of(ticket) == nullptr; });
    if (queue.line->is_idle()) queue.line.reset();
}

Calls::Call* Calls::holder_of(FairLine::Ticket ticket) {
    const Slot slot = slots_.find(ticket.call);
    if (slot == no_slot) return nullptr;
    Call& call = slots_[slot];
    return call.stage == Stage::in_line && call.ticket_issue == ticket.issue ? &call : nullptr;
}

}  // namespace tandem
