// Bounds and intervals of the protocol. They change speed and memory, never an answer, so the simulator varies them.
#pragma once

#include <cstddef>

#include "base/ids.hpp"

namespace tandem {

struct Tuning {
    Duration heartbeat{15'000};        // The longest gap between packets to a partner, while the lane has work,
    Duration idle_heartbeat{100'000};  // and once it has logged nothing for a second.
    Duration least_patience{28'000};   // How late a partner may be. It grows with the lateness that most of them show.
    Duration claim_stagger{15'000};    // Between one member's turn to claim and the next one's.
    Duration settle{1'000'000};        // For how long a home box must keep up before it is handed the lead.

    Duration wait_for_node{4'000};          // A primary holds an entry this long, to log it with its transcript.
    Duration sweep_interval{25'000};        // How often every shard looks at its timeouts.
    Duration probe_after{50'000};           // A backup that owes an answer for this long is asked what it has.
    Duration idle_probe_after{250'000};     // Any other is asked this often, which shows it that the term goes on.
    Duration channel_probe_after{200'000};  // Likewise a shard that owes a confirmation.
    Duration fetch_retry_after{200'000};    // Likewise a box that owes a chunk.
    Duration longest_retry{1'600'000};      // Where the doubling of the last two stops.
    Duration confirmed_interval{100'000};   // How often a primary lets its copies trim their outboxes.
    Duration replay_interval{280'000};      // The longest that a backup's node waits to be given what is committed.
    Duration lag_that_unseats{1'000'000};   // A primary whose node is this far behind yields to a backup that is ahead.
    Duration lag_that_slows{500'000};       // With its node this far behind, or every backup's, new work only trickles.
    Duration lag_of_many{100'000};          // A node that is this far behind counts as late.
    Duration input_work{50'000};            // What the inputs that a node has been given and has not run may cost it.
    Duration lag_that_stops{3'000'000};     // With its node this far behind, messages stay with their senders.
    Duration upload_lifetime{10'000'000};   // How long a snapshot is kept for a joiner that has gone quiet.
    Duration checkpoint_patience{500'000};  // A spare asks again for a snapshot after this long, which then doubles.
    Duration commit_patience{400'000};      // A shard that lacks a member asks for one if a commit takes this long.
    Duration wake_after{500'000};           // A spare begins to execute this long after the map has moved it up.
    Duration repair_yields_for{5'000'000};  // A repair that no client waits for is put off this long on a busy lane.
    Duration spare_batch{50'000};           // How long the spares' entries may wait, while no member is late.
    Duration call_on_spare{3'000};          // Off the beat, a spare is sent an entry whose commit takes this long.

    std::size_t entry_bytes = 256U << 10U;     // An entry is closed once it is this large.
    std::size_t window_bytes = 4U << 20U;      // Sent to a backup, or on a channel, and not yet answered.
    std::size_t tail_that_slows = 8U << 20U;   // Uncommitted bytes of a shard at which inputs and timers wait,
    std::size_t tail_that_stops = 32U << 20U;  // and at which messages stay with their senders.
    std::size_t window_letters = 4096;         // Logged and not yet run, at least. Further parcels wait at the primary.
    std::uint32_t first_inputs = 1024;      // Logged and not yet run, until their cost is known. Cheap ones earn more,
    std::uint32_t least_inputs = 32;        // and dear ones fewer, down to these.
    std::size_t kept_bytes = 16U << 20U;    // Of a log, in memory, for a member that is late or away.
    std::size_t chunk_bytes = 128U << 10U;  // Of a copy, or of a long transcript.
    std::size_t copy_bytes_per_ms = 400'000;    // What a lane's copies aim at together, however long the round trip.
    std::size_t repair_bytes_per_ms = 32'000;   // The modest rate of a repair that no client waits for (leeway.hpp).
    std::size_t copies_at_once = 4;             // Snapshots that a lane fetches at a time. Twice that if clients wait.
    std::size_t load_bytes = 512U << 10U;       // Of a log that is being loaded, how much is copied in one turn.
    std::size_t cores = 1024;                   // That the lane and its nodes can use.
    std::size_t unreplayed_bytes = 64U << 20U;  // Read from the disk, at which a lane's other copies wait to read.
    std::size_t waking_bytes = 16U << 20U;      // Of snapshots and logs, for the spares that wake together.
    std::size_t snapshot_room = 128U << 20U;    // With so many bytes of snapshots in memory, a lane begins no other.
    std::size_t replays_at_once = 2;            // Nodes of one lane that replay a piece at a time.
    std::size_t least_compact_bytes = 4096;     // A shorter entry is left to LZ4. Frames need an eighth as many.
    std::size_t most_direct_boxes = 48;         // A larger cluster relays its messages through a grid.

    // Off the beat too, only three members get each entry at once. That saves a quiet cluster a tenth of its cores. The
    // host turns it off, since a busy machine then answered a quarter fewer HTTP callers. It is worth turning on only
    // where cores matter more than waits, and in the simulator, which keeps no beat (journal/the-wait.md).
    bool batches_every_spare_off_the_beat = true;

    // Lanes send one packet to each box even before they have kept a long beat. That halves the packets between boxes
    // of two lanes. It is off since on the short beat a lane reads too seldom to hand them on in time, and is worth
    // turning on only in the simulator, which keeps no beat (journal/one-beat.md).
    bool always_shares_packets = false;

    // A primary never runs an entry before its commit, so no take-over costs a load. It is off since each hop then
    // needs a second commit, and the inputs' allowance no longer sees a late node. It is worth turning on only where
    // stalls are frequent and loads take many seconds (journal/deposed-primaries.md).
    bool runs_only_committed = false;

    // In place of `kept_bytes`, for members that have given way to others on full links.
    [[nodiscard]] std::size_t most_kept_bytes() const { return 8 * kept_bytes; }
};

}  // namespace tandem
