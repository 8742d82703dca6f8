// The idempotency key of a call to a service. Services remember keys, so how one is made is a stored format: no key
// that a release has given may change. tests/runtime/call_keys_test.cpp has those of 0.6.0.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// `salted` is the prefix of the service's first queue.
CallKey next_key(Turn& turn, Process& asker, std::string_view salted, TimerKey timer, ByteView to, ByteView request);

// Whether the producer's numbers are counts of calls to that service.
bool counts_calls_to(std::string_view service, ProducerId producer);

// For a shard that is about to switch to `next`. A name keeps the key that it has under the running module.
void keep_forms_of_names(Turn& turn, const Program& next);

// False if it names a module that the shard has not run.
bool restore_call_keys(Turn& turn, const CallKeyBasis& saved);

inline std::string_view service_of(std::string_view to) {
    return to.substr(0, to.find('/'));
}

}  // namespace tandem::runtime
