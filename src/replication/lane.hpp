// The replication protocol for the shards of one lane of one box. It does no I/O and reads no clock: the daemon and
// the simulator feed it the same calls. A turn is begin_turn, any number of inputs, then end_turn.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/clock_reading.hpp"
#include "cluster/load.hpp"
#include "cluster/outlook.hpp"
#include "replication/beat_vote.hpp"
#include "replication/channels/packet_packer.hpp"
#include "replication/context.hpp"
#include "replication/long_beat.hpp"
#include "replication/repair/eraser.hpp"
#include "replication/repair/old_disks.hpp"
#include "replication/repair/transfer.hpp"
#include "replication/split/births.hpp"

namespace tandem {

class Membership;

class Lane final : public StoreListener {
public:
    Lane(Endpoint self, NodeId nodes, Ports& ports, Store& store, const Tuning& tuning = {});
    ~Lane() override;

    void begin_turn(Instant now, ClockReading clock);
    // Entries that stay open take the next turn's events too, and reach no disk, backup or node until they are closed.
    // A closed one goes to its node first, and to the disks in the turn in which that answers.
    enum class Entries : std::uint8_t { close, leave_open };
    void end_turn(Entries entries = Entries::close);
    // The shell now takes its turns, and sends to all partners, in beats of this length. Zero if it keeps no beat.
    void keep_beat(Duration beat) { lane_.peers.keep_beat(beat_ = beat); }
    // Whether some primary has logged an entry that is not committed.
    [[nodiscard]] bool awaits_commits() const;
    // After the turn that closes a beat's entries.
    void begin_beat() { lane_.arrivals.begin_beat(); }
    // Whether the entries that this beat's write should have are still to come, from its node or from partners.
    [[nodiscard]] bool expects_entries() const { return has_drafts() || !lane_.arrivals.are_complete(); }
    // True if a commit waits for something that the store has been given since the last call.
    bool take_need_to_write() { return std::exchange(lane_.commit_awaits_disk, false); }
    // Once in each beat, while the disk writes: sends the spares their batches.
    void ship_batches();
    // After the turn that lets out a beat's outputs. The lanes then agree on the length of the next ones.
    void end_beat();
    Duration agreed_beat(Duration shortest) { return beat_vote_.beat(shortest, lane_.wall); }
    LongBeat& long_beat() { return long_beat_; }
    // The latest time for the next turn, if no input comes before.
    [[nodiscard]] Instant next_turn() const;
    // Whether some closed entry waits for its node.
    [[nodiscard]] bool has_drafts() const { return !drafting_.empty(); }

    // Only maps that carry this host's incarnation, in order. Some may be skipped.
    void on_map(MapPtr map);
    void on_packet(Endpoint from, ByteView packet, Traffic traffic);
    // An open connection for the log has broken or been replaced, with whatever was on its way.
    void on_connection_lost(Endpoint peer);
    // What the shell is to send for an outbox. It is valid until the next call on this thread. Other threads may
    // call it while the lane's own takes no map.
    [[nodiscard]] ByteView pack(Endpoint to, ByteView outbox) const;
    [[nodiscard]] bool packs_frames() const { return packs_frames_; }
    // Before each packet, from a shell whose turns take time.
    void note_packet_time(Instant now) { lane_.last_packet_at = now; }
    // About every Cores::look_interval.
    void on_cores(const Cores& cores, LaneTime time) { lane_.rooms.on_cores(cores, time); }
    // As often. A box that is out of touch with most others takes no clients, and nor do those that it can reach.
    void note_if_box_takes_clients(bool does) { lane_.box_takes_clients = does; }
    void on_gateway_frames(ByteView frames);
    // Returns the start of a frame that has not arrived whole. With `owner`, a long transcript is kept where it is.
    ByteView on_node_frames(ByteView frames, std::shared_ptr<const Buffer> owner = nullptr);
    // The node's process is new, and whatever was in its outbox has been thrown away.
    void on_node_restarted(NodeId node);

    void on_synced(WriteNumber through) override;
    void on_snapshot_saved(ShardId shard, Position position) override;
    void on_read(ShardId shard, std::uint64_t ticket, Holdings holdings) override;
    void on_snapshot_wanted(ShardId shard) override;

    // After a turn: a report for the control plane, if one is due. The caller fills in disk_stall.
    std::optional<LaneReport> take_report();
    LaneFigures take_figures();
    // About every work::Waits::interval.
    work::OfLane look_at_work();
    [[nodiscard]] std::uint64_t letters_taken() const { return lane_.figures.messages_taken; }
    std::vector<LedShard> look_at_led_shards();
    // Of any copy here. It is after the cluster's time if that has gone back.
    [[nodiscard]] WallTime latest_time() const;
    [[nodiscard]] bool is_copying() const {
        return lane_.downloads + lane_.checkpoint_downloads > 0 || !uploads_.empty();
    }
    [[nodiscard]] bool is_loading() const;
    [[nodiscard]] const Room& room() const { return lane_.rooms.own(); }
    [[nodiscard]] Outlook outlook() const;
    [[nodiscard]] const Moves& moves() const { return lane_.relief.moves(); }
    // The lanes with which this one shares a shard.
    [[nodiscard]] const std::vector<Endpoint>& partners() const { return lane_.peers.partners(); }
    // The lanes of this box that were handed frames since the last call. Their outboxes should be sent at once.
    std::vector<Endpoint> take_handed_to() { return std::exchange(handed_to_, {}); }
    // Some shard has only just lost its primary, so every delay of a turn is a client's wait.
    [[nodiscard]] bool is_in_a_hurry() const { return lane_.now < hurry_until_; }
    // Empty unless this lane takes itself for the shard's primary.
    [[nodiscard]] std::optional<Term> term_led(ShardId shard) const;
    // How long each node has owed the results of some entry.
    [[nodiscard]] std::vector<Duration> node_lags() const;

private:
    Membership* find(ShardId shard) { return shard < by_shard_.size() ? by_shard_[shard].get() : nullptr; }
    Replica* replica_of(ShardId shard);
    Membership* touch(ShardId shard);
    [[nodiscard]] bool is_known(Endpoint peer) const;
    void place_shards(const Map* before);
    void on_age_seen(BoxId by, const peer::AgeSeen& seen);
    NodeId node_for(ShardId shard);
    void dispatch(Endpoint from, ByteView frames);
    void dispatch(Endpoint from, const peer::Packed& packed);
    void dispatch(Endpoint from, const peer::PackedAppend& packed);
    void dispatch(Endpoint from, const peer::Handed& handed);
    void dispatch(Endpoint from, const peer::Relayed& relayed);
    template <class Frame>
    bool holds_for_map(Endpoint from, const Frame& frame);
    template <class Frame>
    void to_primary(ShardId shard, Endpoint from, const Frame& frame);
    template <class Frame>
    void to_member(Endpoint from, const Frame& frame);
    template <class Frame>
    void handle_node(const Frame& frame);
    void sweep();
    void tend_roles();
    void follow_routes();
    void finish_touched();
    void doubt_leads(Instant now);
    void note_clock_step(Duration step);
    void close_entries();
    void ship_drafts();
    void look_at_watched_commit();
    void call_on_spares(Instant shipped_by);
    [[nodiscard]] Duration patience_with_commits() const { return std::max(beat_, lane_.tuning.call_on_spare); }

    LaneContext lane_;
    InputBundler input_bundler_{lane_};
    Uploads uploads_;
    OldDisks old_disks_;
    BeatVote beat_vote_;
    LongBeat long_beat_;
    std::size_t lanes_in_long_beat_ = 0;  // Zero if the cluster cannot keep one.
    Duration beat_{};
    std::size_t closings_ = 0;
    Eraser eraser_{lane_, uploads_, [this](ShardId shard) { return replica_of(shard); }};
    Births births_{lane_, [this](ShardId shard) { return touch(shard); }};
    std::vector<std::unique_ptr<Membership>> by_shard_;
    std::vector<Membership*> memberships_;
    std::vector<bool> may_have_files_;
    Duration clock_stepped_{};
    std::vector<ShardId> touched_;
    std::vector<ShardId> open_;
    std::vector<ShardId> drafting_;  // Their primaries wait for their nodes, until `drafts_due_` at least.
    Instant drafts_due_ = Instant::max();
    std::map<Endpoint, Buffer> awaiting_map_;  // Frames of terms whose epochs the map has yet to show.
    Buffer from_self_;
    std::vector<Endpoint> handed_to_;
    PacketPacker packer_{lane_.tuning.least_compact_bytes / 8};
    bool packs_frames_ = false;
    Buffer unpacked_;      // Empty unless its frames are being handled.
    Instant expected_at_;  // When the shell was asked for the next turn.
    std::uint64_t events_seen_ = 0;
    Instant sweep_at_;
    Instant tend_at_;
    Instant hurry_until_;
    bool was_unsettled_ = false;
    Instant report_at_;
    std::map<ShardId, Instant> loading_since_;  // As of the last look.
};

}  // namespace tandem
