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

    // The rest is for a wary one.
    struct Open {
        std::uint64_t tag = 0;
        std::size_t answers_before = 0;
    };
    std::function<bool()> goes_on;
    std::size_t answers = 0;
    std::vector<Open> open;  // Oldest first.

    [[nodiscard]] std::uint64_t tag_of(ShardId shard) const {
        return std::uint64_t{calls.shard_count()} << 32U | shard;
    }
    void ask(const std::vector<ShardId>& shards) {
        request::Any request;
        wire::for_each_frame<request::Any>(encoded.view(), [&](const auto& frame) { request = frame; });
        waiting += shards.size();
        for (const ShardId shard : shards) {
            if (goes_on) open.push_back({tag_of(shard), answers});
            calls.call(shard, request, shared_from_this(), tag_of(shard));
        }
    }
    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        std::holds_alternative<answer::Unfinished>(answer) ? unfinished.push_back(tag)
                                                           : take(static_cast<ShardId>(tag), answer);
        count_one(tag);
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
        count_one(tag);
    }
    void count_one(std::uint64_t tag) {
        --waiting;
        ++answers;
        std::erase_if(open, [&](const Open& call) { return call.tag == tag; });
        go_on();
    }
    void go_on() {
        if (!goes_on) {
            ask_unfinished(most_at_once);
        } else if (silent.empty() && !has_late_answer()) {
            goes_on() ? ask_unfinished(std::min(answers + 1, most_at_once)) : give_up();
        }
        if (waiting == 0) done(std::move(silent));
    }
    [[nodiscard]] bool has_late_answer() const {
        constexpr std::size_t slices_of_lead = 4;
        const std::size_t working = std::min(waiting + unfinished.size(), most_at_once);
        return !open.empty() && answers - open.front().answers_before > slices_of_lead * working;
    }
    void give_up() {
        for (const std::uint64_t tag : unfinished) silent.push_back(static_cast<ShardId>(tag));
    }
    void ask_unfinished(std::size_t at_once) {
        while (!unfinished.empty() && waiting < at_once) {
            const std::uint64_t tag = unfinished.front();
            unfinished.pop_front();
            ask_heirs(tag);
        }
    }
};

// A slice takes each of a shard's copies about a twentieth of the time until the next.
std::size_t few_for_each_box(const Calls& calls) {
    constexpr std::size_t shards_for_each_box = 4;
    return shards_for_each_box * (calls.map() ? std::max<std::size_t>(calls.map()->boxes.size(), 1) : 1);
}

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
    if (shards.empty()) return on_done({});
    const auto fan_out = std::make_shared<FanOut>(calls, request);
    fan_out->take = std::move(on_answer);
    fan_out->done = std::move(on_done);
    fan_out->most_at_once = haste == Haste::all_at_once ? most_shards : few_for_each_box(calls);
    fan_out->ask(shards);
}

void ask_shards_warily(Calls& calls, const request::Any& request,
                       std::function<void(ShardId, const answer::Any&)> on_answer,
                       std::function<void(std::vector<ShardId>)> on_done, std::function<bool()> goes_on) {
    const auto fan_out = std::make_shared<FanOut>(calls, request);
    fan_out->take = std::move(on_answer);
    fan_out->done = std::move(on_done);
    fan_out->goes_on = std::move(goes_on);
    fan_out->most_at_once = few_for_each_box(calls);
    for (const ShardId shard : every_shard(calls)) fan_out->unfinished.push_back(fan_out->tag_of(shard));
    fan_out->go_on();
}

}  // namespace tandem::gateway
