// What all the shards of one lane share: the map, the time of this turn and the ways out.
#pragma once

#include <functional>
#include <map>
#include <queue>
#include <string>
#include <vector>

#include "base/fifo.hpp"
#include "base/protocol_11.hpp"
#include "base/work.hpp"
#include "cluster/lane_report.hpp"
#include "cluster/map/map.hpp"
#include "cluster/tuning.hpp"
#include "protocol/held_snapshots.hpp"
#include "protocol/node_frames.hpp"
#include "protocol/store.hpp"
#include "replication/arrivals.hpp"
#include "replication/channels/bundles.hpp"
#include "replication/channels/relays.hpp"
#include "replication/channels/shared_packets.hpp"
#include "replication/committed_time.hpp"
#include "replication/election/heirs.hpp"
#include "replication/election/relief.hpp"
#include "replication/frames.hpp"
#include "replication/link_pace.hpp"
#include "replication/log/snapshot_line.hpp"
#include "replication/own_links.hpp"
#include "replication/peer_watch.hpp"
#include "replication/ports.hpp"
#include "replication/repair/leeway.hpp"
#include "replication/repair/own_disk.hpp"
#include "replication/rooms.hpp"
#include "replication/routes.hpp"
#include "replication/tuning.hpp"

namespace tandem {

class Replica;

struct LaneContext {
    struct Unsynced {
        WriteNumber write = 0;
        ShardId shard = 0;
        Instant since;
    };
    struct WatchedCommit {
        Instant shipped_at;
        ShardId shard = 0;
        LogIndex entry{};
    };
    struct LentBin {
        NodeId node = 0;
        BinPtr bin;
    };
    using Alarm = std::pair<WallTime, ShardId>;

    LaneContext(Endpoint self, Ports& ports, Store& store, const Tuning& tuning)
        : self(self), ports(ports), store(store), tuning(tuning) {}

    [[nodiscard]] const ShardPlan& plan_of(ShardId shard) const { return map->shards[shard]; }
    void alert(std::string text);
    void sweep_full_disks();
    // Any other member that can lead is to do so in its place.
    [[nodiscard]] bool shuns_the_lead() const {
        return map->boxes[self.box].state != BoxState::up || own_links.stands_aside();
    }

    // Inputs have just waited here, or a node or the lane has been late. The leeway for repairs then shrinks.
    [[nodiscard]] bool is_pressed() const { return now < pressed_until; }

    template <class Frame>
    void send(Endpoint to, const Frame& frame, Traffic traffic = Traffic::log) {
        if constexpr (peer::may_be_relayed<Frame>) {
            if (relays.are_in_use() && to.box != self.box) return relays.send(to, frame);
        }
        to == self ? wire::put_frame<peer::Any>(to_self, frame) : put_counted(outbox(to, traffic), frame);
    }
    template <class Frame>
    void put_counted(Buffer& outbox, const Frame& frame) {
        const std::size_t before = outbox.size();
        wire::put_frame<peer::Any>(outbox, frame);
        work::Counts::Sent& sent = std::get<wire::tag_of<peer::Any, Frame>>(counts.sent);
        ++sent.frames;
        sent.bytes += outbox.size() - before;
    }
    // To the lane on `box` that has the same shards as this one.
    template <class Frame>
    void send(BoxId box, const Frame& frame, Traffic traffic = Traffic::log) {
        send(Endpoint{box, self.lane}, frame, traffic);
    }
    // Dropped if no primary is known. The next one announces itself, which makes senders send again.
    template <class Frame>
    void send_to_primary(ShardId shard, const Frame& frame) {
        if (routes[shard] != Routes::nowhere) send(routes[shard], frame);
    }
    // Tells every lane of the cluster, this one included.
    void announce(const peer::Leads& leads);
    void announce(const peer::BeatReport& report);
    void announce(const peer::LongBeatReport& report);
    // It begins with a heartbeat, if one is due.
    Buffer& outbox(Endpoint to, Traffic traffic) {
        const bool is_shared = traffic == Traffic::log && shared_packets.carries_frames_to(to);
        if (is_shared && SharedPackets::is_full(shared_packets.outbox(to))) wrap_shared_packets();
        Buffer& outbox = is_shared ? shared_packets.outbox(to) : ports.peer_outbox(to, traffic);
        if (outbox.empty() && traffic == Traffic::log) add_heartbeat(to, outbox);
        return outbox;
    }
    // At the end of each turn.
    void wrap_shared_packets();
    void add_heartbeat(Endpoint to, Buffer& outbox) {
        auto heartbeat = peers.on_sending(to, now);
        if (!heartbeat) return;
        if (peers.is_partner(to)) heartbeat->disk = own_disk.age_to_tell(to.box);
        put_counted(outbox, *heartbeat);
        if (peers.is_partner(to) && map->protocol >= since::reported_room && rooms.take_turn_to_tell(to.box))
            put_counted(outbox, heirs.report_to(to.box));
        if (own_links.are_mostly_bad()) put_counted(outbox, peer::BadLinks{});
        if (tells_of_full_disk && peers.is_partner(to)) put_counted(outbox, peer::DiskIsFull{});
        if (peers.is_partner(to) && own_links.take_turn_to_pad(to.box))
            put_counted(outbox, peer::Padding{std::string(ethernet_bytes, ' ')});
    }
    // A subscription can name a box that this map has yet to hear of.
    template <class Frame>
    void answer(Endpoint to, const Frame& frame) {
        if (to.box >= map->boxes.size() || to.lane >= map->lanes) return;
        if (committed_time.is_news_to(to.box * map->lanes + to.lane))
            send(to, peer::Committed{committed_time.latest()});
        send(to, frame);
    }
    template <class Frame>
    void order(NodeId node, const Frame& frame) {
        wire::put_frame<to_node::Any>(ports.node_outbox(node), frame);
    }

    // What one shard may have unanswered on the log link to that box, whatever its pace.
    [[nodiscard]] std::size_t unpaced_bytes_to(BoxId box) const;
    // Brings the pace of the log link to that box up to date.
    const LinkPace& look_at_link_to(BoxId box);
    // Whether full disks leave the shard with too few members that have room. Any others it can do without, so it goes
    // on until their hosts stop.
    [[nodiscard]] bool lacks_disk_room_for(ShardId shard) const;
    // Of a partner. It has been missed for longer than a hiccup lasts, so repairs no longer count on it.
    [[nodiscard]] bool takes_for_gone(BoxId box) const;
    // For a shard of which this box is a member.
    [[nodiscard]] std::size_t complete_copies_in_touch(ShardId shard) const;
    // Whether clients or a split wait until more members have the shard on disk.
    [[nodiscard]] bool awaits_copies_of(ShardId shard) const;
    // Whether a snapshot of the shard may be taken or fetched now, beside those that the lane has in memory.
    [[nodiscard]] bool has_room_for_snapshot_of(ShardId shard) const;
    // For a snapshot of about that size, which is 0 if there is no telling.
    BinPtr take_bin(std::uint64_t expected_bytes);

    // For an order. The bin is held until the node returns it or has ended.
    BinNumber lend(NodeId node, BinPtr bin) {
        const BinNumber number = bin->number();
        lent_bins[number] = {node, std::move(bin)};
        return number;
    }

    const Endpoint self;
    Ports& ports;
    Store& store;
    const Tuning tuning;

    std::function<Replica*(ShardId)> find_replica;  // Null for a shard of which this lane has no copy.
    MapPtr map;
    Routes routes;
    Instant now;
    WallTime wall;
    Instant last_packet_at;  // Later than `now` if one has come in this turn.
    Instant awake_since;     // When this lane last stalled. It cannot tell who else did meanwhile.

    Buffer to_self;
    Buffer scratch;
    Buffer lone_input;
    Buffer packed_events;
    Buffer prefaced_events;
    std::shared_ptr<const Buffer> owner_of_node_frames;  // While they are being read. It may be null.
    PeerWatch peers{self, ports, tuning};
    Relays relays{*this};
    SharedPackets shared_packets{self};
    AnswerBundler answers{*this};
    OwnDisk own_disk{*this};
    OwnLinks own_links{*this};
    CommittedTime committed_time;
    Rooms rooms;
    Leeway leeway{tuning};
    Relief relief{*this};
    Heirs heirs{*this};
    std::vector<LinkPace> link_paces;  // By box.
    std::vector<Instant> node_heard_at;
    std::vector<std::size_t> holding_primaries;  // By node: those at which inputs waited at the last sweep.
    std::map<BinNumber, LentBin> lent_bins;
    HeldSnapshots held_snapshots;
    SnapshotLine snapshot_line;
    bool box_takes_clients = true;
    bool tells_of_full_disk = false;
    std::map<BoxId, Instant> full_disks;  // When each was last said to be, for this box's too. Sweeps forget the old.
    std::map<ShardId, Instant> copies_awaited_at;  // When a primary last said so.
    std::size_t downloads = 0;                     // Under way, for a repair or a move.
    std::size_t checkpoint_downloads = 0;
    Fifo<Unsynced> unsynced;
    bool commit_awaits_disk = false;      // Some entry that is not committed has been given to the store lately.
    Fifo<WatchedCommit> watched_commits;  // Of entries that only three members were given.
    Arrivals arrivals;
    std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms;
    Generation last_generation = 0;
    std::uint64_t last_ticket = 0;
    bool new_petition = false;
    bool is_catching_up = false;        // Some copy is, so this lane is handed no shard that could stay where it is.
    bool primaries_lack_cores = false;  // They wait for their nodes, and no core is idle. Backups then give way.
    bool has_loading = false;           // Some copy may be ready for its next piece.
    bool has_births = false;            // Some copy may have a part in a split.
    bool has_election = false;          // Some shard has just lost its primary, or been refused.
    Instant hand_home_at;               // No shard is handed to its home box before then, so that they go one by one.
    // Of entries that copies have read from the disk, or are reading.
    std::size_t unreplayed_bytes = 0;
    Instant pressed_until;
    Instant spares_yield_since;                      // When no spare was last due to wake.
    Instant wake_for_snapshot_at;                    // Likewise no spare begins to execute for want of a checkpoint.
    std::map<ShardId, Instant> awaited_checkpoints;  // When each was asked for.
    LaneFigures figures;
    work::Counts counts;
};

}  // namespace tandem
