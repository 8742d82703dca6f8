// What a shard remembers of its deploys, besides the modules themselves.
#pragma once

#include "base/layout.hpp"
#include "module/schema/evolution.hpp"
#include "protocol/requests.hpp"

namespace tandem::runtime {

// What the operator let one deploy lose.
struct AllowedLoss {
    std::vector<std::string> drops;
    bool any_removed_field = false;  // Until the first deploy, and after one that 0.4.0 made.

    [[nodiscard]] schema::Conversion conversion() const {
        using enum schema::Conversion::Removed;
        return {
            .removed = any_removed_field ? dropped : refused_unless_default, .drops = drops, .refuses_retyping = true};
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

// How far a walk over a shard's processes has come (walk.hpp).
struct Walk {
    ShardId shard = 0;  // This and `edition` are of the range for which the places count.
    Edition edition = 0;
    std::uint64_t left = 0;  // The places below this.
    friend bool operator==(const Walk&, const Walk&) = default;
};

// A check that is under way, or the latest one that passed.
struct Survey {
    ModuleHash module{};
    std::vector<std::string> drops;
    std::optional<std::uint64_t> binding;  // The request of its ComingDeploy, unless it is only for the answer.
    WallTime began;
    Walk walk;
    Endpoint gateway;  // These three are of its latest request.
    std::uint64_t request = 0;
    WallTime served;
    friend bool operator==(const Survey&, const Survey&) = default;
};

// The waiting handlers that a module has replayed on trial (rehearsal.hpp).
struct Rehearsed {
    ModuleHash module{};
    std::vector<wire::Fixed64> passed;  // Their hashes, in order.
    // Where a survey last stopped within a process: a hash of both, and RehearsalSlice::left.
    wire::Fixed64 visit{};
    std::uint64_t left = 0;
    friend bool operator==(const Rehearsed&, const Rehearsed&) = default;
};

// A deploy that has not failed its check on this shard, and has neither switched nor been called off.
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
