// The host's end of the stream to one node. No call blocks.
#pragma once

#include "base/buffer.hpp"
#include "os/fd.hpp"

namespace tandem {

class HostPipe {
public:
    HostPipe();

    // For the node to inherit as node_pipe_fd.
    os::Fd take_node_end() { return std::move(node_end_); }
    // Readable when `receive` has work.
    [[nodiscard]] int fd() const { return fd_.get(); }

    Buffer& inbox() { return inbox_; }
    Buffer& outbox() { return outbox_; }

    // False if nothing had arrived.
    bool receive();
    // Sends as much of the outbox as there is room for.
    void flush();

private:
    os::Fd fd_;
    os::Fd node_end_;
    Buffer inbox_;
    Buffer outbox_;
};

}  // namespace tandem
