#include "runtime/execute/repeat_check.hpp"

#include "protocol/notice.hpp"

namespace tandem::runtime {

std::optional<bool> RepeatCheck::had_other_input() const {
    const Producers& producers = process_->producers;
    // A client of 0.4.0 takes every refusal to leave its number free, and sends a blank to fill that.
    const ByteView reply = producers.reply(input_.producer, input_.seq);
    if (input_.message.empty() && notice_in(reply, Notice::Kind::refused)) return false;
    if (const InputDigest known = producers.digest_of(input_.producer, input_.seq); known != 0)
        return differs([&](InputDigest digest) { return digest != known; });
    if (const std::optional<bool> is_other = shard_.recent_inputs.had_other_input(input_, digest_)) {
        if (!*is_other || notes_.former_digest == 0) return is_other;
        return shard_.recent_inputs.had_other_input(input_, notes_.former_digest);
    }
    if (was_displaced()) return false;
    if (shard_.blanks.has_number_of(input_)) return !is_blank();
    // Nobody waits for the answer to a stray copy of such an input, so whoever does has lost count.
    if (input_.seq <= producers.acknowledged(input_.producer) || is_anothers_number()) return true;
    return std::nullopt;
}

// Another token may have used the number up, so that this input would pass for a repeat. If that token had other
// messages, only a comparison of the first inputs vouches for it, which a sender that skips numbers never gets.
bool RepeatCheck::is_anothers_number() const {
    const Tenure* const tenure = process_->producers.find_tenure(input_.producer);
    if (tenure == nullptr || !notes_.limits) return false;
    if (tenure->is_anothers(input_.seq, sender(), notes_.skips.has_value())) return true;
    const ByteView owner = process_->producers.limits(input_.producer).value_or(ByteView());
    if (SenderLimits(owner).messages() == SenderLimits(limits_).messages()) return false;
    const ProcessType* const type = shard_.type_of(input_.process);
    const ProcessType::Accepted* const accepted = type == nullptr ? nullptr : type->find_accepted(input_.message);
    return notes_.skips || (accepted != nullptr && !SenderLimits(owner).allows(accepted->name));
}

bool RepeatCheck::was_displaced() const {
    return !differs([&](InputDigest digest) { return !shard_.displaced_inputs.has(input_, digest); });
}

}  // namespace tandem::runtime
