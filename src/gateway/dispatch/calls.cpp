// How a gateway's calls begin and end.
#include "gateway/dispatch/calls.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/smart_ptr/make_local_shared.hpp>

namespace tandem {
namespace {

constexpr std::size_t shard_share = 4;
constexpr Duration turning_away_time = std::chrono::seconds(1);

void encode(Buffer& out, const request::Any& request) {
    out.clear();
    std::visit([&](const auto& frame) { wire::put_frame<request::Any>(out, frame); }, request);
}

}  // namespace

std::string explain(const answer::Reused& reused) {
    if (reused.next == 0) {
        return "this Idempotency-Key was already used for a different input or with another token, so this one was not "
               "applied";
    }
    return fmt::format(
        "the producer already used this number, or that of an input sent just before it, for a different input or "
        "one that it has called acknowledged, so this one was not applied: its next number for this process is {}",
        reused.next);
}

Calls::Calls(std::uint32_t shard_count, RequestId first_id, CallLimits limits)
    : limits_(limits), layout_(shard_count), slots_(first_id >> Attempts::bits), shards_(shard_count) {}

bool Calls::in_touch(ShardId shard) const {
    return has_primary(shard) && shards_[shard].timeouts == 0;
}

std::optional<BoxId> Calls::primary(ShardId shard) const {
    return shards_[shard].primary;
}

bool Calls::has_room(const Queue& queue, const Caller& caller) const {
    const bool goes_first = caller.open_inputs_ < limits_.light_inputs || caller.terms_.kind == RequestKind::high_input;
    const std::size_t eighths = caller.terms_.kind == RequestKind::low_input ? 4 : 7 + (goes_first ? 1 : 0);
    const auto is_within = [&](std::size_t all, std::size_t of_shard, std::size_t limit) {
        return 8 * std::max(all, of_shard * shard_share) < eighths * limit;
    };
    return is_within(pending(), queue.calls, limits_.calls) && is_within(bytes_, queue.bytes, limits_.bytes);
}

// An input behind one that was turned away here is turned away too. Sent on, it would be logged only to meet a gap.
bool Calls::admits(const Queue& queue, Caller& caller, std::uint64_t series, std::uint64_t seq) {
    if (Caller::Setbacks* const setbacks = caller.setbacks_.get()) {
        if (now_ >= setbacks->turned_away_until && !setbacks->turned_away.empty()) setbacks->turned_away = {};
        if (const auto lowest = setbacks->turned_away.find(series); lowest != setbacks->turned_away.end()) {
            if (seq > lowest->second) return false;
            setbacks->turned_away.erase(lowest);
        }
    }
    const InputTerms& terms = caller.terms_;
    const bool is_full = !has_room(queue, caller);
    if (!is_full && (terms.rate == 0 || rates_.take(terms.token, terms.rate, now_))) return true;
    has_turned_away_ |= is_full;
    Caller::Setbacks& setbacks = caller.setbacks();
    if (now_ >= setbacks.turned_away_until) setbacks.turned_away_until = now_ + turning_away_time;
    setbacks.turned_away.emplace(series, seq);
    return false;
}

bool Calls::send_input(const request::Input& input, std::shared_ptr<Caller> caller, std::uint64_t tag,
                       InputNotes notes) {
    const ShardId shard = shard_of(input.process);
    const std::uint64_t series = series_of(input.process, input.producer);
    if (shards_[shard].line) shards_[shard].line->count_input(*caller);
    if (caller->setbacks_ && caller->setbacks_->reuses.contains(series)) {
        Caller::Setbacks::Reuse& reuse = caller->setbacks_->reuses.at(series);
        if (!reuse.ended_by && !caller->batch_ && input.seq <= reuse.seq) reuse.ended_by = slots_.spare_number();
        if (!reuse.ended_by) {
            caller->on_answer(tag, reuse.answer);
            return true;
        }
    }
    if (could_overtake_refused_key(input, *caller) || !admits(shards_[shard], *caller, series, input.seq)) {
        if (caller->batch_) leave_line_open(*caller, input.process);
        return false;
    }
    payload_.clear();
    wire::put_frame<request::Any>(payload_, input);
    notes.follows = input.seq != 0;
    // A shard that does not know the producer answers Gap, and is then told its name. An input that skips gets no Gap.
    const std::string_view unsent_producer =
        input.seq > 1 && !notes.skips ? std::exchange(notes.producer, {}) : std::string_view();
    notes.put(payload_);
    ++caller->open_inputs_;
    const Slot slot = enqueue(shard, std::move(caller), tag);
    Call& call = slots_[slot];
    call.series = series;
    call.seq = input.seq;
    if (!unsent_producer.empty()) {
        auto& shared = call.caller->latest_producer_;
        if (!shared || *shared != unsent_producer) shared = boost::make_local_shared<std::string>(unsent_producer);
        call.unsent_producer = shared;
    }
    join_batch(call, input);
    join_series(slot);
    offer(slot);
    return true;
}

RequestId Calls::call(ShardId shard, const request::Any& request, std::shared_ptr<Caller> caller, std::uint64_t tag) {
    encode(payload_, request);
    Call& call = slots_[enqueue(shard, std::move(caller), tag)];
    transmit(call, std::holds_alternative<request::Input>(request) ? RequestKind::input : RequestKind::other);
    return call.number << Attempts::bits;
}

void Calls::tell(ShardId shard, const request::Any& request) {
    if (!has_primary(shard)) return;
    encode(payload_, request);
    const RequestId id = slots_.spare_number() << Attempts::bits;
    wire::put_frame<from_gateway::Any>(outbox_, from_gateway::Request{shard, id, payload_.view(), RequestKind::other,
                                                                      guard_.stamp(layout_.edition_of(shard))});
}

Calls::Slot Calls::enqueue(ShardId shard, std::shared_ptr<Caller> caller, std::uint64_t tag) {
    const Slot slot = slots_.add();
    Call& call = slots_[slot];
    call.shard = shard;
    call.in_series = {};
    call.attempts = {};
    call.clearance = {};
    call.was_withheld = call.is_line = false;
    call.burst = call.left_of_burst = Call::first_burst;
    call.series = 0;
    call.seq = 0;
    call.made = now_;
    call.caller = std::move(caller);
    call.tag = tag;
    call.payload.assign(payload_.data(), payload_.data() + payload_.size());
    bytes_ += call.payload.size();
    join_queue(slot);
    return slot;
}

void Calls::join_queue(Slot slot) {
    Call& call = slots_[slot];
    Queue& queue = shards_[call.shard];
    call.in_shard = {queue.newest, no_slot};
    (queue.newest == no_slot ? queue.oldest : slots_[queue.newest].in_shard.later) = slot;
    queue.newest = slot;
    if (queue.calls++ == 0) queue.waiting_since = call.made;
    queue.bytes += call.payload.size();
    if (!std::exchange(queue.listed, true)) waiting_shards_.push_back(call.shard);
}

void Calls::leave_queue(Call& call) {
    unplace(call);
    Queue& queue = shards_[call.shard];
    const auto [earlier, later] = call.in_shard;
    (earlier == no_slot ? queue.oldest : slots_[earlier].in_shard.later) = later;
    (later == no_slot ? queue.newest : slots_[later].in_shard.earlier) = earlier;
    --queue.calls;
    queue.bytes -= call.payload.size();
}

void Calls::join_series(Slot slot) {
    const Slot earlier =
        newest_in_series_.add(slots_[slot].series, slot, [this](Slot each) { return slots_[each].series; });
    if (earlier == no_slot) return;
    slots_[slot].in_series.earlier = earlier;
    slots_[earlier].in_series.later = slot;
}

void Calls::leave_series(Slot slot) {
    const Call& call = slots_[slot];
    --call.caller->open_inputs_;
    const auto [earlier, later] = call.in_series;
    if (earlier != no_slot) slots_[earlier].in_series.later = later;
    if (later != no_slot) {
        slots_[later].in_series.earlier = earlier;
    } else {
        newest_in_series_.remove(call.series, slot, earlier);
    }
}

std::shared_ptr<Caller> Calls::release(Slot slot) {
    Call& call = slots_[slot];
    if (call.caller.get() != prober_) {
        waits_.add(now_ - call.made);
        if (now_ - call.made > longest_wait_.second - longest_wait_.first) longest_wait_ = {call.made, now_};
    }
    leave_queue(call);
    if (call.is_input()) leave_series(slot);
    bytes_ -= call.payload.size();
    if (call.payload.size() > Call::Payload::static_capacity) {
        std::destroy_at(&call.payload);  // Nothing else makes a small_vector give up its heap memory.
        std::construct_at(&call.payload);
    }
    call.unsent_producer.reset();
    slots_.remove(slot);
    return std::move(call.caller);
}

}  // namespace tandem
