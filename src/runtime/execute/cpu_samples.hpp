// Which processes a node's processor time has lately gone to. The timer that guards against endless loops notes whose
// handler it interrupts, so an event costs nothing more. Only listings read this, and it never affects execution.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/hash.hpp"
#include "base/ids.hpp"

namespace tandem {

class CpuSamples {
public:
    static constexpr Duration interval = std::chrono::milliseconds(10);  // Of processor time.
    static constexpr Duration window = std::chrono::seconds(5);

    // The processor time of each second, averaged over the window.
    class Shares {
    public:
        [[nodiscard]] Duration of(std::string_view process) const {
            const auto found = counts_.empty() ? counts_.end() : counts_.find(hash64(process));
            return found == counts_.end() ? Duration() : found->second * share_of_one;
        }

    private:
        friend class CpuSamples;
        boost::unordered_flat_map<std::uint64_t, std::uint32_t> counts_;
    };

    // For a signal handler, on the node's own thread.
    void add(std::string_view process, Instant now) { ring_[taken_++ % ring_.size()] = {hash64(process), now}; }

    [[nodiscard]] Shares shares(Instant now) const {
        std::atomic_signal_fence(std::memory_order_acquire);
        Shares shares;
        for (const Sample& sample : ring_) {
            if (sample.at > now - window) ++shares.counts_[sample.process];
        }
        return shares;
    }

    // Cheaper, for one process.
    [[nodiscard]] Duration share_of(std::string_view process, Instant now) const {
        std::atomic_signal_fence(std::memory_order_acquire);
        const auto is_its = [hash = hash64(process), now](const Sample& sample) {
            return sample.process == hash && sample.at > now - window;
        };
        return std::ranges::count_if(ring_, is_its) * share_of_one;
    }

private:
    static constexpr Duration share_of_one = interval / (window / std::chrono::seconds(1));

    struct Sample {
        std::uint64_t process = 0;
        Instant at = Instant::min();
    };

    std::array<Sample, window / interval> ring_;
    std::size_t taken_ = 0;
};

}  // namespace tandem
