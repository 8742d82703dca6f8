// A gateway's requests to shards. Each ends exactly once, in an answer or a failure. Until then it is sent again
// whenever it may have been lost, and always in the order in which its shard's requests were made. Does no I/O.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/smart_ptr/local_shared_ptr.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "cluster/map/map.hpp"
#include "gateway/dispatch/attempts.hpp"
#include "gateway/dispatch/batch_order.hpp"
#include "gateway/dispatch/call_table.hpp"
#include "gateway/dispatch/wait_histogram.hpp"
#include "protocol/input_notes.hpp"
#include "protocol/requests.hpp"

namespace tandem {

using RequestId = std::uint64_t;

enum class Failure : std::uint8_t {
    busy,     // Every attempt was turned away, so it had no effect.
    unknown,  // Some attempt was never answered.
    split,    // As unknown, because its shard has split. A call about one process follows that process instead.
};

// Either function may make further calls. `tag` is the caller's own, to tell its calls apart.
class Caller {
public:
    virtual ~Caller() = default;

    // Never answer::Busy, Withheld or Uncompared. Views in the answer last until this returns.
    virtual void on_answer(std::uint64_t tag, const answer::Any& answer) = 0;
    virtual void on_failure(std::uint64_t tag, Failure failure) = 0;
    // Before the acknowledgement of an input that the shard could not compare with the one that used its number.
    virtual void on_uncompared(std::uint64_t /*tag*/, std::uint64_t /*next*/) {}
    // For a state that came in parts, which a caller may keep without copying it.
    virtual void on_large_state(std::uint64_t tag, const std::shared_ptr<const answer::State>& state) {
        on_answer(tag, *state);
    }
    // While this is true its deferred calls are not sent again, so the replies that shards withheld stay there.
    [[nodiscard]] virtual bool is_full() const { return false; }
    // Its client is gone, so its inputs get the shortest patience, and nobody asks for their deferred replies.
    [[nodiscard]] virtual bool has_left() const { return false; }
    // Otherwise it is told at once, with a Notice, that the handler has deferred its reply.
    [[nodiscard]] virtual bool waits_for_reply(std::uint64_t /*tag*/) const { return true; }
    // Before its first input. Those to one process are then taken in order, whatever their producers and numbers.
    void make_batch() { batch_ = std::make_unique<BatchOrder>(); }

private:
    friend class Calls;

    // What has befallen some of its inputs, and so bears on the later ones. The maps are by series.
    struct Setbacks {
        struct Reuse {
            std::uint64_t call = 0;  // The number of the call that was answered so.
            std::uint64_t seq = 0;
            answer::Reused answer;
            std::optional<std::uint64_t> ended_by;  // It does not bear on calls with higher numbers.
        };
        boost::unordered_flat_map<std::uint64_t, Reuse> reuses;
        boost::unordered_flat_map<std::uint64_t, std::uint64_t> turned_away;  // The lowest such input's number.
        Instant turned_away_until;
        Instant fetched_at;  // When a reply that had been withheld last came.
    };

    Setbacks& setbacks() { return *(setbacks_ ? setbacks_ : setbacks_ = std::make_unique<Setbacks>()); }

    std::unique_ptr<Setbacks> setbacks_;
    std::unique_ptr<BatchOrder> batch_;
    boost::local_shared_ptr<const std::string> latest_producer_;  // For its calls to share.
};

// In words for the client.
std::string explain(const answer::Reused& reused);

struct CallLimits {
    // One shard may take a quarter of either, so that a stopped shard holds up only those who talk to it.
    std::size_t calls = std::size_t{1} << 19U;
    std::size_t bytes = std::size_t{256} << 20U;
    Duration patience = std::chrono::seconds(10);      // Twice the longest failover.
    Duration busy_patience = std::chrono::seconds(2);  // For a call that has only ever been turned away.
    Duration first_timeout = std::chrono::seconds(1);  // Doubles while a shard stays silent.
    // An overloaded shard is offered no new inputs while this many wait to be sent again, the oldest for this long.
    std::uint32_t standing_calls = 256;
    Duration standing_wait = std::chrono::milliseconds(500);
    // Of the inputs that are on their way to one box, of which one shard may take half. A link drops what overflows it.
    std::size_t link_bytes = std::size_t{16} << 20U;
    std::size_t awaited_replies = 100'000;  // Beyond this, no caller is kept waiting for a deferred one.
};

class Calls {
public:
    // Answers meant for an earlier run can still arrive, so `first_id` must be random.
    Calls(std::uint32_t shard_count, RequestId first_id, CallLimits limits = {});

    [[nodiscard]] const MapPtr& map() const { return map_; }  // Null until the first.
    [[nodiscard]] bool speaks(Protocol protocol) const { return map_ && map_->protocol >= protocol; }
    // No call has it, and no earlier run of the gateway is likely to have had it.
    std::uint64_t unique_number() { return slots_.spare_number(); }
    [[nodiscard]] const Layout& layout() const { return layout_; }
    [[nodiscard]] ShardId shard_of(ByteView process) const { return layout_.shard_of(process); }
    [[nodiscard]] std::uint32_t shard_count() const { return layout_.size(); }
    [[nodiscard]] std::size_t pending() const { return slots_.size(); }
    [[nodiscard]] bool awaits_replies() const { return !awaited_.empty() || !undescribed_.empty(); }
    // Ticks are wanted for it even when nothing is pending.
    [[nodiscard]] bool has_memory_to_free() const { return slots_.is_large(); }
    [[nodiscard]] std::uint64_t resends() const { return resends_; }
    [[nodiscard]] const WaitHistogram& waits() const { return waits_; }
    // When the call that waited longest was made and ended, of those that have ended since this was last called.
    std::pair<Instant, Instant> take_longest_wait() { return std::exchange(longest_wait_, {}); }
    // Whether an input has found no room, or has run out of time, since this was last called.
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

    // False, with nothing sent, if the limits are reached. Once an input has been answered Reused, so is every later
    // one of that caller from that producer to that process, perhaps before this returns. Outside a batch, that ends
    // when the caller goes back to that number.
    // After number 1, `notes.producer` is sent only to a shard that turns out to have no numbers of that producer.
    [[nodiscard]] bool send_input(const request::Input& input, std::shared_ptr<Caller> caller, std::uint64_t tag,
                                  InputNotes notes = {});
    // Not subject to the limits, so that overload cannot lock out readers and operators: the caller bounds these.
    RequestId call(ShardId shard, const request::Any& request, std::shared_ptr<Caller> caller, std::uint64_t tag = 0);
    // Sent once, and never answered.
    void tell(ShardId shard, const request::Any& request);

    // Hints that save waiting for memory: an input to the process, or an answer with the id, is about to come.
    void expect_input(ByteView process) const { prefetch_bytes(&shards_[shard_of(process)]); }
    void expect_answer(RequestId id);

    // False if no call has that id.
    bool on_answer(RequestId id, const answer::Any& answer);
    void on_busy(RequestId id);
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
    Buffer& outbox() { return outbox_; }

private:
    class AwaitedReply;
    using Slot = CallSlot;
    using Payload = boost::container::small_vector<char, 72>;

    static constexpr std::uint32_t open_window = 1U << 17U;

    struct Links {
        Slot earlier = no_slot;
        Slot later = no_slot;
    };

    // One producer's inputs to one process form a series. An input that overtook another of its series would only be
    // answered with a gap, so whenever one is deferred, all the later ones are too.
    struct alignas(64) Call {
        std::uint64_t number = 0;
        Links in_shard;
        Links in_series;
        std::uint64_t series = 0;  // Zero unless it is an input.
        std::uint64_t seq = 0;
        ShardId shard = 0;
        Attempts attempts;      // Only an input's have ids of their own.
        bool deferred = false;  // Waiting for its shard's next retry.
        bool is_on_link = false;
        bool awaits_link = false;  // It was deferred for want of room there.
        bool was_withheld = false;
        std::uint8_t rebuffs = 0;  // How often in a row its process has turned away the first of its series.
        Instant made;
        Instant sent;
        std::shared_ptr<Caller> caller;
        std::uint64_t tag = 0;
        Payload payload;  // A numbered input's ends in input_note::Follows, which is sent only if it is true.
        boost::local_shared_ptr<const std::string> unsent_producer;

        [[nodiscard]] bool is_stuck() const { return rebuffs >= 3; }
    };

    struct alignas(64) Queue {
        Slot oldest = no_slot;
        Slot newest = no_slot;
        std::uint32_t calls = 0;
        std::uint32_t deferred = 0;
        std::size_t bytes = 0;
        std::size_t bytes_on_link = 0;
        Instant answered;
        std::uint8_t timeouts = 0;  // Since the shard last answered.
        std::optional<BoxId> primary;
        bool awaits_link = false;  // Some call does, and new inputs wait behind it.
        bool listed = false;       // In `waiting_shards_`.
        // Retries for pressed processes are paced apart from the window, so that they hold up no other input.
        bool turned_away = false;           // Since the last retry.
        bool has_hopeful_retries = false;   // Some deferred call may not be stuck.
        std::uint32_t retry_window = 4096;  // For the calls that are stuck, and as much again for the others.
        Instant advanced_at;                // When the oldest call was last answered.
        // How many calls may be on their way. An overloaded primary halves it, and each answer adds one.
        std::uint32_t window = open_window;
        Instant window_cut_at = Instant::min();
        Instant overloaded_until;  // The window has lately held inputs back.
        Instant retry_at;
        Instant waiting_since;  // No pending call is older.

        [[nodiscard]] std::uint32_t room_in_window() const { return window - std::min(window, calls - deferred); }
    };

    // An acknowledgement whose call has ended.
    struct UndescribedReply {
        std::shared_ptr<Caller> caller;
        std::uint64_t tag = 0;
        std::string reply;
        bool is_repeat = false;
        Instant since;
    };

    [[nodiscard]] bool has_room(Queue& queue);
    [[nodiscard]] bool has_room_on_link(const Queue& queue, const Call& call);
    void set_on_link(Call& call, bool is_on_link);
    [[nodiscard]] bool admits(Queue& queue, Caller& caller, std::uint64_t series, std::uint64_t seq);
    [[nodiscard]] static const answer::Reused* reuse_before(const Call& call);
    [[nodiscard]] bool follows_line_given_up(const Call& call);
    static void settle_line(const Call& call, const answer::Any& answer);
    ByteView with_place_in_batch(const Call& call, ByteView payload);
    void end_unapplied(Slot slot, RequestId id, const answer::Any& refusal);
    bool take_answer(RequestId id, const answer::Any& answer, const answer::Uncompared* uncompared);
    void resend_with_producer(Slot first);
    bool absorbs(Slot slot, RequestId id, const answer::Any& answer);
    // False unless the reply is deferred. The call has then ended.
    bool awaits_reply(Slot slot, ByteView reply, bool is_repeat);
    void ask_for_replies();
    void pass_on_described_replies();
    Slot enqueue(ShardId shard, std::shared_ptr<Caller> caller, std::uint64_t tag);
    void join_queue(Slot slot);
    void leave_queue(Call& call);
    bool follows_split(Slot slot);
    void join_series(Slot slot);
    void leave_series(const Call& call);
    std::shared_ptr<Caller> release(Slot slot);
    [[nodiscard]] bool has_primary(ShardId shard) const { return shards_[shard].primary.has_value(); }
    void transmit(Call& call);
    void defer_from(Slot first);
    void await_link(Slot slot);
    bool closes_gap(const Call& call, const answer::Gap& gap);
    void expire(ShardId shard);
    void retry_deferred(Queue& queue);
    void resend_if_overdue(ShardId shard);

    CallLimits limits_;
    MapPtr map_;
    Layout layout_;
    Instant now_;
    Instant next_trim_;
    CallTable<Call> slots_;
    boost::unordered_flat_map<std::uint64_t, Slot> newest_in_series_;
    std::vector<Queue> shards_;
    std::vector<ShardId> waiting_shards_;
    std::multimap<Instant, std::shared_ptr<AwaitedReply>> awaited_;  // By when to ask again.
    std::vector<UndescribedReply> undescribed_;
    std::function<bool(ByteView)> is_describable_;
    boost::unordered_flat_map<BoxId, std::size_t> bytes_on_link_;
    std::size_t bytes_ = 0;
    std::uint64_t resends_ = 0;
    std::pair<Instant, Instant> longest_wait_;
    WaitHistogram waits_;
    const Caller* prober_ = nullptr;
    bool has_turned_away_ = false;
    Buffer payload_;
    Buffer outbox_;
};

}  // namespace tandem
