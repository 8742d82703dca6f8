// Makes TCP repair a loss sooner than after its usual 200 ms, which doubles with each further loss.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <chrono>

namespace tandem::os {

// Sockets accepted from a listening one inherit this. Kernels before Linux 6.15 ignore `soonest`, so nothing may rely
// on it.
inline void retransmit_promptly(int socket, std::chrono::microseconds soonest) {
    constexpr int tcp_rto_min_us = 45;
    const auto set = [socket](int name, int value) { ::setsockopt(socket, IPPROTO_TCP, name, &value, sizeof value); };
    set(tcp_rto_min_us, static_cast<int>(soonest.count()));
    set(TCP_THIN_LINEAR_TIMEOUTS, 1);  // No doubling while only a few packets are in flight.
}

}  // namespace tandem::os
