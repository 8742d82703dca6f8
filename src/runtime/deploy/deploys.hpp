// What a shard remembers of its deploys, besides the modules themselves.
#pragma once

#include "module/schema/evolution.hpp"
#include "protocol/requests.hpp"

namespace tandem::runtime {

// What the operator let one deploy lose.
struct AllowedLoss {
    std::vector<std::string> drops;
    bool any_removed_field = false;  // As in every deploy of format 2.

    [[nodiscard]] schema::Conversion conversion(schema::Edition edition) const {
        using enum schema::Conversion::Removed;
        return {.removed = any_removed_field ? dropped : refused_unless_default,
                .drops = drops,
                .refuses_retyping = edition == schema::Edition::current,
                .edition = edition};
    }
};

struct AllowedLosses {
    AllowedLoss running{.any_removed_field = true};  // It holds for old messages until the next switch.
    AllowedLoss prepared{.any_removed_field = true};
};

struct LatestDeploy {
    ModuleHash module{};
    std::uint64_t version = 0;
};

// A gateway repeats a request that takes long. To run each repeat would add another pause, or another crash in a hook.
struct LatestCheck {
    Endpoint gateway;
    std::uint64_t request = 0;
    ModuleHash module{};
    std::vector<std::string> drops;
    schema::Problem problem;
    WallTime served;
    friend bool operator==(const LatestCheck&, const LatestCheck&) = default;
};

// A deploy that has passed its check on this shard, and has neither switched nor been called off.
struct ComingDeploy {
    ModuleHash module{};
    std::vector<std::string> drops;
    Endpoint gateway;  // This and `request` are of its Check.
    std::uint64_t request = 0;
    std::optional<Duration> lease;  // What was left at `counted`. Empty once the deploy has begun.
    WallTime counted;
    WallTime second_began;
    std::uint64_t tried_bytes = 0;  // Of the large states that were converted on trial in that second.
    friend bool operator==(const ComingDeploy&, const ComingDeploy&) = default;
};

}  // namespace tandem::runtime
