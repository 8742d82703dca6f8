// How a gateway has shards keep a batch's lines in order, with no round trip between them.
#include "base/protocol_11.hpp"
#include "gateway/dispatch/calls.hpp"

namespace tandem {
namespace {

template <class... Kinds>
bool is_any_of(const answer::Any& answer) {
    return (std::holds_alternative<Kinds>(answer) || ...);
}

}  // namespace

// One with no number and no key cannot be applied, so it waits for no other line.
void Calls::join_batch(Call& call, const request::Input& input) {
    call.is_line = call.caller->batch_ && (input.seq != 0 || input.has_key());
    call.has_key = input.has_key();
    if (call.is_line) call.caller->batch_->add(call.number, input.process);
}

// The result lasts until the next request is made.
ByteView Calls::with_place_in_batch(const Call& call, ByteView payload) {
    if (!call.is_line) return payload;
    payload_.clear();
    payload_.append(payload);
    const bool is_resent = call.attempts.are_several();
    wire::put_frame<input_note::Any>(payload_, call.caller->batch_->note_for(call.number, is_resent));
    return payload_.view();
}

bool Calls::follows_line_given_up(const Call& call) {
    if (!call.is_line) return false;
    const std::optional<std::uint64_t> earlier = call.caller->batch_->before(call.number);
    return earlier && slots_.find(*earlier) == no_slot;
}

void Calls::leave_line_open(Caller& batch, ByteView process) {
    batch.batch_->add(slots_.spare_number(), process);
}

void Calls::settle_line(const Call& call, const answer::Any& answer) {
    using namespace tandem::answer;  // NOLINT(google-build-using-namespace)
    if (!call.is_line) return;
    // A refused line with a key stays open, since its client sends it again if this answer is lost. A refusal that the
    // shard has kept comes as Saved.
    const bool is_refused_without_key = !call.has_key && is_any_of<Refused, NotFound, Full>(answer);
    if (is_refused_without_key || is_any_of<Saved, Duplicate, Gap, Reused, Expired>(answer))
        call.caller->batch_->settle(call.number);
}

// A shard of protocol 10 goes on after a refused key, so there a line with a key leaves only behind settled ones.
bool Calls::could_overtake_refused_key(const request::Input& input, const Caller& caller) const {
    return input.has_key() && caller.batch_ && !speaks(since::ordered_keys) &&
           caller.batch_->has_open_line_to(input.process);
}

}  // namespace tandem
