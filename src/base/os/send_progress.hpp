// What TCP knows of the bytes that were written to a connection.
#pragma once

#include <chrono>
#include <cstdint>

namespace tandem::os {

struct SendProgress {
    std::uint64_t acknowledged = 0;    // Bytes, since the connection opened.
    std::uint64_t unacknowledged = 0;  // Bytes, sent or not. Those that were sent twice do not count twice.
    bool outstanding = false;          // Some are not acknowledged yet.
    bool timed_out =
        false;  // The oldest of those had to be sent again. A peer that is only slow to read never causes this.
    std::chrono::microseconds shortest_round_trip{};
};

SendProgress send_progress(int socket);
// BBR spreads a burst over about a round trip, which between zones doubles a commit's time (journal/one-beat.md). So a
// connection that has BBR and a distant peer is given Reno, which every kernel allows.
void send_bursts_unpaced(int socket);
// Whether they were sent or not.
std::uint64_t unacknowledged_bytes(int socket);

}  // namespace tandem::os
