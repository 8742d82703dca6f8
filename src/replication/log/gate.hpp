// The one way out of a shard. Whatever reveals its state waits here until the entry behind it is committed.
// An acknowledgement also waits for three complete copies, without holding up the rest.
#pragma once

#include "base/check.hpp"
#include "base/fifo.hpp"
#include "base/shrinker.hpp"
#include "protocol/node_frames.hpp"

namespace tandem {

class Gate {
public:
    // "Your messages through `number` are safe with me."
    struct Confirmation {
        ShardId sender = 0;
        SendNumber number = 0;
    };

    void hold(LogIndex cause, ByteView outputs) {
        if (outputs.empty()) return;
        TANDEM_CHECK(runs_.empty() || runs_.back().cause <= cause);
        outputs_.append(outputs);
        runs_.push_back({cause, outputs.size()});
    }

    void hold(LogIndex cause, Confirmation confirmation) {
        const bool supersedes = !confirmations_.empty() && confirmations_.back().cause == cause &&
                                confirmations_.back().confirmation.sender == confirmation.sender;
        if (supersedes) confirmations_.pop_back();
        confirmations_.push_back({cause, confirmation});
    }

    // Calls `let_out` with each output::Send, output::Answer and Confirmation that may leave, in the order they came.
    template <class Exit>
    void release_through(LogIndex committed, bool three_complete, Exit&& let_out) {
        if (three_complete && !acknowledgements_.empty()) {
            wire::for_each_frame<output::Any>(acknowledgements_.view(), let_out);
            acknowledgements_ = Buffer{};
        }
        std::size_t size = 0;
        for (; !runs_.empty() && runs_.front().cause <= committed; runs_.pop_front()) size += runs_.front().size;
        wire::for_each_frame<output::Any>(outputs_.view().substr(0, size),
                                          wire::Overloaded{[&](const output::Send& send) { let_out(send); },
                                                           [&](const output::Answer& answer) {
                                                               if (three_complete || !answer.acknowledges)
                                                                   return let_out(answer);
                                                               wire::put_frame<output::Any>(acknowledgements_, answer);
                                                           }});
        shrinker_.consume(outputs_, size);
        for (; !confirmations_.empty() && confirmations_.front().cause <= committed; confirmations_.pop_front()) {
            let_out(confirmations_.front().confirmation);
        }
    }

    // The primary stops taking inputs when this is large, which is what bounds the gate.
    [[nodiscard]] std::size_t bytes() const { return outputs_.size() + acknowledgements_.size(); }

private:
    struct Run {
        LogIndex cause{};
        std::size_t size = 0;
    };
    struct HeldConfirmation {
        LogIndex cause{};
        Confirmation confirmation;
    };

    Buffer outputs_;
    Shrinker shrinker_;
    Fifo<Run> runs_;
    Fifo<HeldConfirmation> confirmations_;
    Buffer acknowledgements_;
};

}  // namespace tandem
