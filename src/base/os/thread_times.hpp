// What the scheduler knows of a thread's time.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <fstream>
#include <optional>
#include <string>

namespace tandem::os {

struct ThreadTimes {
    std::chrono::nanoseconds ran{};
    std::chrono::nanoseconds waited_for_a_core{};
};

// Since the thread began. Empty if there is no such thread, or the kernel keeps no such figures.
inline std::optional<ThreadTimes> times_of_thread(pid_t thread) {
    std::ifstream times("/proc/" + std::to_string(thread) + "/schedstat");
    std::int64_t ran = 0;
    std::int64_t waited = 0;
    if (!(times >> ran >> waited)) return std::nullopt;
    return ThreadTimes{std::chrono::nanoseconds(ran), std::chrono::nanoseconds(waited)};
}

}  // namespace tandem::os
