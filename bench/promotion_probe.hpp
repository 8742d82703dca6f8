// Times a promotion from outside. A reader's starting position passes its shard's gate, so it comes only once the
// shard has a primary that commits. Unlike an acknowledgement, it does not wait for the repair.
#pragma once

#include <future>
#include <optional>
#include <tandem/client.hpp>

#include "bench/placement.hpp"

namespace tandem::bench {

class PromotionProbe {
public:
    // Will ask, through another box, each shard whose primary is on one of the `harmed`.
    PromotionProbe(const Access& access, const Placement& placement, const std::vector<bool>& harmed);

    // Call right after the fault.
    void start();
    // Waits for the last shard's answer and says when it came. Empty if one gave none in ten seconds.
    std::optional<Instant> finish() { return answered_.get(); }

private:
    std::optional<Instant> ask_all();

    Client client_;
    std::vector<std::string> processes_;
    std::future<std::optional<Instant>> answered_;
};

}  // namespace tandem::bench
