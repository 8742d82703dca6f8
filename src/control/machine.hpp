// How much of its machine a box has left.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tandem {

// Of the whole machine, and of the file system that has the data folder. Zero where the system will not say.
struct MachineFigures {
    std::uint32_t cpu_percent = 0;  // Of all its processors, since the reading before.
    std::uint64_t memory_bytes = 0;
    std::uint64_t memory_available_bytes = 0;
    std::uint64_t disk_bytes = 0;
    std::uint64_t disk_available_bytes = 0;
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

}  // namespace tandem
