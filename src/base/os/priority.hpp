// How the scheduler ranks a thread. Nothing here affects an answer, so a refusal is ignored.
#pragma once

#include <sched.h>
#include <sys/resource.h>

namespace tandem::os {

// For a thread that does bulk work: it gives up the priority that it inherited, and interrupts nobody when it wakes.
inline void give_way() {
    if (::getpriority(PRIO_PROCESS, 0) < 0) ::setpriority(PRIO_PROCESS, 0, 0);
    const sched_param none{};
    ::sched_setscheduler(0, SCHED_BATCH, &none);
}

}  // namespace tandem::os
