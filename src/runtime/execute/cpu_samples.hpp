// Which processes a node's processor time has lately gone to. The timer that guards against endless loops notes whose
// handler it interrupts, so an event costs nothing more. Only listings read this, and it never affects execution.
//
// Each sample stands for 10 ms. Among thousands of quick processes some always get one or two by chance, and would seem
// busier than all the rest. So a few samples count only if one of them caught a handler that really was slow.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/hash.hpp"
#include "base/ids.hpp"

namespace tandem {

class CpuSamples {
    struct Count {
        std::uint32_t samples = 0;
        bool has_slow_step = false;

        void add(bool is_slow) {
            ++samples;
            has_slow_step |= is_slow;
        }
        [[nodiscard]] Duration share() const {
            return has_slow_step || samples >= too_many_for_chance ? samples * share_of_one : Duration();
        }
    };

public:
    static constexpr Duration interval = std::chrono::milliseconds(10);  // Of processor time.
    static constexpr Duration window = std::chrono::seconds(5);

    // The processor time of each second, averaged over the window.
    class Shares {
    public:
        [[nodiscard]] Duration of(std::string_view process) const {
            const auto found = counts_.empty() ? counts_.end() : counts_.find(hash64(process));
            return found == counts_.end() ? Duration() : found->second.share();
        }

    private:
        friend class CpuSamples;
        boost::unordered_flat_map<std::uint64_t, Count> counts_;
    };

    // For a signal handler, on the node's own thread.
    void add(std::string_view process, Instant now) { ring_[taken_++ % ring_.size()] = {hash64(process), now}; }
    // The step of the latest sample has ended, after so much more processor time.
    void end_step(std::chrono::nanoseconds rest) { ring_[(taken_ - 1) % ring_.size()].is_slow = rest >= slow_rest; }

    [[nodiscard]] Shares shares(Instant now) const {
        std::atomic_signal_fence(std::memory_order_acquire);
        Shares shares;
        for (const Sample& sample : ring_) {
            if (sample.at > now - window) shares.counts_[sample.process].add(sample.is_slow);
        }
        return shares;
    }

    // Cheaper, for one process.
    [[nodiscard]] Duration share_of(std::string_view process, Instant now) const {
        std::atomic_signal_fence(std::memory_order_acquire);
        const std::uint64_t hash = hash64(process);
        Count count;
        for (const Sample& sample : ring_) {
            if (sample.process == hash && sample.at > now - window) count.add(sample.is_slow);
        }
        return count.share();
    }

private:
    static constexpr Duration share_of_one = interval / (window / std::chrono::seconds(1));
    static constexpr std::uint32_t too_many_for_chance = 4;
    static constexpr Duration slow_rest{200};

    struct Sample {
        std::uint64_t process = 0;
        Instant at = Instant::min();
        bool is_slow = false;
    };

    std::array<Sample, window / interval> ring_;
    std::size_t taken_ = 0;
};

}  // namespace tandem
