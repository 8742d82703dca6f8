// Bounds and intervals of the protocol. They change speed and memory, never an answer, so the simulator varies them.
#pragma once

#include <cstddef>

#include "base/ids.hpp"

namespace tandem {

struct Tuning {
    Duration sweep_interval{25'000};        // How often every shard looks at its timeouts.
    Duration probe_after{50'000};           // A backup that owes an answer for this long is asked what it has.
    Duration channel_probe_after{200'000};  // Likewise a shard that owes a confirmation.
    Duration fetch_retry_after{200'000};    // Likewise a box that owes a chunk.
    Duration longest_retry{1'600'000};      // Where the doubling of the last two stops.
    Duration confirmed_interval{100'000};   // How often a primary lets its copies trim their outboxes.
    Duration replay_interval{50'000};       // How often a backup's node is given what has been committed.
    Duration lag_that_slows{500'000};       // With any copy's node this far behind, inputs and timers wait.
    Duration lag_excused_for{2'200'000};    // A backup that alone stays so for longer counts against its box.
    Duration lag_that_stops{3'000'000};     // With the primary's node this far behind, messages stay with senders.
    Duration upload_lifetime{10'000'000};   // How long a snapshot is kept for a joiner that has gone quiet.
    Duration slow_copy_patience{800'000};   // How far in arrears a repair is before other boxes take it over.
    Duration bearable_copy{2'800'000};      // A download that will end within this is not given up.

    std::size_t entry_bytes = 256U << 10U;     // An entry is closed once it is this large.
    std::size_t window_bytes = 4U << 20U;      // Sent to a backup, or on a channel, and not yet answered.
    std::size_t tail_that_slows = 8U << 20U;   // Uncommitted bytes of a shard at which inputs and timers wait,
    std::size_t tail_that_stops = 32U << 20U;  // and at which messages stay with their senders.
    std::size_t chunk_bytes = 1U << 20U;       // What all of a lane's downloads ask for at once, on a quick link.
    std::size_t copy_bytes_per_ms = 80'000;    // What they aim at where round trips are long.
    std::size_t copies_at_once = 4;            // Paces repair: snapshots that one lane fetches at a time.

    [[nodiscard]] std::size_t largest_chunk() const { return 16 * chunk_bytes; }
};

}  // namespace tandem
