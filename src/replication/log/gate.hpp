// The one way out of a shard. Whatever reveals its state waits here until the entry behind it is committed, together
// with that entry's transcript (protocol/transcript.hpp). So the log proves that an event has run before anything
// that it did can be seen. An acknowledgement also waits until its entry is saved, in three unbroken logs, which holds
// up nothing else. Every answer waits while a cut is being taken (cut_wait.hpp).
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

    // How far each kind of output may leave.
    struct Limits {
        LogIndex committed{};
        LogIndex transcribed{};  // Never beyond `committed`.
        LogIndex saved{};
        LogIndex answerable{};  // Later answers wait for a cut, unless they are its own.
    };

    void hold(LogIndex cause, ByteView outputs) { uncommitted_.add(cause, outputs); }

    void hold(LogIndex cause, Confirmation confirmation) {
        const bool supersedes = !confirmations_.empty() && confirmations_.back().cause == cause &&
                                confirmations_.back().confirmation.sender == confirmation.sender;
        if (supersedes) confirmations_.pop_back();
        confirmations_.push_back({cause, confirmation});
    }

    // Calls `let_out` with each output and Confirmation that may leave, in the order they came.
    template <class Exit>
    void release_through(const Limits& limits, const auto& is_of_cut, Exit&& let_out) {
        const auto when_saved = [&](LogIndex cause, const output::Answer& answer) {
            cause <= limits.saved || !answer.acknowledges ? let_out(answer) : unsaved_.add(cause, answer);
        };
        const auto when_answerable = [&](LogIndex cause, const output::Answer& answer) {
            cause <= limits.answerable || is_of_cut(answer) ? when_saved(cause, answer) : amid_cut_.add(cause, answer);
        };
        unsaved_.release_through(limits.saved, when_saved, let_out);
        amid_cut_.release_through(limits.answerable, when_saved, let_out);
        uncommitted_.release_through(limits.transcribed, when_answerable, let_out);
        for (; !confirmations_.empty() && confirmations_.front().cause <= limits.committed;
             confirmations_.pop_front()) {
            let_out(confirmations_.front().confirmation);
        }
    }

    // The primary stops taking inputs when this is large, which is what bounds the gate.
    [[nodiscard]] std::size_t bytes() const { return uncommitted_.bytes() + amid_cut_.bytes() + unsaved_.bytes(); }
    [[nodiscard]] bool holds_outputs_after(LogIndex index) const { return uncommitted_.latest_cause() > index; }
    // The first entry whose outputs wait for its commit or its transcript's.
    [[nodiscard]] std::optional<LogIndex> oldest_unreleased() const { return uncommitted_.oldest_cause(); }

private:
    // Outputs that wait for one of the limits.
    class Queue {
    public:
        void add(LogIndex cause, ByteView outputs) {
            frames_.append(outputs);
            count(cause, outputs.size());
        }
        void add(LogIndex cause, const output::Answer& answer) {
            const std::size_t before = frames_.size();
            wire::put_frame<output::Any>(frames_, answer);
            count(cause, frames_.size() - before);
        }

        void release_through(LogIndex limit, const auto& on_answer, const auto& on_other) {
            std::size_t size = 0;
            for (; !runs_.empty() && runs_.front().cause <= limit; runs_.pop_front()) {
                const Run run = runs_.front();
                wire::for_each_frame<output::Any>(
                    frames_.view().substr(size, run.size),
                    wire::Overloaded{[&](const auto& other) { on_other(other); },
                                     [&](const output::Answer& answer) { on_answer(run.cause, answer); }});
                size += run.size;
            }
            shrinker_.consume(frames_, size);
        }

        [[nodiscard]] std::size_t bytes() const { return frames_.size(); }
        [[nodiscard]] LogIndex latest_cause() const { return runs_.empty() ? LogIndex{} : runs_.back().cause; }
        [[nodiscard]] std::optional<LogIndex> oldest_cause() const {
            return runs_.empty() ? std::nullopt : std::optional(runs_.front().cause);
        }

    private:
        struct Run {
            LogIndex cause{};
            std::size_t size = 0;
        };

        void count(LogIndex cause, std::size_t size) {
            if (size == 0) return;
            TANDEM_CHECK(runs_.empty() || runs_.back().cause <= cause);
            if (runs_.empty() || runs_.back().cause != cause) runs_.push_back({cause, 0});
            runs_.back().size += size;
        }

        Buffer frames_;
        Shrinker shrinker_;
        Fifo<Run> runs_;
    };

    struct HeldConfirmation {
        LogIndex cause{};
        Confirmation confirmation;
    };

    Queue uncommitted_;
    Queue amid_cut_;
    Queue unsaved_;
    Fifo<HeldConfirmation> confirmations_;
};

}  // namespace tandem
