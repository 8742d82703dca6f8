// How many inputs a primary may have logged that its node has not run. That is as many as cost the node `work`, by its
// own account of its time. So a node that stalls, or waits for a core, loses nothing of it, and dear inputs are let in
// a few at a time (journal/allowances-by-time.md).
#pragma once

#include <algorithm>

#include "replication/tuning.hpp"

namespace tandem {

class Allowance {
public:
    explicit Allowance(const Tuning& tuning)
        : least_(tuning.least_inputs), first_(tuning.first_inputs), inputs_(first_) {}

    [[nodiscard]] std::uint32_t inputs() const { return static_cast<std::uint32_t>(inputs_); }

    // It settles at `run * work / took`, and at most doubles in a round trip. The time of messages and timers counts
    // too, which is how they come first. That says nothing against a shard that keeps up.
    void on_run(std::uint32_t run, Duration took, Duration work, bool keeps_up) {
        const double grown = inputs_ + run;
        const double earned = grown / (1 + std::chrono::duration<double>(took) / work);
        inputs_ = std::clamp(earned, keeps_up ? std::clamp(grown, least_, first_) : least_, most);
    }
    // What cheap inputs have earned must not let a later flood of dear ones in whole.
    void fade() { inputs_ = std::max(inputs_ * 3 / 4, std::min(inputs_, first_)); }

private:
    static constexpr double most = 1U << 20U;

    double least_;
    double first_;
    double inputs_;
};

}  // namespace tandem
