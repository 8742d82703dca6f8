// An entry that has failed has no transcript, so its next run goes by the clock again, and may come to another event
// under the same ordinal. A step's number therefore also covers what the step is for.
#pragma once

#include "runtime/state/process.hpp"

namespace tandem::runtime {

// The hash is made before the step, since user code that fails may have written over what goes into it.
struct StepSubject {
    std::string_view name;  // Usually a process's.
    std::uint64_t hash = hash64(name);
};

[[gnu::always_inline]] inline StepSubject subject_of(const Process& process, const Event& event) {
    // An input has a name of its own. Only the count tells two like messages apart.
    std::uint64_t which = event.cause == Cause::input
                              ? hash64(event.message, static_cast<std::uint64_t>(event.producer) + event.seq)
                              : process.events;
    // Inputs overtake mail, so the count does not settle that. A message that no log has may differ in every run,
    // though, and then no Park would ever fit.
    if (process.ties && event.cause == Cause::message && !stays_in_group(event.sender, process.name())) [[unlikely]]
        which = hash64(event.message, hash64(event.sender, which));
    return {process.name(), hash64(process.name()) + which + schema::fingerprint_in(event.message)};
}

}  // namespace tandem::runtime
