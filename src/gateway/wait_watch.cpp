#include "gateway/wait_watch.hpp"

namespace tandem::gateway {

constexpr Duration probe_after = std::chrono::seconds(1);
constexpr Duration watched_probe_gap = std::chrono::seconds(1);
constexpr Duration unwatched_probe_gap = std::chrono::seconds(5);

void WaitWatch::tick(bool is_serving) {
    // A shard is not to blame for the time in which this box was frozen, or did not serve.
    if (calls_.now() - std::exchange(ticked_at_, calls_.now()) >= probe_after || !is_serving) {
        for (auto& [shard, since] : being_probed_) since = calls_.now();
    }
    if (is_serving) {
        waits_.refusing_since.reset();
        waits_.oldest_request.reset();
        for (ShardId shard = 0; shard < calls_.shard_count(); ++shard) look_at(shard);
    } else if (!waits_.refusing_since) {
        // A box that does not serve may route by an old map, so the silence that it meets says nothing of a shard.
        waits_ = {.refusing_since = waits_.oldest_request.value_or(calls_.now())};
    }
    std::tie(waits_.longest_ended.made, waits_.longest_ended.ended) = calls_.take_longest_wait();
    waits_.has_turned_away = calls_.take_turned_away();
    report_(waits_);
}

void WaitWatch::probe_idle(WallTime now, bool is_watched) {
    // On multiples of the cluster's clock, so that the lanes of an idle cluster all wake at once and then rest.
    const Duration gap = is_watched ? watched_probe_gap : unwatched_probe_gap;
    const MapPtr& map = calls_.map();
    if (!map || now.time_since_epoch() / gap == probed_idle_at_.time_since_epoch() / gap) return;
    probed_idle_at_ = now;
    for (ShardId shard = self_.lane; shard < calls_.shard_count(); shard += map->lanes) {
        const auto& members = map->shards[shard].members();
        const auto prober =
            std::ranges::find_if(members, [&](const Member& member) { return map->boxes[member.box].serves(); });
        if (prober == members.end() || prober->box != self_.box) continue;
        // A probe that was lost in a fault would otherwise wait seconds for its retry, and make a sound shard look
        // stuck.
        if (being_probed_.contains(shard) && !calls_.oldest_call(shard)) calls_.resend_all(shard);
        probe(shard);
    }
}

void WaitWatch::probe(ShardId shard) {
    if (being_probed_.try_emplace(shard, calls_.now()).second)
        calls_.call(shard, request::WhichModules{}, shared_from_this(), shard);
}

void WaitWatch::look_at(ShardId shard) {
    if (const std::optional<Instant> made = calls_.oldest_call(shard)) {
        waits_.oldest_request = std::min(*made, waits_.oldest_request.value_or(*made));
        const Instant since = std::max(*made, probe_answered_[shard]);
        if (calls_.now() - since >= probe_after) waits_.unanswered_since.try_emplace(shard, since);
    }
    if (const auto sent = being_probed_.find(shard);
        sent != being_probed_.end() && calls_.now() - sent->second >= probe_after) {
        waits_.unanswered_since.try_emplace(shard, sent->second);
    }
    if (waits_.unanswered_since.contains(shard)) probe(shard);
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
