// When a gateway sends a call again, and when it gives one up.
#include <algorithm>

#include "base/rare.hpp"
#include "gateway/dispatch/calls.hpp"

namespace tandem {
namespace {

constexpr Duration retry_interval = std::chrono::milliseconds(20);
constexpr std::uint16_t largest_burst = 8192;
// A series whose burst has shrunk to one input is tried in every round if few are, and otherwise in every fourth.
constexpr std::uint32_t probes_in_any_round = 64;
constexpr std::uint8_t rounds_between_probes = 4;
constexpr Duration trim_interval = std::chrono::seconds(1);
constexpr std::uint8_t most_doublings = 2;
// While a shard is short of complete copies its acknowledgements are held on purpose.
constexpr int repair_timeout_factor = 3;
constexpr int slow_timeout_factor = 3;  // At most, while other answers are slow too.

}  // namespace

void Calls::defer_from(Slot first) {
    Queue& queue = shards_[slots_[first].shard];
    if (queue.deferred == 0) queue.retry_at = now_ + retry_interval;
    for (Slot slot = first; slot != no_slot && slots_[slot].stage != Stage::deferred;
         slot = slots_[slot].in_series.later) {
        Call& call = slots_[slot];
        unplace(call);
        call.stage = Stage::deferred;
        call.left_of_burst = call.burst;
        ++queue.deferred;
    }
}

// In the order of the queue and not series by series, since a batch's lines to one process may be of several.
void Calls::retry_deferred(Queue& queue) {
    queue.retry_at = now_ + retry_interval;
    std::uint32_t probes = ++queue.retry_round % rounds_between_probes == 0 ? queue.deferred : probes_in_any_round;
    std::uint32_t unseen = queue.deferred;
    for (Slot slot = queue.oldest; slot != no_slot && unseen > 0; slot = slots_[slot].in_shard.later) {
        Call& call = slots_[slot];
        if (call.stage != Stage::deferred) continue;
        --unseen;
        const auto [earlier, later] = call.in_series;
        if ((earlier != no_slot && slots_[earlier].stage == Stage::deferred) || call.caller->is_full()) continue;
        if (call.left_of_burst == 0) {
            // Until the last burst has been taken, this one is likely to meet a gap, and so only to fill the log.
            const bool is_on_trial = earlier != no_slot && slots_[earlier].stage != Stage::queued &&
                                     call.burst <= Call::first_burst &&
                                     now_ - slots_[earlier].sent < limits_.first_timeout;
            if (!is_on_trial) call.left_of_burst = call.burst;
            continue;
        }
        if (call.burst == 1 && probes == 0) continue;
        probes -= call.burst == 1 ? 1 : 0;
        offer(slot);
        if (later == no_slot) continue;
        Call& next = slots_[later];
        next.left_of_burst = call.left_of_burst - 1;
        next.burst = next.left_of_burst != 0 ? call.burst : std::min<std::uint16_t>(2 * call.burst, largest_burst);
    }
}

// The answer may have been lost, or an operator may have dropped the input.
void Calls::ask_for_queued(Queue& queue) {
    queue.next_look_at_queued = now_ + limits_.first_timeout / 4;
    for (Slot slot = queue.oldest; slot != no_slot && queue.queued > 0; slot = slots_[slot].in_shard.later) {
        const Call& call = slots_[slot];
        if (now_ - call.made < limits_.first_timeout) return;
        if (call.stage == Stage::queued && now_ - call.sent >= limits_.first_timeout) defer_from(slot);
    }
}

void Calls::resend_all(ShardId shard) {
    Queue& queue = shards_[shard];
    if (queue.line) queue.line->drop_tickets();
    for (Slot slot = queue.oldest; slot != no_slot; slot = slots_[slot].in_shard.later) unplace(slots_[slot]);
    for (Slot slot = queue.oldest; slot != no_slot; slot = slots_[slot].in_shard.later) offer(slot);
}

void Calls::give_up_inputs() {
    std::vector<Slot> inputs;
    for (const ShardId shard : waiting_shards_) {
        for (Slot slot = shards_[shard].oldest; slot != no_slot; slot = slots_[slot].in_shard.later) {
            if (slots_[slot].is_input()) inputs.push_back(slot);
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
        newest_in_series_.trim();
    }
    report_rates();
    ask_for_replies();
    pass_on_described_replies();
    // By index, because a caller that is told of a failure may make new calls.
    for (std::size_t place = 0; place < waiting_shards_.size(); ++place) {  // NOLINT(modernize-loop-convert)
        const ShardId shard = waiting_shards_[place];
        if (now_ - shards_[shard].waiting_since >= std::min(limits_.busy_patience, limits_.first_timeout)) {
            expire(shard);
            resend_if_overdue(shard);
        }
        Queue& queue = shards_[shard];
        if (queue.queued > 0 && now_ >= queue.next_look_at_queued) ask_for_queued(queue);
        if (queue.deferred > 0 && now_ >= queue.retry_at) retry_deferred(queue);
        if (queue.line) tend_line(queue);
    }
    std::erase_if(waiting_shards_, [&](ShardId shard) {
        Queue& queue = shards_[shard];
        queue.listed = queue.calls > 0 || queue.line;
        return !queue.listed;
    });
}

// Only each shard's oldest call is looked at.
void Calls::add_to(work::Waits& waits) {
    for (const ShardId shard : waiting_shards_) {
        const Queue& queue = shards_[shard];
        if (queue.oldest == no_slot) continue;
        const Call& call = slots_[queue.oldest];
        const work::Queue place = call.stage == Stage::in_line    ? work::Queue::credit
                                  : call.stage == Stage::deferred ? work::Queue::retry
                                                                  : work::Queue::answer;
        waits.note(place, call.made, shard, queue.primary);
    }
}

// Such a client would only send it again, to the back of a line that is moving.
bool Calls::keeps_its_place(const Call& call) const {
    if (!call.is_input() || !call.caller->takes_credit() || call.caller->has_left()) return false;
    if (now_ - shards_[call.shard].answered >= limits_.busy_patience) return false;
    if (call.stage == Stage::sent) return now_ - call.made >= limits_.patience && now_ - call.sent < limits_.patience;
    const bool was_handed_back = !call.can_have_had_effect() && call.burst >= Call::first_burst;
    return call.stage == Stage::in_line ? now_ - call.made >= limits_.patience : was_handed_back;
}

void Calls::expire(ShardId shard) {
    std::vector<Slot> expired;
    for (Slot slot = shards_[shard].oldest; slot != no_slot && now_ - slots_[slot].made >= limits_.busy_patience;
         slot = slots_[slot].in_shard.later) {
        const Call& call = slots_[slot];
        if (call.stage == Stage::unplaced || keeps_its_place(call)) continue;
        // Large replies come a few at a time, so the inputs behind them are not given up while more keep coming.
        const Caller::Setbacks* const setbacks = call.caller->setbacks_.get();
        const Duration waited = now_ - (setbacks == nullptr ? call.made : std::max(call.made, setbacks->fetched_at));
        const bool was_turned_away = call.stage == Stage::deferred && !call.can_have_had_effect();
        if (waited < (was_turned_away ? limits_.busy_patience : limits_.patience) &&
            !(call.is_input() && call.caller->has_left())) {
            if (call.stage == Stage::deferred || call.stage == Stage::queued) continue;
            break;  // Scanning past it would cost a stopped shard's whole queue on every tick.
        }
        expired.push_back(slot);
        if (call.can_have_had_effect()) continue;
        // Those of its caller that are behind it could only meet a gap.
        for (Slot next = call.in_series.later;
             next != no_slot && slots_[next].caller == call.caller && slots_[next].seq > call.seq &&
             !slots_[next].can_have_had_effect() && slots_[next].stage != Stage::unplaced;
             next = slots_[next].in_series.later) {
            unplace(slots_[next]);
            expired.push_back(next);
        }
    }
    // All end before any caller hears, since that may make new calls in their series.
    std::vector<std::tuple<std::shared_ptr<Caller>, std::uint64_t, Failure>> ended;
    for (const Slot slot : expired) {
        const Call& call = slots_[slot];
        has_turned_away_ |= call.is_input();
        const std::uint64_t tag = call.tag;
        const Failure failure = call.can_have_had_effect() ? Failure::unknown : Failure::busy;
        ended.emplace_back(release(slot), tag, failure);
    }
    for (const auto& [caller, tag, failure] : ended) caller->on_failure(tag, failure);
}

void Calls::resend_if_overdue(ShardId shard) {
    Queue& queue = shards_[shard];
    if (!has_primary(shard)) return;
    Duration timeout = limits_.first_timeout * (1U << std::min(queue.timeouts, most_doublings));
    if (map_ && map_->shards[shard].complete_count() < copies_per_shard) {
        timeout = std::max(timeout, limits_.first_timeout * repair_timeout_factor);
    }
    timeout =
        std::max(timeout, std::min(2 * slowest_answer_.of_late(now_), limits_.first_timeout * slow_timeout_factor));
    // A queue whose head is being answered is only slow, and sending it again would make it slower.
    if (now_ - queue.advanced_at < timeout) return;
    Slot slot = queue.oldest;
    while (slot != no_slot && (slots_[slot].stage == Stage::in_line || slots_[slot].stage == Stage::queued))
        slot = slots_[slot].in_shard.later;
    if (slot == no_slot) return;
    const Call& oldest = slots_[slot];
    if (oldest.stage == Stage::deferred || now_ - oldest.sent < timeout) return;
    if (oldest.is_input() && queue.credit(oldest.kind).may_be_waiting(oldest.mark, now_)) return;
    TANDEM_RARE("dispatch: a request timed out");
    if (queue.timeouts <= most_doublings) ++queue.timeouts;
    resend_all(shard);
}

}  // namespace tandem
