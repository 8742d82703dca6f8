// What a gateway refuses before it asks any shard about a deploy: the harm that no trial of held values can show,
// because the running module has yet to make the value, or because a conversion succeeds that its author did not mean.
// No replay depends on these rules, so they hold under every protocol.
#pragma once

#include "module/schema/evolution.hpp"

namespace tandem::schema {

struct DeployPlan {
    const Schema& running;
    const Schema& next;
    Drops drops;
    std::span<const ByteView> ran;        // The description of every module that the cluster has run.
    std::span<const std::string> served;  // The services that have an address.
};

[[nodiscard]] Problem check_precautions(const DeployPlan& plan);

}  // namespace tandem::schema
