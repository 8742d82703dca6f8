#include "base/os/packet_loss.hpp"

// The C library's tcp_info lacks the later fields, and clashes with the kernel's, so this file includes little else.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace tandem::os {

std::int64_t packets_lost(int socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
    return std::int64_t{info.tcpi_total_retrans} - info.tcpi_dsack_dups;
}

}  // namespace tandem::os
