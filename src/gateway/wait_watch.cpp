#include "gateway/wait_watch.hpp"

namespace tandem::gateway {

constexpr Duration probe_after = std::chrono::seconds(1);

void WaitWatch::tick(bool is_serving) {
    if (is_serving) {
        waits_.refusing_since.reset();
        waits_.oldest_request.reset();
        for (ShardId shard = 0; shard < calls_.shard_count(); ++shard) look_at(shard);
    } else if (!waits_.refusing_since) {
        // A box that does not serve may route by an old map, so the silence that it meets says nothing of a shard.
        waits_ = {.refusing_since = waits_.oldest_request.value_or(calls_.now())};
    }
    std::tie(waits_.longest_ended.made, waits_.longest_ended.ended) = calls_.take_longest_wait();
    report_(waits_);
}

void WaitWatch::look_at(ShardId shard) {
    if (const std::optional<Instant> made = calls_.oldest_call(shard)) {
        waits_.oldest_request = std::min(*made, waits_.oldest_request.value_or(*made));
        const Instant since = std::max(*made, probe_answered_[shard]);
        if (calls_.now() - since >= probe_after) waits_.unanswered_since.try_emplace(shard, since);
    }
    if (waits_.unanswered_since.contains(shard) && being_probed_.insert(shard).second) {
        calls_.call(shard, request::WhichModules{}, shared_from_this(), shard);
    }
}

void WaitWatch::on_answer(std::uint64_t shard, const answer::Any& /*answer*/) {
    being_probed_.erase(shard);
    probe_answered_[shard] = calls_.now();
    waits_.unanswered_since.erase(shard);
    report_(waits_);
}

void WaitWatch::on_failure(std::uint64_t shard, Failure /*failure*/) {
    being_probed_.erase(shard);
}

}  // namespace tandem::gateway
