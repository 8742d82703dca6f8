#include "replication/lane.hpp"

#include <fmt/core.h>

#include <set>

#include "base/multiples.hpp"
#include "base/planted.hpp"
#include "base/protocol_11.hpp"
#include "base/rare.hpp"
#include "protocol/gateway_frames.hpp"
#include "replication/membership.hpp"
#include "replication/repair/loading.hpp"
#include "replication/seating.hpp"

namespace tandem {
namespace {

constexpr Duration tend_interval{3'000};  // While some shard has no primary.
constexpr Duration hurry{60'000};
constexpr Duration pressure_lingers{50'000};

std::vector<bool> find_late_nodes(std::span<Membership* const> memberships, std::size_t nodes, Duration limit) {
    std::vector<bool> is_late(nodes);
    for (const Membership* each : memberships) {
        if (!each->replica.is_replaying() && each->node_lag() > limit) is_late[each->replica.node()] = true;
    }
    return is_late;
}

std::size_t lanes_in_long_beat(const Map& map) {
    if (map.protocol < since::one_beat || !has_several_zones(map)) return 0;
    return static_cast<std::size_t>(std::ranges::count_if(map.boxes, &Box::serves)) * map.lanes;
}

bool do_primaries_lack_cores(const Cores& cores, std::span<Membership* const> memberships) {
    constexpr std::uint32_t least_idle_percent = 12;
    return cores.percent(cores.idle) < least_idle_percent && std::ranges::any_of(memberships, [](Membership* each) {
               return each->primary && (each->primary->holds_inputs() || each->node_lag() >= Room::long_delay);
           });
}

}  // namespace

Lane::Lane(Endpoint self, NodeId nodes, Ports& ports, Store& store, const Tuning& tuning)
    : lane_(self, ports, store, tuning), uploads_(lane_) {
    lane_.figures.nodes.resize(nodes);
    lane_.node_heard_at.resize(nodes);
    lane_.holding_primaries.resize(nodes);
    lane_.find_replica = [this](ShardId shard) { return replica_of(shard); };
}

Lane::~Lane() = default;

void Lane::begin_turn(Instant now, ClockReading clock) {
    if (const Duration late = now - expected_at_; late > lane_.peers.longest_rest()) {
        lane_.peers.excuse(late, now);
        lane_.rooms.on_late_turn(late - lane_.peers.longest_rest());
        if (late > 4 * lane_.tuning.sweep_interval) lane_.awake_since = now;
        if (late > lane_.peers.longest_rest() + lane_.tuning.heartbeat) doubt_leads(now);
    }
    lane_.now = now;
    lane_.wall = clock.time;
    if (clock.stepped != clock_stepped_) note_clock_step(clock.stepped - std::exchange(clock_stepped_, clock.stepped));
}

// Its partners may have missed it. If one has taken over, word of that is waiting in the links or comes within moments.
// A commit would prove more, but in a storm it can take a second, for which the nodes would stand idle.
void Lane::doubt_leads(Instant now) {
    const Instant lapses_at = now + 2 * lane_.peers.longest_rest();
    for (Membership* membership : memberships_) {
        if (membership->primary) membership->replica.doubt_lead_until(lapses_at);
    }
}

void Lane::note_clock_step(Duration step) {
    for (Membership* membership : memberships_) {
        membership->replica.note_clock_step(step);
        if (membership->primary) touch(membership->replica.shard())->primary->log_clock_step();
    }
}

void Lane::sweep() {
    sweep_at_ = next_multiple(lane_.now, lane_.tuning.sweep_interval);
    if (!lane_.map) return;
    eraser_.sweep();
    for (Replica* child : births_.sweep(memberships_)) {
        if (const NodeId node = node_for(child->shard()); node != child->node()) child->move_to(node);
    }
    lane_.peers.sweep(*lane_.map, lane_.now);
    lane_.rooms.on_link_delay(lane_.peers.delay_of_most_links(*lane_.map, lane_.now));
    lane_.own_links.sweep();
    lane_.sweep_full_disks();
    lane_.relays.sweep();
    lane_.own_disk.ask_if_due();
    lane_.is_catching_up = std::ranges::any_of(memberships_, &Membership::is_catching_up);
    const std::vector<bool> late = find_late_nodes(memberships_, lane_.figures.nodes.size(), lane_.tuning.lag_of_many);
    std::ranges::fill(lane_.holding_primaries, 0);
    for (const Membership* each : memberships_)
        lane_.holding_primaries[each->replica.node()] += each->primary && each->primary->holds_inputs() ? 1 : 0;
    lane_.primaries_lack_cores = do_primaries_lack_cores(lane_.rooms.own().cores, memberships_);
    const auto pushes_back = [](const Membership* each) { return each->primary && each->primary->pushes_back(); };
    if (lane_.primaries_lack_cores || lane_.rooms.own().is_late() || std::ranges::count(late, true) > 0 ||
        std::ranges::any_of(memberships_, pushes_back))
        lane_.pressed_until = lane_.now + pressure_lingers;
    const Room room = lane_.rooms.own();
    const bool is_late = std::max(room.lane_delay, room.link_delay) >= lane_.tuning.heartbeat;
    lane_.leeway.judge(lane_.is_pressed() || is_late, lane_.figures.journal_bytes, lane_.now);
    uploads_.sweep();
    for (Membership* membership : memberships_) {
        membership->sweep();
        membership->replica.mark_for_replays();
        if (membership->primary) touch(membership->replica.shard());
    }
    lane_.relief.sweep(memberships_);
    lane_.heirs.sweep(memberships_);
    pace_waking(lane_, memberships_);
    if (beat_ == Duration{}) ship_batches();
    lane_.store.read_at_leisure(!was_unsettled_ && std::ranges::none_of(memberships_, &Membership::awaits_its_disk));
    lane_.store.set_urgency_of_saves(urgency_of_saves(lane_, memberships_));
    lane_.has_election = lane_.has_loading = true;
    pace_fetching(lane_, memberships_);
}

void Lane::tend_roles() {
    lane_.has_election = false;
    bool is_unsettled = false;
    for (Membership* membership : memberships_) {
        const bool led = membership->primary != nullptr;
        is_unsettled |= membership->tend_role();
        if (!led && membership->primary) touch(membership->replica.shard());
    }
    if (is_unsettled && !was_unsettled_) hurry_until_ = lane_.now + hurry;
    was_unsettled_ = is_unsettled;
    // A shard whose primaries have changed often waits longer than the watch on its peers does.
    const bool is_watchful = lane_.peers.misses_any(lane_.now) || is_in_a_hurry();
    tend_at_ = is_watchful ? lane_.now + tend_interval : Instant::max();
}

void Lane::end_turn(Entries entries) {
    lane_.peers.look_at_partners(lane_.now);
    if (lane_.now >= sweep_at_) sweep();
    if (lane_.has_births) births_.tend(memberships_);
    if (lane_.has_loading) pace_loading(lane_, memberships_);
    if (lane_.has_election || lane_.now >= tend_at_ ||
        (tend_at_ == Instant::max() && lane_.peers.misses_any(lane_.now)))
        tend_roles();
    while (!lane_.alarms.empty() && lane_.alarms.top().first <= lane_.wall) {
        Membership* membership = touch(lane_.alarms.top().second);
        lane_.alarms.pop();
        if (membership != nullptr && membership->primary) membership->primary->on_alarm();
    }
    finish_touched();
    look_at_watched_commit();
    call_on_spares(lane_.now - patience_with_commits());
    entries == Entries::close ? close_entries() : ship_drafts();
    if (std::exchange(events_seen_, lane_.figures.events_logged) != lane_.figures.events_logged)
        lane_.peers.on_work(lane_.now);
    lane_.wrap_shared_packets();
    for (const Endpoint to : lane_.peers.owed_a_packet(lane_.now))
        lane_.add_heartbeat(to, lane_.ports.peer_outbox(to, Traffic::log));
    expected_at_ = std::max(lane_.now, next_turn());
}

// Releases first, so that what one shard lets out reaches its neighbours' entries of this same turn.
void Lane::finish_touched() {
    std::size_t released = 0;
    do {
        from_self_.swap(lane_.to_self);
        dispatch(lane_.self, from_self_.view());
        from_self_.clear();
        follow_routes();
        for (; released < touched_.size(); ++released) {
            Membership* membership = find(touched_[released]);
            if (membership == nullptr) continue;
            if (membership->primary) membership->primary->release();
            if (membership->replica.has_snapshot_ready())
                uploads_.offer(touched_[released], membership->replica.take_snapshot());
        }
    } while (!lane_.to_self.empty());

    for (const ShardId shard : touched_) {
        Membership* membership = find(shard);
        if (membership == nullptr) continue;
        membership->touched = false;
        if (membership->primary && !std::exchange(membership->open, true)) open_.push_back(shard);
    }
    touched_.clear();
}

void Lane::ship_drafts() {
    std::erase_if(drafting_, [&](ShardId shard) {
        const Membership* membership = find(shard);
        if (membership == nullptr || !membership->primary) return true;
        membership->primary->ship_draft();
        return !membership->primary->draft_due();
    });
    if (drafting_.empty()) drafts_due_ = Instant::max();
}

void Lane::close_entries() {
    for (const ShardId shard : drafting_) {
        Membership* membership = find(shard);
        if (membership != nullptr && !std::exchange(membership->open, true)) open_.push_back(shard);
    }
    drafting_.clear();
    drafts_due_ = Instant::max();
    for (const ShardId shard : open_) {
        Membership* membership = find(shard);
        if (membership == nullptr) continue;
        membership->open = false;
        if (!membership->primary) continue;
        membership->primary->close_entry();
        if (const std::optional<Instant> due = membership->primary->draft_due()) {
            drafting_.push_back(shard);
            drafts_due_ = std::min(drafts_due_, *due);
        }
    }
    open_.clear();
    if (drafting_.empty()) return;
    const ShardId sample = drafting_[++closings_ % drafting_.size()];
    beat_vote_.watch(sample, find(sample)->replica.log().last() + 1, lane_.now);
}

void Lane::look_at_watched_commit() {
    const auto& watched = beat_vote_.watched();
    if (!watched) return;
    const Replica* const replica = replica_of(watched->shard);
    const bool is_committed = replica != nullptr && replica->transcripts().committed_through() >= watched->index;
    if (const auto time = beat_vote_.look(is_committed, lane_.now)) long_beat_.note_commit(*time);
}

bool Lane::is_loading() const {
    return lane_.is_catching_up ||
           std::ranges::any_of(memberships_, [](const Membership* each) { return each->replica.is_waking(); });
}

bool Lane::awaits_commits() const {
    return std::ranges::any_of(memberships_, [](const Membership* membership) {
        return membership->primary && membership->replica.log().committed() < membership->replica.log().last();
    });
}

void Lane::ship_batches() {
    for (const Membership* membership : memberships_) {
        if (membership->primary) membership->primary->ship_batches();
    }
}

void Lane::call_on_spares(Instant shipped_by) {
    for (auto& watched = lane_.watched_commits; !watched.empty(); watched.pop_front()) {
        const auto [shipped_at, shard, entry] = watched.front();
        const Membership* const membership = find(shard);
        if (membership == nullptr || !membership->primary || membership->replica.log().committed() >= entry) continue;
        if (shipped_at > shipped_by) return;
        membership->primary->call_on_spare(entry);
    }
}

void Lane::end_beat() {
    call_on_spares(lane_.now);
    // A cluster that relays is too large for each lane to tell every other.
    if (!lane_.map || lane_.relays.are_in_use()) return;
    if (lanes_in_long_beat_ != 0) {
        const LongBeat::Load load{letters_taken(), lane_.is_pressed()};
        if (const auto report = long_beat_.end_beat(lane_.now, load, lanes_in_long_beat_)) lane_.announce(*report);
    }
    if (long_beat_.length(lane_.now) != Duration{}) {
        lane_.shared_packets.begin(lane_.map->lanes);
    } else if (const auto report = beat_vote_.end_beat(lane_.wall)) {
        lane_.announce(*report);
    }
    lane_.wrap_shared_packets();
}

Replica* Lane::replica_of(ShardId shard) {
    Membership* membership = find(shard);
    return membership == nullptr ? nullptr : &membership->replica;
}

Membership* Lane::touch(ShardId shard) {
    Membership* membership = find(shard);
    if (membership != nullptr && !std::exchange(membership->touched, true)) touched_.push_back(shard);
    return membership;
}

Instant Lane::next_turn() const {
    if (!lane_.to_self.empty() || !open_.empty() || lane_.has_election || lane_.has_loading) return lane_.now;
    Instant due = std::min({sweep_at_, tend_at_, drafts_due_, lane_.peers.next_due(lane_.now)});
    if (!lane_.watched_commits.empty())
        due = std::min(due, lane_.watched_commits.front().shipped_at + patience_with_commits());
    if (lane_.alarms.empty()) return due;
    return lane_.now + std::min(due - lane_.now, lane_.alarms.top().first - lane_.wall);
}

void Lane::on_map(MapPtr map) {
    const MapPtr before = std::exchange(lane_.map, std::move(map));
    lane_.routes.follow(*lane_.map);
    lane_.link_paces.resize(std::max(lane_.link_paces.size(), lane_.map->boxes.size()));
    packs_frames_ = are_frames_worth_packing(*lane_.map);
    lanes_in_long_beat_ = lanes_in_long_beat(*lane_.map);
    if (lane_.tuning.always_shares_packets && lane_.map->protocol >= since::one_beat)
        lane_.shared_packets.begin(lane_.map->lanes);
    place_shards(before.get());
    eraser_.on_map();
    lane_.peers.watch_relays(lane_.relays.follow_map(), lane_.now);
    lane_.has_election = lane_.has_births = true;
    for (Membership* membership : memberships_) {
        membership->on_map();
        if (membership->primary) touch(membership->replica.shard());
    }
    for (const auto& [from, frames] : std::exchange(awaiting_map_, {})) {
        if (is_known(from)) dispatch(from, frames.view());
    }
}

bool Lane::is_known(Endpoint peer) const {
    return lane_.map && peer.box < lane_.map->boxes.size() && peer.lane < lane_.map->lanes;
}

void Lane::place_shards(const Map* before) {
    const Map& map = *lane_.map;
    const BoxId self = lane_.self.box;
    by_shard_.resize(map.shards.size());
    may_have_files_.resize(map.shards.size(), before == nullptr);
    std::erase_if(memberships_, [&](Membership* membership) {
        if (membership->plan().names(self)) return false;
        const ShardId shard = membership->replica.shard();
        lane_.order(membership->replica.node(), to_node::Drop{shard});
        membership->replica.end_for_replays();
        by_shard_[shard].reset();
        return true;
    });
    std::set<Endpoint> partners;
    std::set<BoxId> witnesses;
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
        if (map.lane_of(shard) != lane_.self.lane) continue;
        const ShardPlan& plan = map.shards[shard];
        const bool had_files = may_have_files_[shard];
        if (TANDEM_PLANTED("files-erased-while-listed") && had_files && plan.find(self) == nullptr)
            lane_.store.drop(shard);
        may_have_files_[shard] = plan.names(self);
        if (!plan.names(self)) {
            if (had_files) lane_.store.drop(shard);
            continue;
        }
        if (!by_shard_[shard]) {
            // Maps may have been skipped. If this host saw one that did not name it, it missed nothing since.
            Epoch first = plan.epoch;
            if (before != nullptr)
                first = std::min(first, next(shard < before->shards.size() ? before->shards[shard].epoch : Epoch{}));
            if (TANDEM_PLANTED("restart-fences-too-little") && plan.led != Term{}) first = epoch_of(plan.led);
            by_shard_[shard] = std::make_unique<Membership>(lane_, shard, node_for(shard), first, had_files);
            memberships_.push_back(by_shard_[shard].get());
        }
        for (const Member& member : plan.members()) {
            if (plan.find(self) != nullptr && member.box != self) partners.insert({member.box, lane_.self.lane});
        }
        for (const LineUp& line_up : plan.line_ups) {
            for (const Member& member : line_up.members) witnesses.insert(member.box);
        }
    }
    lane_.peers.follow(map, {partners.begin(), partners.end()}, lane_.now);
    lane_.own_disk.follow(witnesses);
}

void Lane::on_age_seen(BoxId by, const peer::AgeSeen& seen) {
    lane_.has_election = true;
    if (lane_.own_disk.has_lost_what_was_seen(by, seen)) {
        TANDEM_RARE("a disk learns that it has gone back");
        for (Membership* membership : memberships_) membership->doubt_disk();
    }
    lane_.own_disk.on(by, seen);
}

NodeId Lane::node_for(ShardId shard) {
    const Replica* const parent = lane_.map->is_being_born(shard) ? replica_of(lane_.map->parent_of(shard)) : nullptr;
    if (parent != nullptr) return parent->node();
    std::vector<std::size_t> loads(lane_.figures.nodes.size());
    // Spares are spread by themselves, for the day when they wake.
    const bool executes = lane_.map->executes(shard, lane_.self.box);
    for (const Membership* membership : memberships_) {
        const Replica& other = membership->replica;
        loads[other.node()] += other.shard() != shard && other.executes() == executes ? 1 : 0;
    }
    return choose_node(*lane_.map, lane_.self.box, shard, loads, lane_.tuning.cores);
}

void Lane::follow_routes() {
    if (!lane_.routes.has_changed()) return;
    for (const ShardId shard : lane_.routes.take_changed()) {
        for (const Membership* membership : memberships_) {
            if (membership->primary) membership->primary->on_new_primary_of(shard);
        }
        wire::put_frame<to_gateway::Any>(lane_.ports.gateway_outbox(), to_gateway::Led{shard, lane_.routes[shard].box});
    }
}

}  // namespace tandem
