// Where a primary keeps things waiting, for the status and for the members that could shorten the wait.
#include "base/protocol_11.hpp"
#include "base/rare.hpp"
#include "replication/log/primary.hpp"

namespace tandem {
namespace {

// Of the members whose `held` falls short of that entry, the one that is nearest to it.
std::optional<BoxId> next_to_hold(LogIndex entry, BoxId self, LogIndex durable, const Replicator& replicator) {
    std::optional<std::pair<LogIndex, BoxId>> nearest;
    const auto consider = [&](LogIndex held, BoxId box) {
        if (held < entry && (!nearest || held > nearest->first)) nearest = {held, box};
    };
    consider(durable, self);
    for (const Replicator::Follower& follower : replicator.followers()) consider(follower.held, follower.box);
    return nearest ? std::optional(nearest->second) : std::nullopt;
}

}  // namespace

void Primary::mark_ages() {
    entry_ages_.reach(replica_.log().last() - LogIndex{}, lane_.now);
    if (Service* serving = service()) serving->send_ages.reach(serving->channels.last_number(), lane_.now);
}

// A joiner counts for commits at once, but for acknowledgements only with its copy. The map does not show this wait,
// since the slow member is complete.
void Primary::tell_if_copies_are_awaited() {
    const auto& [committed, seen_at] = unsaved_commit_;
    if (replicator_->saved() >= committed) unsaved_commit_ = {replica_.log().committed(), lane_.now};
    if (lane_.now - seen_at < lane_.tuning.commit_patience || lane_.map->protocol < since::awaited_copies) return;
    TANDEM_RARE("acknowledgements wait for a slow member beside a joiner");
    lane_.copies_awaited_at[replica_.shard()] = lane_.now;
    for (const Replicator::Follower& follower : replicator_->followers())
        lane_.send(follower.box, peer::CopiesAwaited{replica_.shard()});
}

void Primary::add_to(work::Waits& waits) {
    using work::Queue;
    const ShardId shard = replica_.shard();
    const Log& log = replica_.log();
    const auto logged_after = [&](LogIndex index) { return entry_ages_.arrival_after(index - LogIndex{}); };
    waits.note(Queue::inbox, deferred_ages_.oldest_of(deferred_.size()), shard);
    if (const Duration lag = std::max(replica_.lag(), lead_lag()); lag != Duration{})
        waits.note(Queue::node, lane_.now - lag, shard);
    waits.note(Queue::commit, logged_after(log.committed()), shard,
               next_to_hold(log.committed() + 1, lane_.self.box, log.durable(), *replicator_));
    const LogIndex saved = std::min(replicator_->saved(), log.committed());
    if (saved < log.committed()) waits.note(Queue::acknowledgement, logged_after(saved), shard);
    LogIndex done = saved;
    if (Service* serving = service()) {
        if (const std::optional<LogIndex> held = serving->gate.oldest_unreleased()) {
            if (*held <= log.committed()) waits.note(Queue::transcript, logged_after(*held - 1), shard);
            done = std::min(done, *held - 1);
        }
        waits.note(Queue::admission, serving->admission.oldest_held(), shard);
        const Channels& channels = serving->channels;
        const auto sent_at = serving->send_ages.oldest_of(channels.last_number() - channels.confirmed_through());
        const std::optional<ShardId> receiver = channels.slowest_receiver();
        const bool is_routed =
            receiver && *receiver < lane_.routes.size() && lane_.routes[*receiver] != Routes::nowhere;
        waits.note(Queue::letters, sent_at, receiver,
                   is_routed ? std::optional(lane_.routes[*receiver].box) : std::nullopt);
    }
    entry_ages_.forget_through(done - LogIndex{});
}

}  // namespace tandem
