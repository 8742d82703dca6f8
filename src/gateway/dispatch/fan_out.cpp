#include "gateway/dispatch/fan_out.hpp"

#include <numeric>

#include "base/rare.hpp"

namespace tandem::gateway {
namespace {

// A call's tag is its shard, and above that how many shards there were.
struct FanOut final : Caller, std::enable_shared_from_this<FanOut> {
    FanOut(Calls& calls, const request::Any& request) : calls(calls) {
        std::visit([&](const auto& frame) { wire::put_frame<request::Any>(encoded, frame); }, request);
    }

    Calls& calls;
    Buffer encoded;
    std::function<void(ShardId, const answer::Any&)> take;
    std::function<void(std::vector<ShardId>)> done;
    std::size_t waiting = 0;
    std::vector<ShardId> silent;

    void ask(const std::vector<ShardId>& shards) {
        request::Any request;
        wire::for_each_frame<request::Any>(encoded.view(), [&](const auto& frame) { request = frame; });
        waiting += shards.size();
        for (const ShardId shard : shards)
            calls.call(shard, request, shared_from_this(), std::uint64_t{calls.shard_count()} << 32U | shard);
    }
    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        take(static_cast<ShardId>(tag), answer);
        count_one();
    }
    void on_failure(std::uint64_t tag, Failure failure) override {
        const auto shard = static_cast<ShardId>(tag);
        if (failure == Failure::split) {
            TANDEM_RARE("dispatch: both halves of a shard are asked again");
            ask(calls.layout().heirs_of(shard, static_cast<std::uint32_t>(tag >> 32U)));
        } else {
            silent.push_back(shard);
        }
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
    const auto fan_out = std::make_shared<FanOut>(calls, request);
    fan_out->take = std::move(on_answer);
    fan_out->done = std::move(on_done);
    fan_out->ask(shards);
}

}  // namespace tandem::gateway
