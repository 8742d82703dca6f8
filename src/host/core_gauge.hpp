// Measures a box's cores. It needs no privilege, and what the system will not say counts as idle.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "cluster/room.hpp"

namespace tandem {

class CoreGauge {
public:
    // `cpus` are those that the box may run on. Tests have a `root` of their own for /proc and /sys.
    explicit CoreGauge(std::vector<int> cpus, std::filesystem::path root = "/");

    // For the time since the last call. The nodes have spent `upkeep` in it. It may wait for the kernel.
    Cores look(Instant now, Duration upkeep);

private:
    struct Quota {
        std::filesystem::path group;
        std::uint32_t cores = 0;  // In hundredths.
    };
    // Each since the machine's start.
    struct Reading {
        Instant at;
        std::size_t cpus = 0;  // That the kernel has figures for.
        Duration idle{};
        Duration stolen{};
        Duration used_of_quota{};
    };

    [[nodiscard]] std::optional<Quota> tightest_quota() const;
    [[nodiscard]] Reading read(Instant now) const;

    std::vector<int> cpus_;
    std::filesystem::path root_;
    std::optional<Quota> quota_;
    std::optional<Reading> last_;
};

// Looks on a thread of its own, so that no lane waits for the kernel. Any thread may call it.
class CoreWatch {
public:
    CoreWatch();

    void add_upkeep(Duration spent) { upkeep_us_ += spent.count(); }
    [[nodiscard]] Cores latest() const;

private:
    void run(const std::stop_token& stop);

    std::atomic<Duration::rep> upkeep_us_ = 0;
    mutable std::mutex mutex_;
    Cores latest_;
    std::jthread thread_;
};

}  // namespace tandem
