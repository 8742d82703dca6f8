#include "gateway/dispatch/commands.hpp"

#include "gateway/dispatch/fan_out.hpp"

namespace tandem::gateway {
namespace {

// A call's tag is its shard, and above that how many shards there were.
struct Commander final : Caller, std::enable_shared_from_this<Commander> {
    explicit Commander(Calls& calls) : calls(calls) {}

    Calls& calls;
    Instant gives_up_at = calls.now() + CallLimits().patience;
    Buffer encoded;
    wire::Fixed64 subject{};
    IsWanted is_wanted;
    std::function<void(ShardId, const answer::Any&)> take;
    std::function<void(std::vector<ShardId>)> done;
    std::size_t waiting = 0;
    std::vector<ShardId> silent;

    void call(ShardId shard, const request::Any& request) {
        ++waiting;
        calls.call(shard, request, shared_from_this(), std::uint64_t{calls.shard_count()} << 32U | shard);
    }

    void ask_for_fences(const std::vector<ShardId>& shards) {
        for (const ShardId shard : shards) call(shard, request::Fenced{});
    }

    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        const auto shard = static_cast<ShardId>(tag);
        const auto* const fence = std::get_if<Fence>(&answer);
        if (fence == nullptr) {
            take(shard, answer);
        } else if (calls.now() >= gives_up_at || !is_wanted()) {
            silent.push_back(shard);
        } else {
            call(shard, request::Fenced{*fence, subject, encoded.view()});
        }
        count_one();
    }

    void on_failure(std::uint64_t tag, Failure failure) override {
        const auto shard = static_cast<ShardId>(tag);
        if (failure == Failure::split) {
            ask_for_fences(calls.layout().heirs_of(shard, static_cast<std::uint32_t>(tag >> 32U)));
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

void command_shards(Calls& calls, Command command, std::function<void(ShardId, const answer::Any&)> on_answer,
                    std::function<void(std::vector<ShardId>)> on_done) {
    const auto commander = std::make_shared<Commander>(calls);
    std::visit([&](const auto& frame) { wire::put_frame<request::Any>(commander->encoded, frame); }, command.request);
    commander->subject = command.subject;
    commander->is_wanted = std::move(command.is_wanted);
    commander->take = std::move(on_answer);
    commander->done = std::move(on_done);
    commander->ask_for_fences(every_shard(calls));
}

}  // namespace tandem::gateway
