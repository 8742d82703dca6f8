#include "pipe/node_pipe.hpp"

#include <sys/socket.h>

#include <cerrno>

namespace tandem {

bool NodePipe::receive(bool wait) {
    constexpr std::size_t most = std::size_t{64} << 10U;
    const ssize_t count = ::recv(fd_, inbox_.reserve(most), most, wait ? 0 : MSG_DONTWAIT);
    if (count > 0) inbox_.grow(static_cast<std::size_t>(count));
    return count > 0 || (count < 0 && (errno == EAGAIN || errno == EINTR));
}

void NodePipe::flush() {
    send(outbox_.view());
    outbox_.clear();
}

void NodePipe::send(ByteView bytes) {  // NOLINT(readability-make-member-function-const)
    while (!bytes.empty()) {
        const ssize_t count = ::send(fd_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
        if (count < 0 && errno != EINTR) return;  // The next receive reports that the host is gone.
        if (count > 0) bytes.remove_prefix(static_cast<std::size_t>(count));
    }
}

}  // namespace tandem
