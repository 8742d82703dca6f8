// Watches the links to other boxes, and accuses a neighbour that is silent, cannot hear this box, or has reset its
// link. An accusation is only one observer's opinion. Time for which this box was itself stalled counts against nobody,
// and while it or a neighbour has lately stalled and gone on, as on overloaded machines, it waits longer.
#pragma once

#include <vector>

#include "cluster/frames.hpp"
#include "cluster/liveness/stall_memory.hpp"
#include "cluster/post.hpp"
#include "cluster/tuning.hpp"

namespace tandem {

class Detector {
public:
    explicit Detector(const ClusterTuning& tuning) : tuning_(tuning) {}

    // Before each heartbeat of a neighbour is taken. Other boxes send theirs only now and then.
    void learn_from_gap(BoxId neighbour, Instant now);
    // Returns the earliest that the heartbeat can have been written, if its echo proves that.
    std::optional<Instant> on_heartbeat(BoxId from, const agent_frame::Heartbeat& heartbeat, Instant now);
    void on_link_broke(BoxId box) { link_to(box).broke = true; }
    void excuse(Duration own_stall, Instant now);
    // Forgets that the link has been idle, as when the box becomes a neighbour.
    void start_watching(BoxId box) { link_to(box) = {}; }

    [[nodiscard]] std::optional<agent_frame::Echo> echo_for(BoxId box, Instant now);
    // When the box is to be accused unless it is heard again. Far ahead if it has never been heard.
    [[nodiscard]] Instant deadline(BoxId box, Instant now);
    [[nodiscard]] bool answers(BoxId box, Instant now);
    // Whether several echoes in a row are overdue, as while a lost packet waits to be sent again.
    [[nodiscard]] bool is_late(BoxId box, Instant now);

private:
    struct Link {
        Instant their_sent;
        Instant received = long_ago;
        Instant our_sent = long_ago;  // The latest that they have echoed.
        Instant heard = long_ago;     // Like `received`, but put off by this box's own stalls.
        Instant echoed = long_ago;    // When `our_sent` last rose, likewise put off.
        StallMemory stalls{StallMemory::of_one_box};
        bool broke = false;
    };

    Link& link_to(BoxId box);
    [[nodiscard]] Duration longest_silence(Duration stall) const;
    [[nodiscard]] bool is_outage(Duration stall, Instant now) const;

    ClusterTuning tuning_;
    std::vector<Link> links_;
    StallMemory stalls_{StallMemory::of_any_box};  // Of this box and its neighbours.
};

}  // namespace tandem
