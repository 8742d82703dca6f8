// How much of its machine a box has left.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

// Of the whole machine, and of the file system that has the data folder. Zero where the system will not say.
struct MachineFigures {
    std::uint32_t cpu_percent = 0;  // Of all its processors, since the reading before.
    std::uint64_t memory_bytes = 0;
    std::uint64_t memory_available_bytes = 0;
    std::uint64_t disk_bytes = 0;
    std::uint64_t disk_available_bytes = 0;

    // For copies in place of boxes that are down. The last fifth is left to its own journals and snapshots.
    [[nodiscard]] bool lacks_room() const {
        constexpr std::uint64_t ample = std::uint64_t{16} << 30U;
        return disk_available_bytes < std::min(disk_bytes / 5, ample);
    }
};

class MachineGauge {
public:
    explicit MachineGauge(std::filesystem::path data) : data_(std::move(data)) {}

    // It may wait for the disk.
    MachineFigures read();

private:
    std::uint32_t read_cpu_percent();

    std::filesystem::path data_;
    std::uint64_t all_ticks_ = 0;
    std::uint64_t busy_ticks_ = 0;
};

// A thread is at its limit when it never sleeps, whether it has a core or waits for one. The machine's own figure does
// not show that, since other cores may be idle.
class ThreadGauge {
public:
    // The share of the time since the last reading in which the busiest of them was awake. It may wait for the kernel.
    std::uint32_t read_busiest_percent(const std::vector<pid_t>& threads, Instant now);

private:
    std::map<pid_t, std::chrono::nanoseconds> awake_;
    Instant read_at_;
};

}  // namespace tandem
