// Processor time, which stands still while its thread or process is asleep, paused or waiting for a core.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <ctime>

namespace tandem::os {

// What the calling thread has used, unless another clock is named. Zero if there is no such clock. Safe in a signal
// handler.
inline std::chrono::nanoseconds cpu_time(clockid_t clock = CLOCK_THREAD_CPUTIME_ID) {
    timespec used{};
    ::clock_gettime(clock, &used);
    return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

// What all the threads of a process have used. Zero if there is no such process.
inline std::chrono::nanoseconds cpu_time_of_process(pid_t process) {
    clockid_t clock{};
    return ::clock_getcpuclockid(process, &clock) == 0 ? cpu_time(clock) : std::chrono::nanoseconds{};
}

}  // namespace tandem::os
