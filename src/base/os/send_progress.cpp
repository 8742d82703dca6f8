#include "base/os/send_progress.hpp"

// The C library's tcp_info lacks the later fields, and clashes with the kernel's, so this file includes little else.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

namespace tandem::os {

SendProgress send_progress(int socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
    const std::uint64_t written = info.tcpi_bytes_sent - info.tcpi_bytes_retrans + info.tcpi_notsent_bytes;
    return {.acknowledged = info.tcpi_bytes_acked,
            .unacknowledged = written - std::min<std::uint64_t>(written, info.tcpi_bytes_acked),
            .outstanding = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
            .timed_out = info.tcpi_retransmits > 0};
}

std::uint64_t unacknowledged_bytes(int socket) {
    int bytes = 0;
    ::ioctl(socket, TIOCOUTQ, &bytes);
    return static_cast<std::uint64_t>(bytes);
}

}  // namespace tandem::os
