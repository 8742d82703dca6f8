// Makes the boxes of a local cluster behave as crowded virtual machines do: now and then one stands still, and at any
// time some are short of cores. The seed decides when and which, though the kernel's timing still differs by run.
#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <thread>

#include "bench/options.hpp"
#include "tools/launch/local_cluster.hpp"

namespace tandem::bench {

// Gives each box `box_cores` processors of its own, from those that this thread may use.
class CoreShares {
public:
    // Moves the calling thread, and every thread that it starts later, to the rest. Throws if none would be left.
    explicit CoreShares(const Options& options);

    // Empty if the boxes have no cores of their own.
    [[nodiscard]] const std::vector<int>& of(BoxId box) const { return shares_.at(box); }

private:
    std::vector<std::vector<int>> shares_;
};

// The share of its processor time that the box loses in that spell of the run.
double stolen_share(const Options& options, BoxId box, std::uint64_t spell);

// Takes one processor away from its box in short bursts, as another tenant does. Needs root.
class Thief {
public:
    static constexpr Duration spell = std::chrono::seconds(20);

    Thief(const Options& options, BoxId box, int cpu);

    [[nodiscard]] BoxId box() const { return box_; }
    [[nodiscard]] pid_t id() const { return id_; }

private:
    void steal(const std::stop_token& stop, int cpu);

    const Options& options_;
    BoxId box_;
    std::atomic<pid_t> id_ = 0;
    std::jthread thread_;
};

// Stops all the programs of each box for 30 to 300 ms, at random times.
class Stalls {
public:
    Stalls(const Options& options, LocalCluster& cluster);

    // From its return until `resume`, the box is left alone, so that no stall's end can end a fault.
    void spare(BoxId box);
    void resume(BoxId box) { boxes_.at(box).is_spared = false; }

private:
    struct Stalled {
        std::mutex mutex;  // Held during a stall.
        std::atomic<bool> is_spared = false;
        std::jthread thread;
    };

    void stall(const std::stop_token& stop, BoxId box);

    const Options& options_;
    LocalCluster& cluster_;
    std::vector<Stalled> boxes_;
};

}  // namespace tandem::bench
