// Notices a lane that this one sends to but cannot reach. Two boxes may share no shard and still carry each other's
// messages and requests, and then nothing else would show a cut between just those two.
#pragma once

#include <vector>

#include "cluster/lane_report.hpp"
#include "cluster/map/map.hpp"

namespace tandem {

class PeerWatch {
public:
    // Asked as a packet is begun: whether it should carry a Ping. An idle link is never pinged.
    bool wants_ping(Endpoint to, LaneId lanes, Instant now) {
        Peer& peer = find(to, lanes);
        if (!is_due(peer, now)) return false;
        peer.pinged_at = now;
        if (!std::exchange(peer.owes, true)) peer.owes_since = now;
        return true;
    }

    void on_pong(Endpoint from, LaneId lanes) { find(from, lanes).owes = false; }

    // Calls `resend` with each lane whose Ping is overdue. A box that does not serve is not waited for.
    template <class Resend>
    void sweep(const Map& map, Instant now, Resend&& resend) {
        for (Peer& peer : peers_) {
            peer.owes = peer.owes && map.boxes[peer.endpoint.box].serves();
            if (peer.owes && is_due(peer, now)) resend(peer.endpoint);
        }
    }

    void add_to(LaneReport& report, Instant now, Instant awake_since) const {
        for (const Peer& peer : peers_) {
            const Duration length = now - std::max(peer.owes_since, awake_since);
            if (peer.owes && length > ping_interval) note_stall(report.stalls, peer.endpoint.box, length);
        }
    }

private:
    static constexpr Duration ping_interval{400'000};
    static constexpr Duration retry_interval{100'000};

    struct Peer {
        Endpoint endpoint;
        Instant pinged_at;
        Instant owes_since;
        bool owes = false;
    };

    // An overdue Ping is repeated quickly, so that a few lost ones do not pass for a cut.
    static bool is_due(const Peer& peer, Instant now) {
        const bool overdue = peer.owes && now - peer.owes_since >= ping_interval;
        return now - peer.pinged_at >= (overdue ? retry_interval : ping_interval);
    }

    Peer& find(Endpoint endpoint, LaneId lanes) {
        const std::size_t place = std::size_t{endpoint.box} * lanes + endpoint.lane;
        if (place >= peers_.size()) peers_.resize(place + 1);
        peers_[place].endpoint = endpoint;
        return peers_[place];
    }

    std::vector<Peer> peers_;
};

}  // namespace tandem
