#include "base/os/send_progress.hpp"

// The C library's tcp_info lacks the later fields, and clashes with the kernel's, so this file includes little else.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <string_view>

namespace tandem::os {

SendProgress send_progress(int socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
    const std::uint64_t written = info.tcpi_bytes_sent - info.tcpi_bytes_retrans + info.tcpi_notsent_bytes;
    return {.acknowledged = info.tcpi_bytes_acked,
            .unacknowledged = written - std::min<std::uint64_t>(written, info.tcpi_bytes_acked),
            .outstanding = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
            .timed_out = info.tcpi_retransmits > 0,
            .shortest_round_trip = std::chrono::microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt))};
}

void send_bursts_unpaced(int socket) {
    constexpr std::chrono::milliseconds least_round_trip{3};
    constexpr std::string_view reno = "reno";
    std::array<char, 17> name{};
    auto size = static_cast<socklen_t>(name.size() - 1);
    ::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
    if (std::string_view(name.data()).starts_with("bbr") &&
        send_progress(socket).shortest_round_trip >= least_round_trip)
        ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, reno.data(), reno.size());
}

std::uint64_t unacknowledged_bytes(int socket) {
    int bytes = 0;
    ::ioctl(socket, TIOCOUTQ, &bytes);
    return static_cast<std::uint64_t>(bytes);
}

}  // namespace tandem::os
