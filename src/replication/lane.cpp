#include "replication/lane.hpp"

#include <fmt/core.h>

#include <set>

#include "base/rare.hpp"
#include "protocol/gateway_frames.hpp"
#include "replication/membership.hpp"

namespace tandem {
namespace {

constexpr Duration report_interval{50'000};

template <class Frame, class... Kinds>
constexpr bool is_one_of = (std::is_same_v<Frame, Kinds> || ...);

}  // namespace

Lane::Lane(Endpoint self, NodeId nodes, Ports& ports, Store& store, const Tuning& tuning)
    : lane_(self, ports, store, tuning), uploads_(lane_) {
    lane_.figures.nodes.resize(nodes);
}

Lane::~Lane() = default;

void Lane::begin_turn(Instant now, WallTime wall) {
    // A lane that was itself stalled cannot tell who else was.
    if (now - lane_.now > 4 * lane_.tuning.sweep_interval) awake_since_ = now;
    lane_.now = now;
    lane_.wall = wall;
    lane_.epochs_changed = false;
}

void Lane::end_turn(Entries entries) {
    if (lane_.now >= sweep_at_) {
        sweep_at_ = lane_.now + lane_.tuning.sweep_interval;
        uploads_.sweep([&](ShardId shard) { return find(shard) != nullptr && find(shard)->replica.has_snapshot(); });
        // Any packet will do, since it takes the next Ping along.
        if (lane_.map) lane_.peers.sweep(*lane_.map, lane_.now, [&](Endpoint to) { lane_.send(to, peer::AfterMap{}); });
        for (Membership* membership : memberships_) {
            membership->sweep();
            if (membership->primary) touch(membership->replica.shard());
        }
    }
    while (!lane_.alarms.empty() && lane_.alarms.top().first <= lane_.wall) {
        Membership* membership = touch(lane_.alarms.top().second);
        lane_.alarms.pop();
        if (membership != nullptr && membership->primary) membership->primary->on_alarm();
    }
    finish_touched();
    if (entries == Entries::close) close_entries();
}

// Releases first, so that what one shard lets out reaches its neighbours' entries of this same turn.
void Lane::finish_touched() {
    std::size_t released = 0;
    do {
        from_self_.swap(lane_.to_self);
        dispatch(lane_.self, from_self_.view());
        from_self_.clear();
        for (; released < touched_.size(); ++released) {
            Membership* membership = find(touched_[released]);
            if (membership == nullptr) continue;
            if (membership->primary) membership->primary->release();
            if (membership->replica.has_snapshot_ready())
                uploads_.offer(touched_[released], membership->replica.take_snapshot());
        }
        if (std::exchange(fetches_may_start_, false)) start_fetches();
    } while (!lane_.to_self.empty());

    for (const ShardId shard : touched_) {
        Membership* membership = find(shard);
        if (membership == nullptr) continue;
        membership->touched = false;
        if (membership->primary && !std::exchange(membership->open, true)) open_.push_back(shard);
    }
    touched_.clear();
}

void Lane::close_entries() {
    for (const ShardId shard : open_) {
        Membership* membership = find(shard);
        if (membership == nullptr) continue;
        membership->open = false;
        if (membership->primary) membership->primary->close_entry();
    }
    open_.clear();
}

Membership* Lane::touch(ShardId shard) {
    Membership* membership = find(shard);
    if (membership != nullptr && !std::exchange(membership->touched, true)) touched_.push_back(shard);
    return membership;
}

Instant Lane::next_turn() const {
    if (!lane_.to_self.empty() || !open_.empty()) return lane_.now;
    if (lane_.alarms.empty()) return sweep_at_;
    return lane_.now + std::min(sweep_at_ - lane_.now, lane_.alarms.top().first - lane_.wall);
}

void Lane::on_map(MapPtr map) {
    const MapPtr before = lane_.map;
    lane_.adopt(std::move(map));
    place_shards(before.get());
    fetches_may_start_ = true;
    for (const auto& [from, frames] : std::exchange(awaiting_map_, {})) dispatch(from, frames.view());
}

void Lane::place_shards(const Map* before) {
    const Map& map = *lane_.map;
    by_shard_.resize(map.shards.size());
    may_have_files_.resize(map.shards.size(), true);
    std::erase_if(memberships_, [&](Membership* membership) {
        if (membership->carries_over()) return false;
        const ShardId shard = membership->replica.shard();
        lane_.order(membership->replica.node(), to_node::Drop{shard});
        by_shard_[shard].reset();
        return true;
    });
    for (ShardId shard = lane_.self.lane; shard < map.shards.size(); shard += map.lanes) {
        const ShardPlan& plan = map.shards[shard];
        if (plan.find(lane_.self.box) == nullptr) {
            if (may_have_files_[shard] && !plan.is_keeper(lane_.self.box)) lane_.store.drop(shard);
            may_have_files_[shard] = plan.is_keeper(lane_.self.box);
            continue;
        }
        may_have_files_[shard] = true;
        if (!by_shard_[shard]) {
            by_shard_[shard] = std::make_unique<Membership>(lane_, shard, choose_node(shard));
            memberships_.push_back(by_shard_[shard].get());
        }
        touch(shard)->follow_map(before);
    }
}

NodeId Lane::choose_node(ShardId shard) {
    std::vector<std::size_t> loads(lane_.figures.nodes.size());
    for (const Membership* membership : memberships_) ++loads[membership->replica.node()];
    return seating_.choose(*lane_.map, lane_.self.box, shard, loads);
}

// Shards that are down to one complete copy go first. Then those of the least used source, so that a slow one does not
// take every turn. A box that is out may never answer, so each set of such sources has turns of its own.
void Lane::start_fetches() {
    std::vector<Membership*> waiting;
    std::vector<BoxId> sources;
    std::map<std::set<BoxId>, std::size_t> turns;
    const auto give_turn = [&](const Membership* each) {
        sources.push_back(each->plan().primary());
        ++turns[each->sources_that_are_out()];
    };
    const auto must_wait = [&](const Membership* each) {
        return turns[each->sources_that_are_out()] >= lane_.tuning.copies_at_once;
    };
    for (Membership* membership : memberships_) {
        if (membership->is_fetching()) give_turn(membership);
        if (membership->awaits_turn_to_fetch()) waiting.push_back(membership);
    }
    std::vector<Membership*> starting;
    for (std::erase_if(waiting, must_wait); !waiting.empty(); std::erase_if(waiting, must_wait)) {
        const auto next = std::ranges::min_element(waiting, {}, [&](const Membership* each) {
            return std::pair(each->plan().complete_count(), std::ranges::count(sources, each->plan().primary()));
        });
        give_turn(*next);
        starting.push_back(*next);
        waiting.erase(next);
    }
    lane_.copy_pace.set_downloads(sources, lane_.now);
    for (Membership* membership : starting) membership->start_fetching();
}

void Lane::on_packet(Endpoint from, ByteView packet) {
    const auto held = awaiting_map_.find(from);
    if (held == awaiting_map_.end()) return dispatch(from, packet);
    if (held->second.size() < lane_.tuning.tail_that_stops) held->second.append(packet);
}

void Lane::dispatch(Endpoint from, ByteView frames) {
    for (wire::Reader reader(frames); !reader.done();) {
        const ByteView unread = reader.rest();
        bool too_early = false;
        const bool whole = wire::read_frame<peer::Any>(reader, [&]<class Frame>(const Frame& frame) {
            if constexpr (std::is_same_v<Frame, peer::AfterMap>) {
                too_early = !lane_.map || frame.epoch_version > lane_.map->epoch_version;
            } else if (lane_.map && from.box < lane_.map->boxes.size() && from.lane < lane_.map->lanes) {
                handle(from, frame);
            }
        });
        if (!whole) ++lane_.figures.frames_dropped;
        if (too_early) return awaiting_map_[from].append(unread);
    }
}

template <class Frame>
void Lane::handle(Endpoint from, const Frame& frame) {
    const auto to_primary = [&](ShardId shard) {
        Membership* membership = touch(shard);
        if constexpr (requires { membership->primary->on(from, frame); }) {
            if (membership != nullptr && membership->primary) return membership->primary->on(from, frame);
        }
        ++lane_.figures.frames_dropped;
    };
    if constexpr (is_one_of<Frame, peer::Append, peer::Probe>) {
        Membership* membership = find(frame.shard);
        if (membership == nullptr || !membership->backup) return;
        membership->backup->on(from.box, frame);
        if (membership->replica.has_snapshot_ready()) touch(frame.shard);
    } else if constexpr (is_one_of<Frame, peer::Ack, peer::Standing, peer::Request>) {
        to_primary(frame.shard);
    } else if constexpr (is_one_of<Frame, peer::Message, peer::ChannelProbe>) {
        // What a replaced primary still sends is committed, but its successor sends that too.
        if (frame.from < lane_.primaries.size() && lane_.primaries[frame.from] == from) to_primary(frame.to);
    } else if constexpr (is_one_of<Frame, peer::Confirm, peer::Resend>) {
        to_primary(frame.from);
    } else if constexpr (is_one_of<Frame, peer::Answer, peer::Busy, peer::Reloaded>) {
        wire::put_frame<to_gateway::Any>(lane_.ports.gateway_outbox(), frame);
    } else if constexpr (std::is_same_v<Frame, peer::Ping>) {
        lane_.send(from, peer::Pong{});
    } else if constexpr (std::is_same_v<Frame, peer::Pong>) {
        lane_.peers.on_pong(from, lane_.map->lanes);
    } else if constexpr (std::is_same_v<Frame, peer::Fetch>) {
        if (frame.shard >= by_shard_.size() || lane_.map->shards[frame.shard].epoch != frame.epoch) return;
        if (lane_.map->shards[frame.shard].phase == Phase::recovering) return uploads_.on(from.box, frame, nullptr);
        Membership* membership = find(frame.shard);
        if (membership != nullptr && membership->primary) uploads_.on(from.box, frame, &membership->replica);
    } else if constexpr (std::is_same_v<Frame, peer::Chunk>) {
        if (Membership* membership = find(frame.shard)) membership->on(from.box, frame);
        fetches_may_start_ = true;
    } else if constexpr (std::is_same_v<Frame, peer::Preparing>) {
        lane_.copy_pace.excuse(from.box, lane_.now);
    } else {
        uploads_.on(from.box, frame);
    }
}

void Lane::on_gateway_frames(ByteView frames) {
    wire::for_each_frame<from_gateway::Any>(frames, [&](const from_gateway::Request& request) {
        if (request.shard >= lane_.primaries.size()) return;
        lane_.send_to_primary(request.shard, request);
    });
}

ByteView Lane::on_node_frames(ByteView frames) {
    return wire::for_each_frame<from_node::Any>(
        frames, wire::Overloaded{[&](const from_node::BinReturned& returned) { lane_.lent_bins.erase(returned.bin); },
                                 [&](const auto& frame) { handle_node(frame); }});
}

template <class Frame>
void Lane::handle_node(const Frame& frame) {
    Membership* membership = find(frame.shard);
    if (membership == nullptr) return;
    Replica& replica = membership->replica;
    if (replica.state() != Replica::State::live || frame.generation < replica.load_generation()) return;
    if constexpr (std::is_same_v<Frame, from_node::Excused>) {
        lane_.alert(fmt::format("shard {} goes on from its disks, although {}", frame.shard, frame.detail));
    }
    if constexpr (std::is_same_v<Frame, from_node::Diverged>) {
        ++lane_.figures.divergences;
        replica.mark_damaged(frame.detail);
    } else if constexpr (std::is_same_v<Frame, from_node::Census>) {
        membership->census = frame;
    }
    if constexpr (requires { replica.on(frame); }) replica.on(frame);
    if constexpr (requires { membership->primary->on(frame); }) {
        if (membership->primary) membership->primary->on(frame);
    }
    if (membership->primary || replica.has_snapshot_ready()) touch(frame.shard);
}

void Lane::on_node_restarted(NodeId node) {
    ++lane_.figures.nodes[node].restarts;
    std::erase_if(lane_.lent_bins, [&](const auto& lent) { return lent.second.node == node; });
    for (Membership* membership : memberships_) {
        // A faulted copy would only crash the node again. It is loaded once the verdict is committed.
        Replica& replica = membership->replica;
        if (replica.node() == node && replica.state() == Replica::State::live) replica.reload();
    }
}

void Lane::on_synced(WriteNumber through) {
    for (; !lane_.unsynced.empty() && lane_.unsynced.front().write <= through; lane_.unsynced.pop_front()) {
        const ShardId shard = lane_.unsynced.front().shard;
        Membership* membership = find(shard);
        if (membership == nullptr) continue;
        membership->on_synced(through);
        if (membership->primary) touch(shard);
    }
}

void Lane::on_snapshot_saved(ShardId shard, Position position) {
    ++lane_.figures.snapshots_saved;
    lane_.copy_pace.on_saved(lane_.now);
    if (Membership* membership = find(shard)) membership->replica.on_snapshot_saved(position);
}

void Lane::on_read(ShardId shard, std::uint64_t ticket, Holdings holdings) {
    uploads_.on_read(ticket, holdings);
    if (Membership* membership = touch(shard)) membership->replica.on_read(ticket, holdings);
}

void Lane::on_snapshot_wanted(ShardId shard) {
    if (Membership* membership = find(shard)) membership->replica.request_snapshot(true);
}

std::optional<LaneReport> Lane::take_report() {
    if (!std::exchange(lane_.new_petition, false) && lane_.now < report_at_) return std::nullopt;
    report_at_ = lane_.now + report_interval;
    LaneReport report;
    for (const Membership* membership : memberships_) membership->add_to(report, awake_since_);
    lane_.peers.add_to(report, lane_.now, awake_since_);
    for (const Membership* membership : memberships_)
        report.node_lag = std::max(report.node_lag, membership->node_lag());
    return report;
}

LaneFigures Lane::take_figures() {
    LaneFigures figures = lane_.figures;
    lane_.figures.longest_commit = {};
    for (const Membership* membership : memberships_) {
        LaneFigures::Node& node = figures.nodes[membership->replica.node()];
        ++(membership->primary ? node.primaries : node.backups);
        if (membership->primary && membership->census) figures.censuses.push_back(*membership->census);
    }
    return figures;
}

std::vector<Endpoint> Lane::partners() const {
    std::set<Endpoint> partners;
    for (const Membership* membership : memberships_) {
        for (const Member& member : membership->plan().members) partners.insert({member.box, lane_.self.lane});
    }
    partners.erase(lane_.self);
    return {partners.begin(), partners.end()};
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
