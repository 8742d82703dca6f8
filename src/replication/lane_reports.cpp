// What a lane tells its shell and the control plane of itself.
#include <fmt/format.h>
#include "base/box_ids.hpp"

#include "replication/lane.hpp"
#include "replication/membership.hpp"

namespace tandem {
namespace {

constexpr Duration report_interval{50'000};
constexpr std::uint32_t capacity_for_clients = 70;

work::Role role_of(const Membership& membership) {
    const Replica& replica = membership.replica;
    if (replica.state() == Replica::State::empty) return work::Role::empty;
    if (replica.state() == Replica::State::logging) return work::Role::spare;
    if (replica.readiness() < peer::Readiness::behind) return work::Role::loading;
    return membership.primary ? work::Role::primary : work::Role::backup;
}

bool is_rationing(const Replica& replica) {
    constexpr std::uint64_t latest_entries = 8;
    const LogIndex put_off_in = replica.transcripts().went_by_clock();
    return put_off_in != LogIndex{} && put_off_in + latest_entries > replica.executed() &&
           replica.executed() < replica.log().last();
}

}  // namespace

std::optional<LaneReport> Lane::take_report() {
    if (!std::exchange(lane_.new_petition, false) && lane_.now < report_at_) return std::nullopt;
    report_at_ = lane_.now + report_interval;
    LaneReport report;
    for (const Membership* membership : memberships_) membership->add_to(report);
    report.stands_aside = lane_.own_links.stands_aside();
    if (report.stands_aside) {
        // Its other stalls would count against the sound ends of its links.
        note_stall(report.stalls, lane_.self.box, lane_.own_links.sick_for());
    } else {
        lane_.peers.add_to(report, lane_.now);
        std::erase_if(report.stalls, [&](const Stall& stall) { return stall.box == lane_.self.box; });
    }
    return report;
}

// A box that is late by its own work keeps its clients, who may be that work and would only take it along. One that is
// not late serves them as well as any, and they would only crowd the others.
Outlook Lane::outlook() const {
    const Room& room = lane_.rooms.own();
    Outlook outlook{.is_robbed = room.loses_cores() && room.is_late(),
                    .has_room = !room.is_short() && room.share.capacity_percent >= capacity_for_clients};
    if (!lane_.map) return outlook;
    const std::vector<Box>& boxes = lane_.map->boxes;
    for (const BoxId box : box_ids(boxes.size())) {
        const bool is_silent =
            box != lane_.self.box && lane_.peers.has_lost_touch_with(box, boxes[box].zone, lane_.now);
        if (boxes[box].state == BoxState::down || (boxes[box].serves() && is_silent)) outlook.missed.push_back(box);
    }
    return outlook;
}

LaneFigures Lane::take_figures() {
    LaneFigures figures = lane_.figures;
    figures.erased_through = eraser_.erased_through();
    lane_.figures.longest_commit = {};
    if (lane_.store.is_full()) figures.alerts.emplace_back(LaneFigures::full_disk_alert);
    if (!old_disks_.alert().empty()) figures.alerts.push_back(old_disks_.alert());
    for (const Membership* membership : memberships_) {
        if (!membership->replica.executes()) continue;
        LaneFigures::Node& node = figures.nodes[membership->replica.node()];
        ++(membership->primary ? node.primaries : node.backups);
        if (membership->primary && membership->census) figures.censuses.push_back(*membership->census);
        if (membership->primary && membership->refuses_new_keys) {
            figures.alerts.push_back(fmt::format(
                "shard {} is full of idempotency keys, and takes no new one until some expire: number its inputs",
                membership->replica.shard()));
        }
    }
    return figures;
}

work::OfLane Lane::look_at_work() {
    work::OfLane seen{.counts = lane_.counts, .letters = letters_taken(), .waits = {lane_.now}};
    auto were_loading = std::exchange(loading_since_, {});
    for (const Membership* membership : memberships_) {
        const ShardId shard = membership->replica.shard();
        const work::Role role = role_of(*membership);
        ++seen.copies[role];
        if (membership->primary) membership->primary->add_to(seen.waits);
        if (const Duration lag = membership->replica.lag(); role == work::Role::backup && lag != Duration{})
            seen.waits.note(work::Queue::backup, lane_.now - lag, shard);
        if (role != work::Role::loading) continue;
        loading_since_[shard] = were_loading.try_emplace(shard, lane_.now).first->second;
        seen.waits.note(work::Queue::load, loading_since_[shard], shard);
    }
    return seen;
}

std::vector<LedShard> Lane::look_at_led_shards() {
    std::vector<LedShard> led;
    for (const Membership* membership : memberships_) {
        if (!membership->primary) continue;
        const Replica& replica = membership->replica;
        led.push_back({.shard = replica.shard(),
                       .events = membership->primary->take_event_count(),
                       .done = std::min(replica.log().committed(), replica.executed()),
                       .pushes_back = membership->primary->pushes_back(),
                       .rations = is_rationing(replica),
                       .ended_names_bytes = membership->ended_names_bytes});
    }
    return led;
}

WallTime Lane::latest_time() const {
    WallTime latest;
    for (const Membership* membership : memberships_) latest = std::max(latest, membership->replica.time());
    return latest;
}

std::optional<Term> Lane::term_led(ShardId shard) const {
    const Membership* membership = shard < by_shard_.size() ? by_shard_[shard].get() : nullptr;
    return membership != nullptr && membership->primary ? std::optional(membership->primary->term()) : std::nullopt;
}

std::vector<Duration> Lane::node_lags() const {
    std::vector<Duration> lags(lane_.figures.nodes.size());
    for (const Membership* membership : memberships_) {
        Duration& lag = lags[membership->replica.node()];
        lag = std::max(lag, membership->node_lag());
    }
    return lags;
}

}  // namespace tandem
