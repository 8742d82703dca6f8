#include "pipe/host_pipe.hpp"

#include <sys/socket.h>

#include <array>

#include "os/error.hpp"

namespace tandem {

HostPipe::HostPipe() {
    std::array<int, 2> ends{};
    os::checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "cannot create a node's pipe");
    fd_.reset(ends[0]);
    node_end_.reset(ends[1]);
}

bool HostPipe::receive() {
    constexpr std::size_t most = std::size_t{256} << 10U;
    const ssize_t count = ::recv(fd(), inbox_.reserve(most), most, MSG_DONTWAIT);
    if (count > 0) inbox_.grow(static_cast<std::size_t>(count));
    return count > 0;
}

void HostPipe::flush() {
    if (outbox_.empty()) return;
    const ssize_t count = ::send(fd(), outbox_.data(), outbox_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count > 0) outbox_.consume(static_cast<std::size_t>(count));
}

}  // namespace tandem
