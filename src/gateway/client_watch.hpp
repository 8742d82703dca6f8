// Tells any thread whether a client still waits on its connection. It asks the kernel, because a box that wakes from a
// pause reads a request before it reads that the client has closed the connection since.
#pragma once

#include <poll.h>

#include <mutex>
#include <optional>

namespace tandem::gateway {

class ClientWatch {
public:
    explicit ClientWatch(int socket) : socket_(socket) {}

    // At the latest before the socket is closed, since its number is then used again.
    void end() {
        const std::lock_guard lock(mutex_);
        socket_.reset();
    }

    [[nodiscard]] bool client_waits() {
        const std::lock_guard lock(mutex_);
        if (!socket_) return false;
        pollfd watched{*socket_, POLLRDHUP, 0};
        ::poll(&watched, 1, 0);
        return watched.revents == 0;
    }

private:
    std::mutex mutex_;
    std::optional<int> socket_;
};

}  // namespace tandem::gateway
