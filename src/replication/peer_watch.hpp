// Knows which other lanes this one is in touch with, in both directions. Time for which this lane itself stalled
// counts against nobody. There are three kinds of peer (journal/fixed-costs.md):
//
// - Partners share a shard with it, and get heartbeats all the time. One that is late is missed soon if its box does
//   not answer a ping either, and otherwise only after long, since taking shards from a busy lane adds to the work.
//   Where boxes have lately stalled and gone on, that takes longer, unless a whole zone is silent
//   (journal/suspecting.md).
// - Relays are asked for an echo whenever they are given frames to carry, and are late only while they owe one. So a
//   relay that is not used costs next to nothing.
// - Any other lane is asked now and then with its traffic, as nothing else would show a cut between just those two.
#pragma once

#include <vector>

#include "cluster/lane_report.hpp"
#include "cluster/liveness/stall_memory.hpp"
#include "cluster/map/map.hpp"
#include "replication/frames.hpp"
#include "replication/ports.hpp"
#include "replication/tuning.hpp"

namespace tandem {

class PeerWatch {
public:
    PeerWatch(Endpoint self, Ports& ports, const Tuning& tuning) : self_(self), ports_(ports), tuning_(tuning) {}

    void follow(const Map& map, std::vector<Endpoint> partners, Instant now);
    [[nodiscard]] const std::vector<Endpoint>& partners() const { return partners_; }
    [[nodiscard]] bool is_partner(Endpoint lane) { return of(lane).is_partner; }
    void watch_relays(std::vector<Endpoint> relays, Instant now);

    // One of this lane's primaries has logged an event, so its partners must notice its death quickly.
    void on_work(Instant now) { worked_at_ = now; }
    [[nodiscard]] bool has_work(Instant now) const;
    // The lane sends each partner a packet in every beat of this length. Zero while it keeps no beat.
    void keep_beat(Duration beat) { beat_ = beat; }
    [[nodiscard]] Duration beat() const { return beat_; }
    [[nodiscard]] bool keeps_a_beat() const { return beat_ != Duration{}; }
    // A longer wait between two turns is a stall of this lane.
    [[nodiscard]] Duration longest_rest() const { return std::max(tuning_.heartbeat, beat_); }
    void excuse(Duration own_stall, Instant now);
    // That lane is being given a frame for, or from, a lane that is no member of its shard.
    void on_relaying(Endpoint to, Instant now);
    void on_packet(Endpoint from, Instant now);
    // Returns the answer, if one is due.
    std::optional<peer::Heartbeat> on(Endpoint from, const peer::Heartbeat& heartbeat, Instant now);
    // Asked as a packet is begun: the heartbeat that it should carry, if any.
    std::optional<peer::Heartbeat> on_sending(Endpoint to, Instant now);
    [[nodiscard]] bool has_stalled_link() const { return has_stalled_link_; }
    // The lanes that are owed a packet now, whatever it holds. It also pings the boxes of those that are late.
    std::vector<Endpoint> owed_a_packet(Instant now);
    // When one will next be owed, or a partner be missed.
    [[nodiscard]] Instant next_due(Instant now) const;

    // In each turn, once its packets are taken.
    void look_at_partners(Instant now);
    // Whether that partner has been late by `patience`, or deaf for longer.
    [[nodiscard]] bool misses(BoxId box, Instant now, Duration patience) const;
    [[nodiscard]] bool misses(BoxId box, Instant now) const { return misses(box, now, patience_with(box)); }
    // Of any box: it is a partner that is missed, or the partners in its zone are all silent.
    [[nodiscard]] bool has_lost_touch_with(BoxId box, std::string_view zone, Instant now) const;
    [[nodiscard]] bool misses_any(Instant now) const;
    // Of a partner or a relay, whether or not its box answers pings.
    [[nodiscard]] bool is_late(BoxId box, Instant now, Duration patience) const;
    // Whether its link is late, and this box's kernel has timed out on it. As of the last sweep.
    [[nodiscard]] bool loses_packets_to(BoxId box) const { return of(box).loses_packets; }
    // What the lateness of most partners calls for.
    [[nodiscard]] Duration patience() const { return patience_; }
    // The factor does not apply while its whole zone is silent.
    [[nodiscard]] Duration patience_with(BoxId box, int factor = 1) const;
    // More than two thirds of the links to partners are at least this late, so the cause is likely to be here.
    [[nodiscard]] Duration delay_of_most_links(const Map& map, Instant now) const;
    [[nodiscard]] std::uint64_t map_version_of(BoxId box) const { return of(box).map_version; }

    // Now and then. It learns how late partners tend to be, and forgives what boxes that do not serve owe.
    void sweep(const Map& map, Instant now);
    void add_to(LaneReport& report, Instant now) const;

    // The round trip to a partner in another zone, at its best. A partner is not late for being far away.
    [[nodiscard]] Duration distance_to(BoxId box) const { return of(box).distance(); }

private:
    struct Peer {
        Endpoint endpoint;
        bool is_partner = false;
        bool is_relay = false;
        bool owes = false;  // An echo of `asked_at`, or of a later stamp. Not kept for partners.
        Instant sent_at;
        Instant heartbeat_at;  // When the next packet is to carry one.
        Instant heard_at;
        Duration gap{};       // As it has announced.
        Duration told_gap{};  // As this lane has announced to it.
        Instant their_stamp;
        Instant echoed;    // The latest of this lane's stamps that it has echoed.
        Duration queue{};  // How long that echo had waited in the links.
        Instant asked_at;
        Instant carried_at;                  // A relay owes nothing once it has echoed this stamp.
        Instant answer_at = Instant::max();  // When a relay must have its own question answered.
        Instant pinged_at;
        Instant unanswered_since;   // The earliest ping that may be unanswered.
        Duration lateness{};        // The worst of late, fading.
        Duration stalled_lately{};  // The sum of its stalls with lost packets, fading.
        bool loses_packets = false;
        Duration absence{};  // The longest that it has been since it was last prompt.
        StallMemory absences{StallMemory::of_one_box};
        Duration patience{};  // That the absences of late call for.
        std::size_t zone = 0;
        std::uint64_t map_version = 0;
        bool is_in_another_zone = false;
        std::optional<Duration> quickest_echo;

        [[nodiscard]] Duration distance() const { return quickest_echo.value_or(Duration{}); }
        [[nodiscard]] bool is_watched() const { return is_partner || is_relay; }
        [[nodiscard]] bool is_only_a_relay() const { return is_relay && !is_partner; }
    };

    // The partners in one zone.
    struct Zone {
        std::string name;
        std::size_t partners = 0;
        Duration silence{};  // Of them all, while this lane hears another zone.
        Duration longest_silence{};
        StallMemory silences{StallMemory::of_one_box};
        Duration patience{};
    };

    Peer& of(Endpoint endpoint);
    [[nodiscard]] const Peer& of(BoxId box) const { return peers_[std::size_t{box} * lanes_ + self_.lane]; }
    void watch(std::vector<Endpoint>& list, std::vector<Endpoint> fresh, bool Peer::*is_listed, Instant now);
    void take_echo(Peer& peer, Instant echo, Instant now);
    std::optional<peer::Heartbeat> heartbeat_for_relay(Peer& peer, Instant now);
    [[nodiscard]] Duration gap_to(const Peer& peer, Instant now) const;
    [[nodiscard]] Duration relay_gap() const;
    [[nodiscard]] Instant packet_due(const Peer& peer) const;
    [[nodiscard]] Duration echo_waits(const Peer& peer) const;
    [[nodiscard]] Instant deadline(const Peer& peer, Duration patience) const;
    [[nodiscard]] Instant suspected_at(const Peer& peer, Duration patience) const;
    [[nodiscard]] Instant missed_at(const Peer& peer, Duration patience) const;
    [[nodiscard]] Duration unanswered_for(const Peer& peer, Instant now) const;
    [[nodiscard]] Duration absence_of(const Peer& peer, Instant now) const;
    [[nodiscard]] std::optional<Duration> ended_stall(Duration& longest, Duration current) const;
    [[nodiscard]] bool is_worth_waiting_out(Duration stall) const;
    void follow_zones(const Map& map);
    void look_at_zones(Instant now);
    void weigh_patience(Instant now);
    [[nodiscard]] Duration delay_of(const Peer& peer, Instant now) const;
    [[nodiscard]] Duration stall_of(const Peer& peer, Instant now) const;
    [[nodiscard]] Instant next_ping(const Peer& peer) const;
    void ping_if_due(Peer& peer, Instant now);

    Endpoint self_;
    Ports& ports_;
    const Tuning& tuning_;
    LaneId lanes_ = 1;
    std::uint64_t map_version_ = 0;
    std::vector<Peer> peers_;
    std::vector<Endpoint> partners_;
    std::vector<Endpoint> relays_;
    std::vector<Endpoint> watched_;  // Both of those.
    std::vector<Endpoint> overdue_;  // Other lanes that owe an echo.
    std::vector<Zone> zones_;
    StallMemory absences_{StallMemory::of_any_box};
    Instant worked_at_;
    bool has_stalled_link_ = false;  // Now or lately.
    Duration beat_{};
    Duration patience_ = tuning_.least_patience;
};

}  // namespace tandem
