// Finds the shards that leave this gateway's requests unanswered, whatever the map says of them.
//
// An old request proves little: one process may be turning its inputs away while the shard is well. Nor does a young
// one, since requests expire. So a shard that keeps a request waiting is probed, and counts as unanswered from that
// request until it answers a probe, also if every client has given up by then.
//
// A shard that nobody asks could be stuck unseen. So one gateway probes each shard from time to time. A probe is
// committed and executed like any request, so it tries the primary, its node, its links and three disks.
#pragma once

#include <functional>
#include <map>

#include "control/client_waits.hpp"
#include "gateway/dispatch/calls.hpp"

namespace tandem::gateway {

class WaitWatch final : public Caller, public std::enable_shared_from_this<WaitWatch> {
public:
    static constexpr Duration interval = std::chrono::milliseconds(250);

    WaitWatch(Calls& calls, Endpoint self, std::function<void(const ClientWaits&)> report)
        : calls_(calls), self_(self), report_(std::move(report)) {
        calls_.set_prober(this);
    }

    // Call it every `interval`.
    void tick(bool is_serving);
    // Call it after each tick, while the box serves. It probes more often while somebody watches the status.
    void probe_idle(WallTime now, bool is_watched);

private:
    void on_answer(std::uint64_t shard, const answer::Any& answer) override;
    void on_failure(std::uint64_t shard, Failure failure) override;
    void look_at(ShardId shard);
    void probe(ShardId shard);

    Calls& calls_;
    Endpoint self_;
    std::function<void(const ClientWaits&)> report_;
    ClientWaits waits_;
    Instant ticked_at_;
    WallTime probed_idle_at_;
    std::map<ShardId, Instant> being_probed_;  // Since when.
    std::map<ShardId, Instant> probe_answered_;
};

}  // namespace tandem::gateway
