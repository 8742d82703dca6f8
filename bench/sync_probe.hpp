// Times small synced writes beside the cluster's own, so that a slow disk is not taken for a slow cluster.
#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

#include "base/ids.hpp"

namespace tandem::bench {

class SyncProbe {
public:
    explicit SyncProbe(const std::filesystem::path& folder);

    [[nodiscard]] Duration slowest() const { return slowest_; }

private:
    std::atomic<Duration> slowest_{};
    std::jthread thread_;
};

}  // namespace tandem::bench
