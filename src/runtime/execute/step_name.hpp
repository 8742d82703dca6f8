// An entry that has failed has no transcript, so its next run goes by the clock again, and may come to another event
// under the same ordinal. From protocol 10 on, a Park's ordinal therefore also covers what the step was for.
#pragma once

#include "protocol/entry.hpp"

namespace tandem::runtime {

template <class Text>
struct BasicEvent;

struct StepSubject {
    std::string_view name;                        // Usually a process's.
    const BasicEvent<ByteView>* event = nullptr;  // Null unless the step is a handler's.
    std::uint64_t events_before = 0;
};

// As a Park has it. Safe in a signal handler.
Step name_of_step(Step step, const StepSubject& subject, Protocol protocol);

}  // namespace tandem::runtime
