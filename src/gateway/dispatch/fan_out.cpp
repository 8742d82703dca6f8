#include "gateway/dispatch/fan_out.hpp"

#include <fmt/format.h>

#include <deque>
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
    std::size_t most_at_once = 0;
    std::deque<std::uint64_t> unfinished;  // Their tags.

    void ask(const std::vector<ShardId>& shards) {
        request::Any request;
        wire::for_each_frame<request::Any>(encoded.view(), [&](const auto& frame) { request = frame; });
        waiting += shards.size();
        for (const ShardId shard : shards)
            calls.call(shard, request, shared_from_this(), std::uint64_t{calls.shard_count()} << 32U | shard);
    }
    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        std::holds_alternative<answer::Unfinished>(answer) ? unfinished.push_back(tag)
                                                           : take(static_cast<ShardId>(tag), answer);
        count_one();
    }
    void ask_heirs(std::uint64_t tag) {
        ask(calls.layout().heirs_of(static_cast<ShardId>(tag), static_cast<std::uint32_t>(tag >> 32U)));
    }
    void on_failure(std::uint64_t tag, Failure failure) override {
        if (failure == Failure::split) {
            TANDEM_RARE("dispatch: both halves of a shard are asked again");
            ask_heirs(tag);
        } else {
            silent.push_back(static_cast<ShardId>(tag));
        }
        count_one();
    }
    void count_one() {
        --waiting;
        while (!unfinished.empty() && waiting < most_at_once) {
            const std::uint64_t tag = unfinished.front();
            unfinished.pop_front();
            ask_heirs(tag);
        }
        if (waiting == 0) done(std::move(silent));
    }
};

}  // namespace

std::vector<ShardId> every_shard(const Calls& calls) {
    std::vector<ShardId> shards(calls.shard_count());
    std::iota(shards.begin(), shards.end(), 0);
    return shards;
}

void tell_shards(Calls& calls, const std::vector<ShardId>& shards, const request::Any& request) {
    const auto ignore = [](const auto&... /*any*/) {};
    ask_shards(calls, shards, request, ignore, ignore);
}

std::vector<ShardId> owners_of(const Calls& calls, Range part) {
    std::vector<ShardId> owners = every_shard(calls);
    std::erase_if(owners, [&](ShardId shard) { return !part.overlaps(calls.layout().range_of(shard)); });
    return owners;
}

bool is_amid_split(const Calls& calls, ShardId shard) {
    const auto is_unfinished = [&](ShardId each) {
        return each < calls.map()->shards.size() && calls.map()->shards[each].birth != Birth::whole;
    };
    return calls.map() && calls.has_primary(shard) &&
           (is_unfinished(shard) || is_unfinished(calls.layout().edition_of(shard)));
}

std::string explain_unended_split(ShardId shard) {
    return fmt::format("shard {} is in a split, whose new shard has yet to take over or to be saved", shard);
}

void ask_shards(Calls& calls, const std::vector<ShardId>& shards, const request::Any& request,
                std::function<void(ShardId, const answer::Any&)> on_answer,
                std::function<void(std::vector<ShardId>)> on_done, Haste haste) {
    // A slice takes each of a shard's copies about a twentieth of the time until the next.
    constexpr std::size_t shards_for_each_box = 4;
    const std::size_t boxes = calls.map() ? std::max<std::size_t>(calls.map()->boxes.size(), 1) : 1;
    if (shards.empty()) return on_done({});
    const auto fan_out = std::make_shared<FanOut>(calls, request);
    fan_out->take = std::move(on_answer);
    fan_out->done = std::move(on_done);
    fan_out->most_at_once = haste == Haste::all_at_once ? most_shards : shards_for_each_box * boxes;
    fan_out->ask(shards);
}

}  // namespace tandem::gateway
