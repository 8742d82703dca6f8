// What TCP knows of a connection's losses.
#pragma once

#include <cstdint>

namespace tandem::os {

// Packets that were sent again, less those that the other end has since said it got twice.
std::int64_t packets_lost(int socket);

}  // namespace tandem::os
