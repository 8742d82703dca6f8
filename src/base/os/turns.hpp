// When the scheduler runs a thread that has woken. Nothing here affects an answer, so a refusal is ignored.
#pragma once

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace tandem::os {

enum class Turns : std::uint8_t {
    prompt,   // Ahead of busy threads. Since Linux 6.12, one with a shorter time slice is run sooner.
    patient,  // When the running thread has had its slice.
};

// Zero is the calling thread. Its priority stays as it is.
inline void set_turns(pid_t thread, Turns turns) {
    struct {  // The kernel's sched_attr, which glibc 2.36 does not declare.
        std::uint32_t size, policy;
        std::uint64_t flags;
        std::int32_t nice;
        std::uint32_t priority;
        std::uint64_t slice_nanoseconds, deadline, period;
    } attributes{};
    attributes.size = sizeof attributes;
    attributes.policy = turns == Turns::prompt ? SCHED_OTHER : SCHED_BATCH;
    attributes.nice = ::getpriority(PRIO_PROCESS, static_cast<id_t>(thread));
    attributes.slice_nanoseconds = turns == Turns::prompt ? 500'000 : 0;
    ::syscall(SYS_sched_setattr, thread, &attributes, 0);
}

}  // namespace tandem::os
