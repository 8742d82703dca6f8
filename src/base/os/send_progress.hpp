// What TCP knows of the bytes that were written to a connection.
#pragma once

#include <cstdint>

namespace tandem::os {

struct SendProgress {
    std::uint64_t acknowledged = 0;    // Bytes, since the connection opened.
    std::uint64_t unacknowledged = 0;  // Bytes, sent or not. Those that were sent twice do not count twice.
    bool outstanding = false;          // Some are not acknowledged yet.
    bool timed_out =
        false;  // The oldest of those had to be sent again. A peer that is only slow to read never causes this.
};

SendProgress send_progress(int socket);
// Whether they were sent or not.
std::uint64_t unacknowledged_bytes(int socket);

}  // namespace tandem::os
