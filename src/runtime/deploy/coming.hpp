// A deploy cannot be refused once it has begun, so a shard keeps its check true from its beginning until the switch.
// After each event, a state that might not fit the new module is converted on trial. If that fails, the event is undone
// and its process waits, until the switch or until the deploy is called off. Other processes carry on.
#pragma once

#include <functional>

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

void expect_deploy(ShardState& shard, ComingDeploy deploy);
// The deploy needs no lease any more, and the others that have been checked have lost to it.
void begin_deploy(Turn& turn, const request::Prepare& prepare);
// Lets the waiting processes go on, if that leaves no deploy.
void end_coming_deploys(Turn& turn, const std::function<bool(const ComingDeploy&)>& has_ended);

// These two serve a request::KeepCheck. The first is false if the lease has run out.
[[nodiscard]] bool renew_check(ShardState& shard, Subscriber client, ModuleHash module);
void call_off_deploy(Turn& turn, Subscriber client, ModuleHash module);

// A lease is used up by Ticks, so that it cannot run out while the shard is not serving.
[[nodiscard]] WallTime next_count_of_leases(const ShardState& shard);
void count_down_leases(Turn& turn);

// How the next event of a running process is to be handled.
enum class BeforeDeploy : std::uint8_t {
    runs,           // Every state of its type fits.
    runs_on_trial,  // It must be undone unless `fits_coming_modules` afterwards.
    waits,          // Converting so large a state after each event would hold up the shard.
};
[[nodiscard]] BeforeDeploy admit_before_deploy(Turn& turn, const Process& process);
// For a message that the running module would misread. It may be from a shard that has switched already.
[[nodiscard]] bool leaves_to_prepared_module(Turn& turn, const Process& process);
// Takes a step for each conversion.
[[nodiscard]] bool fits_coming_modules(Turn& turn, const Process& process);

}  // namespace tandem::runtime
