// Tells whether an input whose number or key is used up is the one that used it. It changes nothing.
#pragma once

#include "protocol/sender_limits.hpp"
#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

class RepeatCheck {
public:
    RepeatCheck(const ShardState& shard, const request::Input& input, const InputNotes& notes, const Process* process,
                InputDigest digest)
        : shard_(shard), input_(input), notes_(notes), process_(process), digest_(digest) {}

    // For a used number, whose process therefore has a record. Empty if nothing is left to compare the input with.
    [[nodiscard]] std::optional<bool> had_other_input() const;

    [[nodiscard]] bool differs(const auto& differs_from) const {
        const auto other_differs = [&](InputDigest other) { return other == 0 || differs_from(other); };
        return differs_from(digest_) && other_differs(notes_.former_digest) && other_differs(notes_.respelt_digest);
    }

    // An input that only an earlier module accepts has no message either, but it has its digest.
    [[nodiscard]] bool is_blank() const { return input_.message.empty() && notes_.digest == 0; }

    [[nodiscard]] Tenure::Sender sender() const {
        return Tenure::Sender{hash64(notes_.caller, hash64(SenderLimits(limits_).messages()))};
    }

private:
    [[nodiscard]] bool is_anothers_number() const;
    [[nodiscard]] bool was_displaced() const;

    const ShardState& shard_;
    const request::Input& input_;
    const InputNotes& notes_;
    ByteView limits_ = notes_.limits.value_or(ByteView());
    const Process* process_;
    InputDigest digest_;
};

}  // namespace tandem::runtime
