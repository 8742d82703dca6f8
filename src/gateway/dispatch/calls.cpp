#include "gateway/dispatch/calls.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/smart_ptr/make_local_shared.hpp>

#include "base/rare.hpp"
#include "protocol/gateway_frames.hpp"
#include "protocol/notice.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t shard_share = 4;
constexpr unsigned attempt_bits = Attempts::bits;
constexpr std::uint32_t smallest_window = 8;
constexpr std::uint32_t smallest_retry_window = 64;
constexpr std::uint32_t largest_retry_window = 65536;
constexpr Duration retry_interval = 20ms;
constexpr Duration trim_interval = 1s;
constexpr Duration turning_away_time = 1s;
constexpr std::uint8_t most_doublings = 2;
// While a shard is short of complete copies its acknowledgements are held on purpose.
constexpr int repair_timeout_factor = 3;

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
    : limits_(limits), layout_(shard_count), slots_(first_id >> attempt_bits), shards_(shard_count) {}

bool Calls::in_touch(ShardId shard) const {
    return has_primary(shard) && shards_[shard].timeouts == 0;
}

std::optional<BoxId> Calls::primary(ShardId shard) const {
    return shards_[shard].primary;
}

bool Calls::has_room(Queue& queue) {
    const bool has_standing_wait = now_ < queue.overloaded_until && queue.deferred >= limits_.standing_calls &&
                                   now_ - slots_[queue.oldest].made >= limits_.standing_wait;
    return !has_standing_wait && pending() < limits_.calls && bytes_ < limits_.bytes &&
           queue.calls * shard_share < limits_.calls && queue.bytes * shard_share < limits_.bytes;
}

// An input behind one that was turned away here is turned away too. Sent on, it would be logged only to meet a gap.
bool Calls::admits(Queue& queue, Caller& caller, std::uint64_t series, std::uint64_t seq) {
    if (Caller::Setbacks* const setbacks = caller.setbacks_.get()) {
        if (now_ >= setbacks->turned_away_until && !setbacks->turned_away.empty()) setbacks->turned_away = {};
        if (const auto lowest = setbacks->turned_away.find(series); lowest != setbacks->turned_away.end()) {
            if (seq > lowest->second) return false;
            setbacks->turned_away.erase(lowest);
        }
    }
    if (has_room(queue)) return true;
    has_turned_away_ = true;
    Caller::Setbacks& setbacks = caller.setbacks();
    if (now_ >= setbacks.turned_away_until) setbacks.turned_away_until = now_ + turning_away_time;
    setbacks.turned_away.emplace(series, seq);
    return false;
}

bool Calls::send_input(const request::Input& input, std::shared_ptr<Caller> caller, std::uint64_t tag,
                       InputNotes notes) {
    const ShardId shard = shard_of(input.process);
    const std::uint64_t series = hash64(input.process, static_cast<std::uint64_t>(input.producer)) | 1U;
    if (caller->setbacks_ && caller->setbacks_->reuses.contains(series)) {
        Caller::Setbacks::Reuse& reuse = caller->setbacks_->reuses.at(series);
        if (!reuse.ended_by && !caller->batch_ && input.seq <= reuse.seq) reuse.ended_by = slots_.spare_number();
        if (!reuse.ended_by) {
            caller->on_answer(tag, reuse.answer);
            return true;
        }
    }
    if (!admits(shards_[shard], *caller, series, input.seq)) {
        if (caller->batch_) caller->batch_->add(slots_.spare_number(), input.process);
        return false;
    }
    payload_.clear();
    wire::put_frame<request::Any>(payload_, input);
    notes.follows = input.seq != 0;
    const std::string_view unsent_producer = input.seq > 1 ? std::exchange(notes.producer, {}) : std::string_view();
    notes.put(payload_);
    const bool has_room_in_window = shards_[shard].room_in_window() > 0;
    const Slot slot = enqueue(shard, std::move(caller), tag);
    Call& call = slots_[slot];
    call.series = series;
    call.seq = input.seq;
    if (!unsent_producer.empty()) {
        auto& shared = call.caller->latest_producer_;
        if (!shared || *shared != unsent_producer) shared = boost::make_local_shared<std::string>(unsent_producer);
        call.unsent_producer = shared;
    }
    if (call.caller->batch_) call.caller->batch_->add(call.number, input.process);
    join_series(slot);
    if (shards_[shard].awaits_link || !has_room_on_link(shards_[shard], call)) {
        await_link(slot);
    } else if (!has_room_in_window || (call.in_series.earlier != no_slot && slots_[call.in_series.earlier].deferred)) {
        defer_from(slot);
    } else {
        transmit(call);
    }
    return true;
}

RequestId Calls::call(ShardId shard, const request::Any& request, std::shared_ptr<Caller> caller, std::uint64_t tag) {
    encode(payload_, request);
    Call& call = slots_[enqueue(shard, std::move(caller), tag)];
    transmit(call);
    return call.number << attempt_bits;
}

void Calls::tell(ShardId shard, const request::Any& request) {
    if (!has_primary(shard)) return;
    encode(payload_, request);
    const RequestId id = slots_.spare_number() << attempt_bits;
    wire::put_frame<from_gateway::Any>(
        outbox_, from_gateway::Request{shard, id, payload_.view(), false, layout_.edition_of(shard)});
}

Calls::Slot Calls::enqueue(ShardId shard, std::shared_ptr<Caller> caller, std::uint64_t tag) {
    const Slot slot = slots_.add();
    Call& call = slots_[slot];
    call.shard = shard;
    call.in_series = {};
    call.attempts = {};
    call.deferred = false;
    call.awaits_link = false;
    call.was_withheld = false;
    call.rebuffs = 0;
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
    if (call.deferred) ++queue.deferred;
    queue.bytes += call.payload.size();
    if (!std::exchange(queue.listed, true)) waiting_shards_.push_back(call.shard);
}

void Calls::leave_queue(Call& call) {
    set_on_link(call, false);
    Queue& queue = shards_[call.shard];
    const auto [earlier, later] = call.in_shard;
    (earlier == no_slot ? queue.oldest : slots_[earlier].in_shard.later) = later;
    (later == no_slot ? queue.newest : slots_[later].in_shard.earlier) = earlier;
    --queue.calls;
    if (call.deferred) --queue.deferred;
    queue.bytes -= call.payload.size();
}

void Calls::join_series(Slot slot) {
    const auto [newest, is_first] = newest_in_series_.try_emplace(slots_[slot].series, slot);
    if (is_first) return;
    slots_[slot].in_series.earlier = newest->second;
    slots_[slot].rebuffs = slots_[newest->second].rebuffs;
    slots_[newest->second].in_series.later = slot;
    newest->second = slot;
}

void Calls::leave_series(const Call& call) {
    const auto [earlier, later] = call.in_series;
    if (earlier != no_slot) slots_[earlier].in_series.later = later;
    if (later != no_slot) {
        slots_[later].in_series.earlier = earlier;
    } else if (earlier != no_slot) {
        newest_in_series_[call.series] = earlier;
    } else {
        newest_in_series_.erase(call.series);
    }
}

std::shared_ptr<Caller> Calls::release(Slot slot) {
    Call& call = slots_[slot];
    if (call.caller.get() != prober_) {
        waits_.add(now_ - call.made);
        if (now_ - call.made > longest_wait_.second - longest_wait_.first) longest_wait_ = {call.made, now_};
    }
    leave_queue(call);
    if (call.series != 0) leave_series(call);
    bytes_ -= call.payload.size();
    if (call.payload.size() > Payload::static_capacity) {
        std::destroy_at(&call.payload);  // Nothing else makes a small_vector give up its heap memory.
        std::construct_at(&call.payload);
    }
    call.unsent_producer.reset();
    slots_.remove(slot);
    return std::move(call.caller);
}

void Calls::transmit(Call& call) {
    call.sent = now_;
    if (std::exchange(call.deferred, false)) --shards_[call.shard].deferred;
    if (!has_primary(call.shard)) return;
    call.awaits_link = false;
    set_on_link(call, call.series != 0);
    call.attempts.add();
    const RequestId id = call.number << attempt_bits | (call.series != 0 ? call.attempts.latest() : 0U);
    ByteView payload(call.payload.data(), call.payload.size());
    if (call.seq != 0 && call.in_series.earlier == no_slot && reuse_before(call) == nullptr) payload.remove_suffix(1);
    payload = with_place_in_batch(call, payload);
    const bool is_input = wire::Reader(payload).varint() == wire::tag_of<request::Any, request::Input>;
    wire::put_frame<from_gateway::Any>(
        outbox_, from_gateway::Request{call.shard, id, payload, is_input, layout_.edition_of(call.shard)});
}

void Calls::expect_answer(RequestId id) {
    slots_.expect(id >> attempt_bits);
}

bool Calls::on_answer(RequestId id, const answer::Any& answer) {
    const auto* uncompared = std::get_if<answer::Uncompared>(&answer);
    if (uncompared == nullptr) return take_answer(id, answer, nullptr);
    return take_answer(id, answer::Duplicate{uncompared->reply}, uncompared);
}

bool Calls::take_answer(RequestId id, const answer::Any& answer, const answer::Uncompared* uncompared) {
    const Slot slot = slots_.find(id >> attempt_bits);
    if (slot == no_slot) return false;
    Call& call = slots_[slot];
    Queue& queue = shards_[call.shard];
    queue.timeouts = 0;
    queue.answered = now_;
    if (slot == queue.oldest) queue.advanced_at = now_;
    if (!std::holds_alternative<answer::Saved>(answer) && absorbs(slot, id, answer)) return true;
    settle_line(call, answer);
    if (call.was_withheld) call.caller->setbacks().fetched_at = now_;
    if (call.in_series.later != no_slot) slots_[call.in_series.later].rebuffs = 0;
    if (queue.window < open_window) ++queue.window;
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

// For any answer but Saved. False if it is the caller's to hear as it is.
bool Calls::absorbs(Slot slot, RequestId id, const answer::Any& answer) {
    Call& call = slots_[slot];
    if (std::holds_alternative<answer::Withheld>(answer)) {
        call.was_withheld = true;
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
    if (call.series == 0) {
        if (!is_busy) return false;
        id |= call.attempts.latest();
    }
    call.attempts.close(id);
    if (!call.attempts.is_latest(id)) return true;
    const auto* gap = std::get_if<answer::Gap>(&answer);
    if (is_busy && follows_line_given_up(call)) {
        const std::uint64_t tag = call.tag;
        release(slot)->on_failure(tag, Failure::unknown);
        return true;
    }
    if (call.deferred && (is_busy || gap != nullptr)) return true;
    if (is_busy) {
        shards_[call.shard].turned_away = true;
        if (!call.is_stuck()) ++call.rebuffs;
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

// The shard may have dropped the producer as expired, which only the name can tell it. This box's clock is no guide to
// that, since a shard's time can be days ahead of it. Those behind it meet the same gap, so they share its round trip.
void Calls::resend_with_producer(Slot first) {
    defer_from(first);  // Before they grow, because their link has counted them.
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

void Calls::on_busy(RequestId id) {
    const Slot slot = slots_.find(id >> attempt_bits);
    if (slot == no_slot) return;
    Queue& queue = shards_[slots_[slot].shard];
    queue.overloaded_until = now_ + 2 * retry_interval;
    if (slots_[slot].sent > queue.window_cut_at) {  // Once for each round trip.
        queue.window_cut_at = now_;
        queue.window = std::max(smallest_window, std::min(queue.window, queue.calls - queue.deferred) / 2);
    }
    const bool was_pressed = queue.turned_away;
    on_answer(id, answer::Busy{});
    queue.turned_away = was_pressed;
}

void Calls::defer_from(Slot first) {
    Queue& queue = shards_[slots_[first].shard];
    if (queue.deferred == 0) queue.retry_at = now_ + retry_interval;
    queue.has_hopeful_retries |= !slots_[first].is_stuck();
    for (Slot slot = first; slot != no_slot && !slots_[slot].deferred; slot = slots_[slot].in_series.later) {
        slots_[slot].deferred = true;
        set_on_link(slots_[slot], false);
        ++queue.deferred;
    }
}

void Calls::resend_all(ShardId shard) {
    std::uint32_t room = shards_[shard].window;
    for (Slot slot = shards_[shard].oldest; slot != no_slot; slot = slots_[slot].in_shard.later) {
        Call& call = slots_[slot];
        if (call.series != 0 && room == 0) {
            defer_from(slot);
            continue;
        }
        if (!has_room_on_link(shards_[shard], call)) {
            await_link(slot);
            continue;
        }
        if (call.series != 0) --room;
        if (call.attempts.has_open()) ++resends_;
        transmit(call);
    }
}

void Calls::give_up_inputs() {
    std::vector<Slot> inputs;
    for (const ShardId shard : waiting_shards_) {
        for (Slot slot = shards_[shard].oldest; slot != no_slot; slot = slots_[slot].in_shard.later) {
            if (slots_[slot].series != 0) inputs.push_back(slot);
        }
    }
    for (const Slot slot : inputs) {
        const std::uint64_t tag = slots_[slot].tag;
        release(slot)->on_failure(tag, Failure::unknown);
    }
}

void Calls::tick() {
    if (now_ >= next_trim_) {
        next_trim_ = now_ + trim_interval;
        slots_.trim();
    }
    ask_for_replies();
    pass_on_described_replies();
    // By index, because a caller that is told of a failure may make new calls.
    for (std::size_t place = 0; place < waiting_shards_.size(); ++place) {  // NOLINT(modernize-loop-convert)
        const ShardId shard = waiting_shards_[place];
        if (now_ - shards_[shard].waiting_since >= std::min(limits_.busy_patience, limits_.first_timeout)) {
            expire(shard);
            resend_if_overdue(shard);
        }
        if (Queue& queue = shards_[shard]; queue.deferred > 0 && now_ >= queue.retry_at) retry_deferred(queue);
    }
    std::erase_if(waiting_shards_, [&](ShardId shard) {
        Queue& queue = shards_[shard];
        queue.listed = queue.calls > 0;
        return !queue.listed;
    });
}

void Calls::expire(ShardId shard) {
    Slot slot = shards_[shard].oldest;
    while (slot != no_slot && now_ - slots_[slot].made >= limits_.busy_patience) {
        const Call& call = slots_[slot];
        const Slot later = call.in_shard.later;
        // Large replies come a few at a time, so the inputs behind them are not given up while more keep coming.
        const Caller::Setbacks* const setbacks = call.caller->setbacks_.get();
        const Duration waited = now_ - (setbacks == nullptr ? call.made : std::max(call.made, setbacks->fetched_at));
        const bool had_no_effect = call.deferred && !call.attempts.has_open();
        const Duration patience = had_no_effect && !call.awaits_link ? limits_.busy_patience : limits_.patience;
        if (waited >= patience || (call.series != 0 && call.caller->has_left())) {
            const std::uint64_t tag = call.tag;
            has_turned_away_ |= call.series != 0;
            release(slot)->on_failure(tag, had_no_effect ? Failure::busy : Failure::unknown);
        } else if (!call.deferred) {
            return;  // Scanning past it would cost a stopped shard's whole queue on every tick.
        }
        slot = later;
    }
}

void Calls::resend_if_overdue(ShardId shard) {
    Queue& queue = shards_[shard];
    if (queue.oldest == no_slot || !has_primary(shard)) return;
    Duration timeout = limits_.first_timeout * (1U << std::min(queue.timeouts, most_doublings));
    if (map_ && map_->shards[shard].complete_count() < copies_per_shard) {
        timeout = std::max(timeout, limits_.first_timeout * repair_timeout_factor);
    }
    // A queue whose head is being answered is only slow, and sending it again would make it slower.
    const Call& oldest = slots_[queue.oldest];
    if (oldest.deferred || now_ - std::max(oldest.sent, queue.advanced_at) < timeout) return;
    TANDEM_RARE("dispatch: a request timed out");
    if (queue.timeouts <= most_doublings) ++queue.timeouts;
    resend_all(shard);
}

void Calls::retry_deferred(Queue& queue) {
    const bool still_busy = std::exchange(queue.turned_away, false);
    queue.retry_window = std::clamp(still_busy ? queue.retry_window / 2 : queue.retry_window * 2, smallest_retry_window,
                                    largest_retry_window);
    queue.retry_at = now_ + retry_interval;
    if (queue.room_in_window() < queue.deferred) queue.overloaded_until = now_ + 2 * retry_interval;
    queue.awaits_link = false;
    std::uint32_t left = std::min(queue.room_in_window(), queue.deferred);
    std::uint32_t left_for_stuck = queue.retry_window;
    std::uint32_t left_for_others = queue.retry_window;
    const bool seeks_others = std::exchange(queue.has_hopeful_retries, false);
    for (Slot slot = queue.oldest; slot != no_slot; slot = slots_[slot].in_shard.later) {
        if (left_for_stuck == 0 && !seeks_others) return;
        if (left == 0 || left_for_others == 0) {
            queue.has_hopeful_retries = true;
            return;
        }
        Call& call = slots_[slot];
        if (call.in_series.earlier != no_slot) call.rebuffs = slots_[call.in_series.earlier].rebuffs;
        std::uint32_t& share = call.is_stuck() ? left_for_stuck : left_for_others;
        if (!call.deferred || share == 0 || call.caller->is_full()) continue;
        --share;
        --left;
        if (!has_room_on_link(queue, call)) {
            queue.awaits_link = true;
            continue;
        }
        ++resends_;
        transmit(call);
    }
}

}  // namespace tandem
