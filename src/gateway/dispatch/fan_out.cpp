#include "gateway/dispatch/fan_out.hpp"

#include <numeric>

namespace tandem::gateway {
namespace {

struct FanOut final : Caller {
    std::function<void(ShardId, const answer::Any&)> take;
    std::function<void(std::vector<ShardId>)> done;
    std::size_t waiting = 0;
    std::vector<ShardId> silent;

    void on_answer(std::uint64_t shard, const answer::Any& answer) override {
        take(static_cast<ShardId>(shard), answer);
        count_one();
    }
    void on_failure(std::uint64_t shard, Failure /*failure*/) override {
        silent.push_back(static_cast<ShardId>(shard));
        count_one();
    }
    void count_one() {
        if (--waiting == 0) done(std::move(silent));
    }
};

}  // namespace

std::vector<ShardId> every_shard(const Calls& calls) {
    std::vector<ShardId> shards(calls.shard_count());
    std::iota(shards.begin(), shards.end(), 0);
    return shards;
}

void ask_shards(Calls& calls, const std::vector<ShardId>& shards, const request::Any& request,
                std::function<void(ShardId, const answer::Any&)> on_answer,
                std::function<void(std::vector<ShardId>)> on_done) {
    if (shards.empty()) return on_done({});
    const auto fan_out = std::make_shared<FanOut>();
    fan_out->take = std::move(on_answer);
    fan_out->done = std::move(on_done);
    fan_out->waiting = shards.size();
    for (const ShardId shard : shards) calls.call(shard, request, fan_out, shard);
}

}  // namespace tandem::gateway
