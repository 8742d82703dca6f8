// A gateway's requests to shards. Each ends exactly once, in an answer or a failure. Until then it is sent again
// whenever it may have been lost, and one caller's inputs to one process always go in the order in which they were
// made. An input goes only with its shard's credit, and waits here for that. Does no I/O.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/work.hpp"
#include "cluster/map/map.hpp"
#include "gateway/dispatch/call.hpp"
#include "gateway/dispatch/series_index.hpp"
#include "gateway/dispatch/slowest_answer.hpp"
#include "gateway/dispatch/token_rates.hpp"
#include "gateway/dispatch/wait_histogram.hpp"
#include "protocol/input_notes.hpp"
#include "protocol/pushed_reply.hpp"

namespace tandem {

struct CallLimits {
    // One shard may take a quarter of either, so that a stopped shard holds up only those who talk to it. The last
    // eighth is kept for light callers, and half from those of low priority.
    std::size_t calls = std::size_t{1} << 19U;
    std::size_t bytes = std::size_t{256} << 20U;
    // A caller with no more inputs open is *light*. They go ahead of other inputs, here and at the primary.
    std::uint32_t light_inputs = 32;
    Duration patience = std::chrono::seconds(10);      // Twice the longest failover.
    Duration busy_patience = std::chrono::seconds(2);  // For a call that has only ever been turned away.
    Duration first_timeout = std::chrono::seconds(1);  // Doubles while a shard stays silent.
    // Of the inputs that are on their way to one box, of which one shard may take half. A link drops what overflows it.
    std::size_t link_bytes = std::size_t{16} << 20U;
    std::size_t awaited_replies = 100'000;  // Beyond this, no caller is kept waiting for a deferred one.
};

// An answer names its call by the id alone, and one for an earlier run of the gateway can come at any time: from a
// mailbox, a subscription or an entry that commits late. So each run begins at a random id, in a range so wide that no
// two runs meet. It leaves as much room again for ids of eight bytes (journal/bugs/answer-of-an-earlier-run.md).
constexpr RequestId first_request_id(std::uint64_t random_bits) {
    constexpr unsigned bits = 55;
    return random_bits >> (64 - bits);
}

class Calls {
public:
    // `first_id` must come from `first_request_id`.
    Calls(std::uint32_t shard_count, RequestId first_id, CallLimits limits = {});

    [[nodiscard]] const MapPtr& map() const { return map_; }  // Null until the first.
    [[nodiscard]] bool speaks(Protocol protocol) const { return map_ && map_->protocol >= protocol; }
    // No call has it, and no earlier run of the gateway is likely to have had it.
    std::uint64_t unique_number() { return slots_.spare_number(); }
    [[nodiscard]] const Layout& layout() const { return layout_; }
    [[nodiscard]] ShardId shard_of(ByteView process) const { return layout_.shard_of(process); }
    [[nodiscard]] std::uint32_t shard_count() const { return layout_.size(); }
    [[nodiscard]] bool has_primary(ShardId shard) const { return shards_[shard].primary.has_value(); }
    [[nodiscard]] std::size_t pending() const { return slots_.size(); }
    [[nodiscard]] bool awaits_replies() const { return !awaited_.empty() || !undescribed_.empty(); }
    // Some call is pending, or has been until lately.
    [[nodiscard]] bool has_shards_to_tend() const { return !waiting_shards_.empty() || rates_.has_any(); }
    // Ticks are wanted for it even when nothing is pending.
    [[nodiscard]] bool has_memory_to_free() const { return slots_.is_large(); }
    [[nodiscard]] std::uint64_t resends() const { return resends_; }
    [[nodiscard]] const WaitHistogram& waits() const { return waits_; }
    // When the call that waited longest was made and ended, of those that have ended since this was last called.
    std::pair<Instant, Instant> take_longest_wait() { return std::exchange(longest_wait_, {}); }
    // Whether an input has found no room or run out of time, or a client has long lacked credit, since the last call.
    bool take_turned_away() { return std::exchange(has_turned_away_, false); }
    // No client waits for this caller, so the waits leave its calls out. It has one at most with each shard.
    void set_prober(const Caller* prober) { prober_ = prober; }
    [[nodiscard]] Instant now() const { return now_; }
    // The shard has a primary, and has not let a request time out since it last answered.
    [[nodiscard]] bool in_touch(ShardId shard) const;
    [[nodiscard]] std::optional<BoxId> primary(ShardId shard) const;
    [[nodiscard]] Instant last_answer(ShardId shard) const { return shards_[shard].answered; }
    // When the oldest pending call to the shard was made.
    [[nodiscard]] std::optional<Instant> oldest_call(ShardId shard) {
        Slot slot = shards_[shard].oldest;
        if (slot != no_slot && slots_[slot].caller.get() == prober_) slot = slots_[slot].in_shard.later;
        return slot == no_slot ? std::nullopt : std::optional(slots_[slot].made);
    }

    void add_to(work::Waits& waits);
    ErasureGuard& erasure_guard() { return guard_; }

    // False, with nothing sent, if the limits are reached, or the rate of the caller's token. Once an input has been
    // answered Reused, so is every later one of that caller from that producer to that process, perhaps before this
    // returns. Outside a batch, that ends when the caller goes back to that number. After number 1, `notes.producer` is
    // sent only to a shard that turns out to have no numbers of that producer.
    [[nodiscard]] bool send_input(const request::Input& input, std::shared_ptr<Caller> caller, std::uint64_t tag,
                                  InputNotes notes = {});
    [[nodiscard]] bool is_over_rate(const InputTerms& terms) const { return rates_.is_spent(terms.token); }
    // No later line of the batch to that process is applied.
    void leave_line_open(Caller& batch, ByteView process);
    // Not subject to the limits, so that overload cannot lock out readers and operators: the caller bounds these.
    RequestId call(ShardId shard, const request::Any& request, std::shared_ptr<Caller> caller, std::uint64_t tag = 0);
    // Sent once, and never answered.
    void tell(ShardId shard, const request::Any& request);

    // Hints that save waiting for memory: an input to the process, or an answer with the id, is about to come.
    void expect_input(ByteView process, ProducerId producer) const {
        prefetch_lines<2>(&shards_[shard_of(process)]);
        newest_in_series_.expect(series_of(process, producer));
    }
    void expect_answer_later(RequestId id) { slots_.expect_number(id >> Attempts::bits); }
    void expect_answer(RequestId id);
    // A little after that, when the call itself has been fetched.
    void expect_answer_next(RequestId id);

    // False if no call has that id.
    bool on_answer(RequestId id, const answer::Any& answer);
    void on_busy(RequestId id);
    void on_credit(const to_gateway::Credit& credit);
    void on_rate_level(const to_gateway::RateLevel& level) { rates_.on(level, now_); }
    void set_map(MapPtr map);
    // Shards can run a module before this box has heard of it. Its replies and records wait until the test passes.
    void set_describable(std::function<bool(ByteView message)> test) { is_describable_ = std::move(test); }
    [[nodiscard]] bool can_describe(ByteView message) const { return !is_describable_ || is_describable_(message); }
    void set_primary(ShardId shard, BoxId box);
    // Whatever was on its way to or from the shard may be lost.
    void resend_all(ShardId shard);
    // Fails every pending input as unknown, so that its client can try another box without waiting.
    void give_up_inputs();
    void set_time(Instant now) { now_ = now; }
    // Acts on timeouts. Call it about every 20 ms while anything is pending.
    void tick();

    // Frames of from_gateway::Any, for the owner to take.
    Buffer& outbox() {
        if (!credited_shards_.empty()) use_returned_credit();
        return outbox_;
    }

private:
    class AwaitedReply;
    using Slot = CallSlot;
    using Call = dispatch::Call;
    using Queue = dispatch::Queue;
    using Stage = dispatch::Stage;

    // An acknowledgement whose call has ended.
    struct UndescribedReply {
        std::shared_ptr<Caller> caller;
        std::uint64_t tag = 0;
        std::string reply;
        bool is_repeat = false;
        Instant since;
    };

    // Beginning and ending (calls.cpp).
    static std::uint64_t series_of(ByteView process, ProducerId producer) {
        return hash64(process, static_cast<std::uint64_t>(producer)) | 1U;
    }
    [[nodiscard]] bool has_room(const Queue& queue, const Caller& caller) const;
    [[nodiscard]] bool admits(const Queue& queue, Caller& caller, std::uint64_t series, std::uint64_t seq);
    Slot enqueue(ShardId shard, std::shared_ptr<Caller> caller, std::uint64_t tag);
    void join_queue(Slot slot);
    void leave_queue(Call& call);
    void join_series(Slot slot);
    void leave_series(Slot slot);
    std::shared_ptr<Caller> release(Slot slot);

    // Credit (calls_sending.cpp).
    void offer(Slot slot);
    [[nodiscard]] bool has_credit(Queue& queue, const Call& call, RequestKind kind);
    void transmit(Call& call, RequestKind kind);
    void unplace(Call& call);
    void return_credit(const Call& call);
    void note_taken(const Call& call);  // Before its credit is returned.
    void note_credit(ShardId shard);
    void report_rates();
    void use_returned_credit();
    void advance_line(Queue& queue);
    void tend_line(Queue& queue);
    // Null if the ticket is stale.
    Call* holder_of(FairLine::Ticket ticket);

    // Answers (calls_answered.cpp).
    bool take_answer(RequestId id, const answer::Any& answer, const answer::Uncompared* uncompared);
    bool absorbs(Slot slot, RequestId id, const answer::Any& answer);
    bool absorbs_answer_to_probe(Slot slot, RequestId id, const answer::Any& answer);
    [[nodiscard]] static const answer::Reused* reuse_before(const Call& call);
    void note_queued(Call& call);
    void reopen_series_after(const Call& call);
    void resend_with_producer(Slot first);
    void end_unapplied(Slot slot, RequestId id, const answer::Any& refusal);
    bool closes_gap(const Call& call, const answer::Gap& gap);

    // Retries and timeouts (calls_again.cpp).
    void defer_from(Slot first);
    void retry_deferred(Queue& queue);
    void ask_for_queued(Queue& queue);
    [[nodiscard]] bool keeps_its_place(const Call& call) const;
    void expire(ShardId shard);
    void resend_if_overdue(ShardId shard);

    // Batches, deferred replies and splits.
    static void join_batch(Call& call, const request::Input& input);
    [[nodiscard]] bool follows_line_given_up(const Call& call);
    static void settle_line(const Call& call, const answer::Any& answer);
    [[nodiscard]] bool could_overtake_refused_key(const request::Input& input, const Caller& caller) const;
    ByteView with_place_in_batch(const Call& call, ByteView payload);
    // False unless the reply is deferred. The call has then ended.
    bool awaits_reply(Slot slot, ByteView reply, bool is_repeat);
    // False if the answer is no reply that a shard has sent unasked.
    bool takes_pushed_reply(const answer::Any& answer);
    void ask_for_replies();
    void pass_on_described_replies();
    bool follows_split(Slot slot);

    CallLimits limits_;
    MapPtr map_;
    Layout layout_;
    ErasureGuard guard_;
    Instant now_;
    Instant next_trim_;
    CallTable<Call> slots_;
    SeriesIndex newest_in_series_;
    std::vector<Queue> shards_;
    std::vector<ShardId> waiting_shards_;
    std::vector<ShardId> credited_shards_;                             // Their lines may be able to move.
    std::multimap<Instant, std::shared_ptr<AwaitedReply>> awaited_;    // By when to ask again.
    boost::unordered_flat_map<ReplyId, AwaitedReply*> awaited_by_id_;  // Of several for one reply, the latest.
    std::vector<UndescribedReply> undescribed_;
    std::function<bool(ByteView)> is_describable_;
    std::vector<std::size_t> bytes_on_link_;  // By box.
    std::size_t bytes_ = 0;
    std::uint64_t resends_ = 0;
    std::pair<Instant, Instant> longest_wait_;
    WaitHistogram waits_;
    SlowestAnswer slowest_answer_;
    TokenRates rates_;
    const Caller* prober_ = nullptr;
    bool has_turned_away_ = false;
    Buffer payload_;
    Buffer outbox_;
};

}  // namespace tandem
