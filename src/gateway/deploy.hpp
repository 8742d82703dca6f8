// Moves every shard to the module that the map names as `deploying`: first each checks that the module can take over,
// and only if all agree does each switch. Every step can be repeated, by any gateway and by several at once, so a
// deploy whose gateway dies is finished by another. Shards refuse steps from an older deploy than the last that they
// saw.
#pragma once

#include "gateway/services.hpp"

namespace tandem::gateway {

// Finishes deploys that their own gateways seem to have left. One gateway of each box has one.
class DeployFinisher {
public:
    explicit DeployFinisher(Services& services) : services_(services) {}

    // Call it after each new map, and then regularly for as long as the map shows a deploy.
    void tick();

private:
    Services& services_;
    std::string watched_;
    Instant due_;
    bool running_ = false;
};

}  // namespace tandem::gateway
