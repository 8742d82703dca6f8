#include "bench/delay_line.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <deque>
#include <vector>

#include "base/os/error.hpp"
#include "bench/timeline.hpp"

namespace tandem::bench {

DelayLine::DelayLine(const std::string& device, Duration delay)
    : device_("/dev/net/tun", O_RDWR | O_NONBLOCK), delay_(delay) {
    ifreq request{};
    device.copy(&request.ifr_name[0], IFNAMSIZ - 1);
    request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
    os::checked(::ioctl(device_.fd(), TUNSETIFF, &request), "cannot make the device {}", device);
    // A sender's 64 KiB then pass as one packet, with no checksum, so the delay costs little processor time.
    os::checked(::ioctl(device_.fd(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4), "cannot set up the device {}", device);
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void DelayLine::run(const std::stop_token& stop) const {
    struct Packet {
        Instant due;
        std::string bytes;
    };
    constexpr std::size_t largest_packet = 128U << 10U;
    constexpr Duration longest_sleep = std::chrono::milliseconds(100);
    ::setpriority(PRIO_PROCESS, 0, PRIO_MIN);  // A cable does not wait for a core. This affects only the thread.
    std::vector<char> buffer(largest_packet);
    std::deque<Packet> in_flight;
    while (!stop.stop_requested()) {
        const ssize_t size = ::read(device_.fd(), buffer.data(), buffer.size());
        const Instant now = steady_now();
        if (size > 0) in_flight.push_back({now + delay_, {buffer.data(), static_cast<std::size_t>(size)}});
        for (; !in_flight.empty() && in_flight.front().due <= now; in_flight.pop_front()) {
            // A packet that the kernel refuses is lost, as on any network.
            std::ignore = ::write(device_.fd(), in_flight.front().bytes.data(), in_flight.front().bytes.size());
        }
        if (size > 0) continue;
        const std::chrono::nanoseconds sleep =
            in_flight.empty() ? longest_sleep : std::min<Duration>(in_flight.front().due - now, longest_sleep);
        const timespec timeout{.tv_sec = 0, .tv_nsec = sleep.count()};
        pollfd readable{.fd = device_.fd(), .events = POLLIN, .revents = 0};
        ::ppoll(&readable, 1, &timeout, nullptr);
    }
}

}  // namespace tandem::bench
