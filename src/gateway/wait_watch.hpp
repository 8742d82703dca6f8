// Finds the shards that leave this gateway's requests unanswered, whatever the map says of them.
//
// An old request proves little: one process may be turning its inputs away while the shard is well. Nor does a young
// one, since requests expire. So a shard that keeps a request waiting is probed, and counts as unanswered from that
// request until it answers a probe, also if every client has given up by then. A shard that keeps up is never probed.
#pragma once

#include <functional>
#include <set>

#include "control/client_waits.hpp"
#include "gateway/dispatch/calls.hpp"

namespace tandem::gateway {

class WaitWatch final : public Caller, public std::enable_shared_from_this<WaitWatch> {
public:
    static constexpr Duration interval = std::chrono::milliseconds(250);

    WaitWatch(Calls& calls, std::function<void(const ClientWaits&)> report)
        : calls_(calls), report_(std::move(report)) {}

    // Call it every `interval`.
    void tick(bool is_serving);

private:
    void on_answer(std::uint64_t shard, const answer::Any& answer) override;
    void on_failure(std::uint64_t shard, Failure failure) override;
    void look_at(ShardId shard);

    Calls& calls_;
    std::function<void(const ClientWaits&)> report_;
    ClientWaits waits_;
    std::set<ShardId> being_probed_;
    std::map<ShardId, Instant> probe_answered_;
};

}  // namespace tandem::gateway
