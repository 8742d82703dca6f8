#include "runtime/deploy/coming.hpp"

#include <algorithm>

#include "runtime/deploy/deploy.hpp"
#include "runtime/flow/putting_off.hpp"

namespace tandem::runtime {
namespace {

constexpr Duration lease_count_interval = std::chrono::milliseconds(500);

bool changes_nothing(const ShardState& shard, ModuleHash module) {
    return shard.program == nullptr || shard.program->hash() == module;
}

// A gateway's ids rise, so a request that was held up does not reach the Check of a later try.
bool was_checked_by(const ComingDeploy& deploy, Subscriber client, ModuleHash module) {
    return deploy.lease && deploy.module == module && deploy.gateway == client.gateway && deploy.request < client.id;
}

bool may_not_fit(Turn& turn, const Process& process, const ComingDeploy& deploy) {
    if (turn.rerun != nullptr) return false;  // The event has had its effects, and cannot be put off any more.
    return !turn.workspace.programs.get(deploy.module).reads_every_state_of(process.instance.type());
}

bool can_afford_trial(ComingDeploy& deploy, std::uint64_t state_bytes, WallTime now) {
    constexpr std::uint64_t always_cheap = 4 * limits::kib;
    constexpr std::uint64_t bytes_per_second = 16 * limits::mib;
    if (state_bytes <= always_cheap) return true;
    if (now - deploy.second_began >= std::chrono::seconds(1)) {
        deploy.second_began = now;
        deploy.tried_bytes = 0;
    }
    if (deploy.tried_bytes + state_bytes > bytes_per_second) return false;
    deploy.tried_bytes += state_bytes;
    return true;
}

}  // namespace

void expect_deploy(ShardState& shard, ComingDeploy deploy) {
    deploy.counted = shard.now;
    if (!changes_nothing(shard, deploy.module)) shard.coming_deploys.push_back(std::move(deploy));
}

void begin_deploy(Turn& turn, const request::Prepare& prepare) {
    const auto is_this_one = [&](const ComingDeploy& deploy) {
        return !deploy.lease && deploy.module == prepare.module && deploy.drops == prepare.drops;
    };
    if (std::ranges::none_of(turn.shard.coming_deploys, is_this_one))
        expect_deploy(turn.shard, {prepare.module, prepare.drops});
    // A late copy of the last deploy's request must leave the check of the next one standing.
    const bool is_late = turn.shard.prepared == nullptr;
    end_coming_deploys(turn,
                       [&](const ComingDeploy& deploy) { return !is_this_one(deploy) && !(is_late && deploy.lease); });
}

void end_coming_deploys(Turn& turn, const std::function<bool(const ComingDeploy&)>& has_ended) {
    if (std::erase_if(turn.shard.coming_deploys, has_ended) != 0) release_put_off(turn);
}

bool renew_check(ShardState& shard, Subscriber client, ModuleHash module) {
    bool stands = changes_nothing(shard, module) || (shard.prepared != nullptr && shard.prepared->hash() == module);
    for (ComingDeploy& deploy : shard.coming_deploys) {
        if (!was_checked_by(deploy, client, module)) continue;
        deploy.lease = check_lease;
        stands = true;
    }
    return stands;
}

void call_off_deploy(Turn& turn, Subscriber client, ModuleHash module) {
    end_coming_deploys(turn, [&](const ComingDeploy& deploy) { return was_checked_by(deploy, client, module); });
}

WallTime next_count_of_leases(const ShardState& shard) {
    WallTime next = WallTime::max();
    for (const ComingDeploy& deploy : shard.coming_deploys) {
        if (deploy.lease) next = std::min(next, deploy.counted + lease_count_interval);
    }
    return next;
}

void count_down_leases(Turn& turn) {
    const WallTime now = turn.shard.now;
    for (ComingDeploy& deploy : turn.shard.coming_deploys) {
        if (deploy.lease) *deploy.lease -= std::min(now - std::exchange(deploy.counted, now), 2 * lease_count_interval);
    }
    end_coming_deploys(turn, [](const ComingDeploy& deploy) { return deploy.lease && *deploy.lease <= Duration{}; });
}

BeforeDeploy admit_before_deploy(Turn& turn, const Process& process) {
    BeforeDeploy verdict = BeforeDeploy::runs;
    for (ComingDeploy& deploy : turn.shard.coming_deploys) {
        if (!may_not_fit(turn, process, deploy)) continue;
        const Program& next = turn.workspace.programs.get(deploy.module);
        if (!can_afford_trial(deploy, next.weigh_state(process.name(), process.audited_size), turn.shard.now))
            return BeforeDeploy::waits;
        verdict = BeforeDeploy::runs_on_trial;
    }
    return verdict;
}

bool leaves_to_prepared_module(Turn& turn, const Process& process) {
    return turn.shard.prepared != nullptr && turn.shard.expects_deploy() && turn.rerun == nullptr &&
           turn.workspace.transcriber.puts_off(turn, process, {.has_run = false}, /*own=*/true);
}

bool fits_coming_modules(Turn& turn, const Process& process) {
    return std::ranges::all_of(turn.shard.coming_deploys, [&](const ComingDeploy& deploy) {
        if (!may_not_fit(turn, process, deploy)) return true;
        Instance converted;
        RehearsalSlice slice;
        const Program& next = turn.workspace.programs.get(deploy.module);
        return !convert_state(turn, process, next, {deploy.drops}, converted, &slice) && !slice.is_unfinished;
    });
}

}  // namespace tandem::runtime
