// What sound boxes have lately had to bear. Only two are taken to be faulty, so it is the worst trouble that is left
// when the two likeliest culprits are set aside.
#pragma once

#include <deque>

#include "cluster/liveness/troubles.hpp"
#include "cluster/tuning.hpp"

namespace tandem {

class CommonTrouble {
public:
    explicit CommonTrouble(Duration memory) : memory_(memory) {}

    void observe(std::vector<Trouble> troubles, Instant now) {
        const Duration length = longest_unexplained(std::move(troubles), faulty_at_once);
        while (!samples_.empty() && samples_.back().length <= length) samples_.pop_back();
        samples_.push_back({now, length});
        while (now - samples_.front().taken > memory_) samples_.pop_front();
    }

    [[nodiscard]] Duration length() const { return samples_.empty() ? Duration{} : samples_.front().length; }
    [[nodiscard]] bool is_outlier(Duration trouble) const { return trouble >= 3 * length(); }

private:
    struct Sample {
        Instant taken;
        Duration length{};
    };

    Duration memory_;
    std::deque<Sample> samples_;  // Ever newer and ever shorter.
};

}  // namespace tandem
