// Whoever makes calls through a gateway: a client's connection, or one of the gateway's own errands.
#pragma once

#include <boost/smart_ptr/local_shared_ptr.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "base/layout.hpp"
#include "gateway/dispatch/batch_order.hpp"
#include "protocol/gateway_frames.hpp"
#include "protocol/requests.hpp"

namespace tandem {

using RequestId = std::uint64_t;

enum class Failure : std::uint8_t {
    busy,     // It was never sent, or every attempt was turned away, so it had no effect.
    unknown,  // Some attempt was never answered.
    split,    // As unknown, because its shard has split. A call about one process follows that process instead.
};

// What an input's token has been granted.
struct InputTerms {
    RequestKind kind = RequestKind::input;  // Or that for a high or a low priority.
    std::uint32_t rate = 0;                 // As in TokenShare.
    std::uint64_t token = 0;                // An id for it, if it has a rate.
};

// Either function may make further calls. `tag` is the caller's own, to tell its calls apart.
class Caller {
public:
    virtual ~Caller() = default;

    // Never answer::Busy, Withheld, Queued or Uncompared. Views in the answer last until this returns.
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
    // Whether its client keeps back the inputs for which it has no credit.
    [[nodiscard]] virtual bool takes_credit() const { return false; }
    // Its client may send so many more inputs to those names, or any number. This must not call into Calls.
    virtual void on_credit(Range /*names*/, std::optional<std::uint32_t> /*inputs*/) {}
    // Before its first input. Those to one process are then taken in order, whatever their producers and numbers.
    void make_batch() { batch_ = std::make_unique<BatchOrder>(); }
    // They must be the same for all its inputs.
    void set_terms(const InputTerms& terms) { terms_ = terms; }
    [[nodiscard]] const InputTerms& terms() const { return terms_; }
    // Whether any of its inputs has had to wait for a shard's credit.
    [[nodiscard]] bool has_lacked_credit() const { return has_lacked_credit_; }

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

    InputTerms terms_;
    std::uint32_t open_inputs_ = 0;
    bool has_lacked_credit_ = false;
    std::unique_ptr<Setbacks> setbacks_;
    std::unique_ptr<BatchOrder> batch_;
    boost::local_shared_ptr<const std::string> latest_producer_;  // For its calls to share.
};

// In words for the client.
std::string explain(const answer::Reused& reused);

}  // namespace tandem
