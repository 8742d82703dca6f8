#include "control/machine.hpp"

#include <algorithm>
#include <array>
#include <fstream>
#include <numeric>
#include <utility>

#include "base/os/thread_times.hpp"

namespace tandem {

MachineFigures MachineGauge::read() {
    MachineFigures figures{.cpu_percent = read_cpu_percent()};
    std::ifstream memory("/proc/meminfo");
    std::uint64_t kib = 0;
    for (std::string name, unit; memory >> name >> kib && std::getline(memory, unit);) {
        if (name == "MemTotal:") figures.memory_bytes = kib * 1024;
        if (name == "MemAvailable:") figures.memory_available_bytes = kib * 1024;
    }
    std::error_code error;
    if (const std::filesystem::space_info space = std::filesystem::space(data_, error); !error) {
        figures.disk_bytes = space.capacity;
        figures.disk_available_bytes = space.available;
    }
    return figures;
}

std::uint32_t MachineGauge::read_cpu_percent() {
    std::ifstream stat("/proc/stat");
    std::string name;
    std::array<std::uint64_t, 8> ticks{};  // User, nice, system, idle, waiting for I/O, two of interrupts, and stolen.
    stat >> name;
    for (std::uint64_t& count : ticks) stat >> count;
    const std::uint64_t all = std::reduce(ticks.begin(), ticks.end());
    const std::uint64_t busy = all - ticks[3] - ticks[4];
    const std::uint64_t passed = all - std::exchange(all_ticks_, all);
    const std::uint64_t used = busy - std::exchange(busy_ticks_, busy);
    return passed == 0 ? 0 : static_cast<std::uint32_t>(100 * std::min(used, passed) / passed);
}

std::uint32_t ThreadGauge::read_busiest_percent(const std::vector<pid_t>& threads, Instant now) {
    const auto before = std::exchange(awake_, {});
    std::chrono::nanoseconds longest{};
    for (const pid_t thread : threads) {
        const std::optional<os::ThreadTimes> times = os::times_of_thread(thread);
        if (!times) continue;
        const auto awake = awake_[thread] = times->ran + times->waited_for_a_core;
        if (before.contains(thread)) longest = std::max(longest, awake - before.at(thread));
    }
    const std::chrono::nanoseconds passed = std::max(now - std::exchange(read_at_, now), Duration(1));
    return static_cast<std::uint32_t>(100 * std::min(longest, passed) / passed);
}

}  // namespace tandem
