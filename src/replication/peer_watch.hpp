// Knows which other lanes this one is in touch with, in both directions. Partners, which share a shard with it, get
// heartbeats all the time. One that is late is missed soon if its box does not answer a ping either, and otherwise only
// after long, since taking shards from a lane that is merely busy adds to the work. Relays get heartbeats too, less
// often. Any other lane gets one now and then with its traffic, as nothing else would show a cut between just those
// two. Time for which this lane itself stalled counts against nobody.
#pragma once

#include <vector>

#include "cluster/lane_report.hpp"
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

    void on_work(Instant now) { worked_at_ = now; }
    void excuse(Duration own_stall, Instant now);
    void on_packet(Endpoint from, Instant now);
    // Returns the answer, if one is due.
    std::optional<peer::Heartbeat> on(Endpoint from, const peer::Heartbeat& heartbeat, Instant now);
    // Asked as a packet is begun: the heartbeat that it should carry, if any.
    std::optional<peer::Heartbeat> on_sending(Endpoint to, Instant now);
    [[nodiscard]] bool wants_padding(BoxId box) const { return has_stalled_link_ && of(box).is_partner; }
    // The lanes that are owed a packet now, whatever it holds. It also pings the boxes of those that are late.
    std::vector<Endpoint> owed_a_packet(Instant now);
    // When one will next be owed, or a partner be missed.
    [[nodiscard]] Instant next_due(Instant now) const;

    // Whether that partner has been late by `patience`, or deaf for longer.
    [[nodiscard]] bool misses(BoxId box, Instant now, Duration patience) const;
    [[nodiscard]] bool misses(BoxId box, Instant now) const { return misses(box, now, patience_); }
    [[nodiscard]] bool misses_any(Instant now) const;
    // Of a partner or a relay, whether or not its box answers pings.
    [[nodiscard]] bool is_late(BoxId box, Instant now, Duration patience) const;
    [[nodiscard]] Duration patience() const { return patience_; }
    [[nodiscard]] std::uint64_t map_version_of(BoxId box) const { return of(box).map_version; }

    // Now and then. It learns how late partners tend to be, and forgives what boxes that do not serve owe.
    void sweep(const Map& map, Instant now);
    void add_to(LaneReport& report, Instant now) const;

private:
    struct Peer {
        Endpoint endpoint;
        bool is_partner = false;
        bool is_relay = false;
        bool owes = false;  // An echo of `asked_at`, or of a later stamp. Not kept for those that are watched.
        Instant sent_at;
        Instant heartbeat_at;  // When the next packet is to carry one.
        Instant heard_at;
        Duration gap{};  // As it has announced.
        Instant their_stamp;
        Instant echoed;  // The latest of this lane's stamps that it has echoed.
        Instant asked_at;
        Instant pinged_at;
        Instant unanswered_since;   // The earliest ping that may be unanswered.
        Duration lateness{};        // The worst of late, fading.
        Duration stalled_lately{};  // The sum of its stalls, fading.
        std::uint64_t map_version = 0;

        [[nodiscard]] bool is_watched() const { return is_partner || is_relay; }
    };

    Peer& of(Endpoint endpoint);
    [[nodiscard]] const Peer& of(BoxId box) const { return peers_[std::size_t{box} * lanes_ + self_.lane]; }
    void watch(std::vector<Endpoint>& list, std::vector<Endpoint> fresh, bool Peer::*is_listed, Instant now);
    [[nodiscard]] Duration own_gap(Instant now) const;
    [[nodiscard]] Duration gap_to(const Peer& peer) const;
    [[nodiscard]] Instant deadline(const Peer& peer, Duration patience) const;
    [[nodiscard]] Instant missed_at(const Peer& peer, Duration patience) const;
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
    Instant worked_at_;
    bool has_stalled_link_ = false;  // Now or lately.
    Duration announced_gap_ = tuning_.idle_heartbeat;
    Duration patience_ = tuning_.least_patience;
};

}  // namespace tandem
