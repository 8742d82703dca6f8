#include "replication/context.hpp"

#include "base/box_ids.hpp"

namespace tandem {
namespace {

void send_to_all(LaneContext& from, const auto& frame) {
    const Map& map = *from.map;
    for (const BoxId box : box_ids(map.boxes.size())) {
        if (box != from.self.box && !map.boxes[box].serves() && map.boxes[box].state != BoxState::drained) continue;
        for (LaneId lane = 0; lane < map.lanes; ++lane) from.send(Endpoint{box, lane}, frame);
    }
}

// A box that loses its cores acknowledges late, however empty its links are. Their pace takes that for a queue, so a
// shard gets only its unpaced bytes in each round trip, and the commits that need that box would fall behind.
Duration kernel_delay(const Room* room) {
    using std::chrono::milliseconds;
    if (room == nullptr || !room->loses_cores()) return {};
    return std::min<Duration>(milliseconds(60) + std::max(room->link_delay, room->lane_delay), milliseconds(300));
}

}  // namespace

void LaneContext::announce(const peer::Leads& leads) {
    send_to_all(*this, leads);
}

void LaneContext::announce(const peer::BeatReport& report) {
    send_to_all(*this, report);
}

void LaneContext::announce(const peer::LongBeatReport& report) {
    send_to_all(*this, report);
}

void LaneContext::wrap_shared_packets() {
    shared_packets.wrap([this](BoxId box) -> Buffer& { return outbox({box, self.lane}, Traffic::log); });
}

void LaneContext::sweep_full_disks() {
    tells_of_full_disk = store.is_full();
    if (tells_of_full_disk) full_disks[self.box] = now;
    std::erase_if(full_disks, [&](const auto& each) { return now - each.second > 5 * tuning.idle_heartbeat; });
}

std::size_t LaneContext::unpaced_bytes_to(BoxId box) const {
    const Duration delay = std::max(kernel_delay(&rooms.own()), kernel_delay(rooms.of(box)));
    return LinkPace::unpaced_bytes * static_cast<std::size_t>(1 + delay / tuning.heartbeat);
}

const LinkPace& LaneContext::look_at_link_to(BoxId box) {
    LinkPace& pace = link_paces[box];
    if (pace.wants_a_look(now))
        pace.look(ports.undelivered_bytes({box, self.lane}), tuning.heartbeat + 2 * peers.distance_to(box), now);
    return pace;
}

bool LaneContext::lacks_disk_room_for(ShardId shard) const {
    if (full_disks.empty()) return false;
    const Members& members = plan_of(shard).members();
    const auto is_full = [&](const Member& member) { return full_disks.contains(member.box); };
    const auto has_room = [&](const Member& member) {
        return !is_full(member) && (member.box == self.box || !peers.misses(member.box, now));
    };
    return std::ranges::any_of(members, is_full) &&
           std::cmp_less(std::ranges::count_if(members, has_room), copies_per_shard);
}

// The map is no guide to that: it shows a death only after half a second, or once etcd has elected a leader.
bool LaneContext::takes_for_gone(BoxId box) const {
    return peers.misses(box, now, std::max(peers.patience_with(box), tuning.lag_of_many));
}

std::size_t LaneContext::complete_copies_in_touch(ShardId shard) const {
    const auto counts = [&](const Member& member) { return member.complete && !takes_for_gone(member.box); };
    return static_cast<std::size_t>(std::ranges::count_if(plan_of(shard).members(), counts));
}

bool LaneContext::awaits_copies_of(ShardId shard) const {
    const ShardPlan& plan = plan_of(shard);
    if (plan.complete_count() < copies_per_shard || map->is_being_born(shard)) return true;
    const bool has_joiner = plan.complete_count() < plan.members().size();
    if (has_joiner && plan.find(self.box) != nullptr && complete_copies_in_touch(shard) < copies_per_shard) return true;
    const auto told = copies_awaited_at.find(shard);
    return told != copies_awaited_at.end() && now - told->second < 10 * tuning.confirmed_interval;
}

bool LaneContext::has_room_for_snapshot_of(ShardId shard) const {
    using std::chrono::seconds;
    if (awaits_copies_of(shard))
        return held_snapshots.bytes_since(now - seconds(1)) < 2 * tuning.snapshot_room &&
               store.unsaved_snapshot_bytes() < 4 * tuning.snapshot_room;
    return std::max(held_snapshots.bytes_since(now - seconds(5)), store.unsaved_snapshot_bytes()) <
           tuning.snapshot_room;
}

BinPtr LaneContext::take_bin(std::uint64_t expected_bytes) {
    constexpr std::size_t most_of_unknown_size = 8;
    BinPtr bin = ports.shelf().take_bin();
    held_snapshots.note(bin, expected_bytes != 0 ? expected_bytes : tuning.snapshot_room / most_of_unknown_size, now);
    return bin;
}

void LaneContext::alert(std::string text) {
    constexpr std::size_t kept = 8;
    if (figures.alerts.size() == kept) figures.alerts.erase(figures.alerts.begin());
    figures.alerts.push_back(std::move(text));
}

}  // namespace tandem
