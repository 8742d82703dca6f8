// The one way out of a shard. Whatever reveals its state waits here until the entry behind it is committed.
// An acknowledgement also waits until that entry is saved, in three unbroken logs, without holding up the rest.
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

    // Calls `let_out` with each output and Confirmation that may leave, in the order they came.
    template <class Exit>
    void release_through(LogIndex committed, LogIndex saved, Exit&& let_out) {
        for (; !unsaved_.empty() && unsaved_.front().cause <= saved; unsaved_.pop_front()) {
            wire::for_each_frame<output::Any>(acknowledgements_.view().substr(0, unsaved_.front().size), let_out);
            acknowledgements_shrinker_.consume(acknowledgements_, unsaved_.front().size);
        }
        std::size_t size = 0;
        for (; !runs_.empty() && runs_.front().cause <= committed; runs_.pop_front()) {
            const Run run = runs_.front();
            const std::size_t held = acknowledgements_.size();
            const auto pass_answer = [&](const output::Answer& answer) {
                if (run.cause <= saved || !answer.acknowledges) return let_out(answer);
                wire::put_frame<output::Any>(acknowledgements_, answer);
            };
            wire::for_each_frame<output::Any>(
                outputs_.view().substr(size, run.size),
                wire::Overloaded{[&](const auto& other) { let_out(other); }, pass_answer});
            if (acknowledgements_.size() > held) unsaved_.push_back({run.cause, acknowledgements_.size() - held});
            size += run.size;
        }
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
    Shrinker acknowledgements_shrinker_;
    Fifo<Run> unsaved_;
};

}  // namespace tandem
