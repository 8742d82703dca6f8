// Times a promotion from outside. A reader's starting position passes its shard's gate, so it comes only once the
// shard has a primary that commits. Unlike an acknowledgement, it does not wait for the repair.
#pragma once

#include <future>
#include <optional>
#include <tandem/client.hpp>
#include <thread>

#include "bench/placement.hpp"

namespace tandem::bench {

class PromotionProbe {
public:
    // Will ask, through another box, each shard whose primary is on one of the `harmed`.
    PromotionProbe(const Access& access, const Placement& placement, const std::vector<bool>& harmed);

    // Call right after the fault.
    void start();
    [[nodiscard]] bool is_done() const;
    // When the last shard's answer came. Empty if it does not come within ten more seconds.
    std::optional<Instant> finish();

private:
    void ask_all(const std::stop_token& stop);

    Client client_;
    std::vector<std::string> processes_;
    std::promise<Instant> last_answer_;
    std::future<Instant> answered_ = last_answer_.get_future();
    std::jthread asker_;
};

}  // namespace tandem::bench
