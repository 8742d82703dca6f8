// What a lane does with each frame from its peers, its gateway and its nodes, and with each word from its disk.
#include "base/rare.hpp"
#include "protocol/compact/lz4.hpp"
#include "protocol/compact/reader.hpp"
#include "protocol/gateway_frames.hpp"
#include "replication/lane.hpp"
#include "replication/membership.hpp"
#include "replication/repair/loading.hpp"

namespace tandem {
namespace {

template <class Frame, class... Kinds>
constexpr bool is_one_of = (std::is_same_v<Frame, Kinds> || ...);

}  // namespace

void Lane::on_packet(Endpoint from, ByteView packet, Traffic traffic) {
    // Other boxes may hear first that this one is up, and begin to relay through it.
    if (!lane_.map && awaiting_map_[from].size() + packet.size() <= lane_.tuning.window_bytes)
        awaiting_map_[from].append(packet);
    if (!is_known(from)) return;
    if (traffic == Traffic::log) lane_.peers.on_packet(from, lane_.now);
    dispatch(from, packet);
}

// Letters, answers and word of a take-over may have been lost with it. The peer's gateway sends again by itself. But
// the lanes to which the peer hands frames on have no end of that connection, and would wait for their timeouts.
void Lane::on_connection_lost(Endpoint peer) {
    if (!is_known(peer)) return;
    for (Endpoint to{peer.box, 0}; to.lane < lane_.map->lanes; ++to.lane) {
        const bool is_handed_on = lane_.shared_packets.carries_frames_to(to);
        if (peer.lane != (is_handed_on ? lane_.self.lane : to.lane)) continue;
        for (const Membership* each : memberships_) {
            if (!each->primary) continue;
            lane_.send(to, peer::Leads{each->replica.shard(), each->primary->term(), is_handed_on});
            for (ShardId shard = 0; shard < lane_.routes.size(); ++shard) {
                if (lane_.routes[shard] == to) each->primary->on_new_primary_of(shard);
            }
        }
    }
}

ByteView Lane::pack(Endpoint to, ByteView outbox) const {
    return packs_frames_ && to.box != lane_.self.box ? packer_.pack(outbox) : outbox;
}

void Lane::dispatch(Endpoint from, const peer::Packed& packed) {
    const std::optional<ByteView> frames = unpacked_.empty() ? compact::read(packed.frames, unpacked_) : std::nullopt;
    if (!frames) return static_cast<void>(++lane_.figures.frames_dropped);
    dispatch(from, *frames);
    unpacked_.clear();
}

void Lane::dispatch(Endpoint from, const peer::Handed& handed) {
    const Endpoint to{lane_.self.box, handed.to};
    if (from == handed.from && is_known(to) && to != lane_.self) {
        wire::put_frame<peer::Any>(lane_.outbox(to, Traffic::log), handed);
        if (std::ranges::count(handed_to_, to) == 0) handed_to_.push_back(to);
    } else if (from.box == to.box && to == lane_.self && handed.from.box != to.box) {
        on_packet(handed.from, handed.frames, Traffic::log);
    } else {
        ++lane_.figures.frames_dropped;
    }
}

void Lane::dispatch(Endpoint from, const peer::Relayed& relayed) {
    if (!lane_.relays.take(relayed)) return;
    if (wire::Reader(relayed.frame).varint() != wire::tag_of<peer::Any, peer::AskAgeSeen>)
        return dispatch(relayed.from, relayed.frame);
    // The direct link may be cut, so the answer goes back the way that the question came.
    lane_.relays.send_through(from.box, relayed.from, peer::AgeSeen{lane_.store.witnessed(relayed.from.box)});
}

// A member acts only on maps that its own disk has, or a blackout could forget a line-up that has committed.
template <class Frame>
bool Lane::holds_for_map(Endpoint from, const Frame& frame) {
    if (frame.shard >= by_shard_.size()) return true;
    if (epoch_of(frame.term) <= lane_.plan_of(frame.shard).epoch) return false;
    Buffer& held = awaiting_map_[from];
    if (held.size() < lane_.tuning.tail_that_stops) wire::put_frame<peer::Any>(held, frame);
    return true;
}

template <class Frame>
void Lane::to_primary(ShardId shard, Endpoint from, const Frame& frame) {
    Membership* membership = touch(shard);
    if (membership != nullptr && membership->primary) return membership->primary->on(from, frame);
    ++lane_.figures.frames_dropped;
}

template <class Frame>
void Lane::to_member(Endpoint from, const Frame& frame) {
    Membership* membership = find(frame.shard);
    if (membership == nullptr) return;
    membership->on(from.box, frame);
    if (membership->primary || membership->replica.has_snapshot_ready()) touch(frame.shard);
}

void Lane::dispatch(Endpoint from, const peer::PackedAppend& packed) {
    std::string entries(std::min<std::uint64_t>(packed.plain_bytes, peer::PackedAppend::most_plain_bytes), '\0');
    if (entries.size() != packed.plain_bytes ||
        !compact::open_lz4(packed.append.entries, entries.data(), entries.size()))
        return static_cast<void>(++lane_.figures.frames_dropped);
    peer::Append append = packed.append;
    append.entries = entries;
    if (!holds_for_map(from, append)) to_member(from, append);
}

void Lane::dispatch(Endpoint from, ByteView frames) {
    const auto handle = [&]<class Frame>(const Frame& frame) {
        using namespace peer;
        if constexpr (is_one_of<Frame, Append, Probe, peer::Claim, Renewal, Promise, Refusal, Resign>) {
            if (!holds_for_map(from, frame)) to_member(from, frame);
        } else if constexpr (is_one_of<Frame, Ack, Status, HurriedStatus, Request, Inputs, SelfContained, Weaned>) {
            to_primary(frame.shard, from, frame);
        } else if constexpr (is_one_of<Frame, Message, ChannelProbe>) {
            // What a replaced primary still sends is committed, but its successor sends that too.
            if (lane_.routes[frame.from] == from) to_primary(frame.to, from, frame);
        } else if constexpr (is_one_of<Frame, Confirm, Resend>) {
            to_primary(frame.from, from, frame);
        } else if constexpr (is_one_of<Frame, Answer, Answers, Busy, Committed, Credit, RateLevel>) {
            wire::put_frame<to_gateway::Any>(lane_.ports.gateway_outbox(), frame);
        } else if constexpr (is_one_of<Frame, Packed, PackedAppend, Handed, Relayed>) {
            dispatch(from, frame);
        } else if constexpr (std::is_same_v<Frame, Heartbeat>) {
            if (const auto answer = lane_.peers.on(from, frame, lane_.now)) lane_.send(from, *answer);
            if (frame.disk.now != 0) old_disks_.check(lane_, from.box, frame.disk);
        } else if constexpr (std::is_same_v<Frame, RoomReport>) {
            lane_.rooms.on_told(from.box, frame);
        } else if constexpr (std::is_same_v<Frame, BadLinks>) {
            lane_.own_links.on_bad_links_of(from.box);
        } else if constexpr (std::is_same_v<Frame, DiskIsFull>) {
            lane_.full_disks[from.box] = lane_.now;
        } else if constexpr (std::is_same_v<Frame, CopiesAwaited>) {
            if (frame.shard < by_shard_.size()) lane_.copies_awaited_at[frame.shard] = lane_.now;
        } else if constexpr (std::is_same_v<Frame, AskAgeSeen>) {
            lane_.send(from, AgeSeen{lane_.store.witnessed(from.box)});
        } else if constexpr (std::is_same_v<Frame, AgeSeen>) {
            on_age_seen(from.box, frame);
        } else if constexpr (std::is_same_v<Frame, BeatReport>) {
            beat_vote_.on(frame);
        } else if constexpr (std::is_same_v<Frame, LongBeatReport>) {
            long_beat_.on(from, frame, lane_.ports.round_trip({from.box, lane_.self.lane}),
                          std::max(lane_.now, lane_.last_packet_at));
        } else if constexpr (std::is_same_v<Frame, Leads>) {
            if (frame.shard < lane_.routes.size() && box_of(frame.by) == from.box)
                lane_.routes.learn(frame.shard, frame.by, frame.is_new);
        } else if constexpr (std::is_same_v<Frame, Fetch>) {
            if (Membership* membership = find(frame.shard)) uploads_.on(from.box, frame, membership->replica);
        } else if constexpr (std::is_same_v<Frame, FetchPatch>) {
            if (Replica* replica = replica_of(frame.fetch.shard))
                uploads_.on(from.box, frame.fetch, *replica, frame.changes);
        } else if constexpr (std::is_same_v<Frame, Chunk>) {
            to_member(from, frame);
            pace_fetching(lane_, memberships_);
        } else if constexpr (is_one_of<Frame, Duty, AskForCheckpoint, CheckpointTaken>) {
            to_member(from, frame);
        } else if constexpr (std::is_same_v<Frame, Checkpoint>) {
            if (Replica* replica = replica_of(frame.shard)) uploads_.on(frame, *replica);
        } else if constexpr (std::is_same_v<Frame, Fetched>) {
            uploads_.on(from.box, frame);
        } else {
            static_assert(std::is_same_v<Frame, Padding>, "this frame has no handler");
        }
    };
    if (!wire::for_each_frame<peer::Any>(frames, handle).empty()) ++lane_.figures.frames_dropped;
}

void Lane::on_gateway_frames(ByteView frames) {
    input_bundler_.send(frames);
}

ByteView Lane::on_node_frames(ByteView frames, std::shared_ptr<const Buffer> owner) {
    lane_.owner_of_node_frames = std::move(owner);
    const ByteView rest = wire::for_each_frame<from_node::Any>(
        frames, wire::Overloaded{[&](const from_node::BinReturned& returned) { lane_.lent_bins.erase(returned.bin); },
                                 [&](const from_node::Changes& changes) {
                                     if (Membership* membership = find(changes.shard)) membership->on(changes);
                                 },
                                 [&](const auto& frame) { handle_node(frame); }});
    lane_.owner_of_node_frames.reset();
    return rest;
}

template <class Frame>
void Lane::handle_node(const Frame& frame) {
    Membership* membership = find(frame.shard);
    if (membership == nullptr) return;
    Replica& replica = membership->replica;
    if (replica.state() != Replica::State::live || frame.generation < replica.load_generation()) return;
    lane_.node_heard_at[replica.node()] = lane_.now;
    if constexpr (std::is_same_v<Frame, from_node::Damaged>) {
        if (replica.take_back_patch()) return;
        ++lane_.figures.divergences;
        replica.mark_damaged(frame.detail);
    } else if constexpr (std::is_same_v<Frame, from_node::Census>) {
        membership->census = frame;
    } else if constexpr (std::is_same_v<Frame, from_node::EndedNames>) {
        membership->ended_names_bytes = frame.bytes;
    } else if constexpr (std::is_same_v<Frame, from_node::RoomForKeys>) {
        membership->refuses_new_keys = frame.is_lacking;
    } else if constexpr (std::is_same_v<Frame, from_node::SnapshotWaits>) {
        membership->on(frame);
    }
    if constexpr (requires { replica.on(frame); }) replica.on(frame);
    if constexpr (requires { membership->primary->on(frame); }) {
        if (membership->primary) membership->primary->on(frame);
    }
    if constexpr (std::is_same_v<Frame, from_node::Faulted>) membership->sweep();  // The shard waits for the verdict.
    if (membership->primary || replica.has_snapshot_ready()) touch(frame.shard);
}

void Lane::on_node_restarted(NodeId node) {
    ++lane_.figures.nodes[node].restarts;
    std::erase_if(lane_.lent_bins, [&](const auto& lent) { return lent.second.node == node; });
    for (Membership* membership : memberships_) {
        // A faulted copy would only crash the node again. It is loaded once the verdict is committed.
        Replica& replica = membership->replica;
        if (replica.node() != node) continue;
        replica.give_up_mend();
        if (replica.state() != Replica::State::live) continue;
        replica.reload(work::LoadCause::node_restarted);
        if (membership->primary) touch(replica.shard());
    }
    lane_.has_election = true;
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
    if (Membership* membership = touch(shard)) {
        membership->replica.on_snapshot_saved(position);
        membership->on_synced(0);
    }
}

void Lane::on_read(ShardId shard, std::uint64_t ticket, Holdings holdings) {
    uploads_.on_read(ticket, holdings);
    if (Membership* membership = touch(shard)) membership->on_read(ticket, std::move(holdings));
    lane_.has_election = true;
}

void Lane::on_snapshot_wanted(ShardId shard) {
    if (Membership* membership = find(shard)) membership->replica.request_snapshot(true);
}

}  // namespace tandem
