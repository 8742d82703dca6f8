#include "pipe/host_pipe.hpp"

#include <fcntl.h>

namespace tandem {

HostPipe::HostPipe()
    : fd_(os::checked(::memfd_create("tandem-pipe", MFD_CLOEXEC | MFD_ALLOW_SEALING), "cannot create a node's pipe")) {
    os::checked(::ftruncate(fd_.get(), sizeof(PipeMemory)), "cannot size a node's pipe");
    // A node that shrank it would crash the host.
    os::checked(::fcntl(fd_.get(), F_ADD_SEALS, F_SEAL_SHRINK), "cannot seal a node's pipe");
    memory_ = map_pipe(fd_.get());
}

void HostPipe::flush() {
    if (outbox_.empty()) return;
    outbox_.consume(memory_->to_node.write(outbox_.view()));
    // Given back, one snapshot's worth of memory serves every node in turn. Touching fresh pages stalls the lane.
    if (outbox_.empty() && outbox_.capacity() > (std::size_t{2} << 20U)) outbox_ = Buffer{};
    memory_->wake_node(PipeMemory::awaits_orders);
}

bool HostPipe::set_host_asleep(bool asleep) {
    memory_->host_asleep = asleep;
    return memory_->from_node.empty();
}

}  // namespace tandem
