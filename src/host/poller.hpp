// Waits for any of several descriptors to become readable. A watch ends when the last copy of its descriptor closes.
#pragma once

#include <sys/epoll.h>

#include <array>

#include "base/ids.hpp"
#include "base/os/error.hpp"
#include "base/os/fd.hpp"

namespace tandem {

class Poller {
public:
    [[nodiscard]] int fd() const { return epoll_.get(); }

    void watch(int descriptor, std::uint32_t tag) const {
        epoll_event event{.events = EPOLLIN, .data = {.u32 = tag}};
        os::checked(::epoll_ctl(fd(), EPOLL_CTL_ADD, descriptor, &event), "cannot watch a descriptor");
    }

    // Calls `on_ready` with the tag of each readable descriptor, and returns how many there were.
    template <class Handler>
    int poll(Duration longest_wait, Handler&& on_ready) const {
        std::array<epoll_event, 128> events;  // NOLINT(*-member-init): the kernel fills what is read.
        const auto wait = std::chrono::ceil<std::chrono::milliseconds>(std::max(longest_wait, Duration{}));
        const int count = ::epoll_wait(fd(), events.data(), events.size(), static_cast<int>(wait.count()));
        for (int i = 0; i < count; ++i) on_ready(std::uint32_t{events[static_cast<std::size_t>(i)].data.u32});
        return count;
    }

private:
    os::Fd epoll_{os::checked(::epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll set")};
};

}  // namespace tandem
