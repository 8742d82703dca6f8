#include "runtime/execute/step_name.hpp"

#include "base/hash.hpp"
#include "runtime/state/ties.hpp"

namespace tandem::runtime {

Step name_of_step(Step step, const StepSubject& subject, Protocol protocol) {
    if (protocol < protocol_of_0_6_1) return step;
    std::uint64_t hash = hash64(subject.name);
    if (const Event* const event = subject.event) {
        // A message that no log has may differ in every run, and then no Park would ever fit. Its type does not.
        const bool is_logged = event->cause == Cause::input || !stays_in_group(event->sender, subject.name);
        // An input has a name of its own. Only the count tells two like messages apart.
        const auto which = event->cause == Cause::input ? static_cast<std::uint64_t>(event->producer) : subject.events_before;
        hash = hash64(event->sender, hash + which);
        hash = hash64(is_logged ? event->message : event->message.substr(0, sizeof(std::uint32_t)), hash + event->seq);
    }
    return {step.index, step.ordinal + static_cast<std::uint32_t>(hash)};
}

}  // namespace tandem::runtime
