// A reliable, ordered byte stream in each direction between a host and one of its nodes.
// Frames may arrive in pieces: consume the whole ones from the inbox and leave the rest.
#pragma once

#include "base/buffer.hpp"

namespace tandem {

// The descriptor under which a node inherits its end.
constexpr int node_pipe_fd = 3;

// The node's end.
class NodePipe {
public:
    Buffer& inbox() { return inbox_; }
    Buffer& outbox() { return outbox_; }

    // Adds what has arrived to the inbox. With `wait`, sleeps until something has. False once the host is gone.
    bool receive(bool wait);
    // Sends the whole outbox, waiting for room if need be.
    void flush();
    // Sends these bytes without the outbox. Allocates nothing, so a signal handler may call it while a handler runs.
    void send(ByteView bytes);

private:
    int fd_ = node_pipe_fd;
    Buffer inbox_;
    Buffer outbox_;
};

}  // namespace tandem
