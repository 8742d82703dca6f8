#include "pipe/host_pipe.hpp"

namespace tandem {

HostPipe::HostPipe() : fd_(os::checked(::memfd_create("tandem-pipe", MFD_CLOEXEC), "cannot create a node's pipe")) {
    os::checked(::ftruncate(fd_.get(), sizeof(PipeMemory)), "cannot size a node's pipe");
    memory_ = map_pipe(fd_.get());
}

void HostPipe::flush() {
    if (outbox_.empty()) return;
    outbox_.consume(memory_->to_node.write(outbox_.view()));
    memory_->wake_node(PipeMemory::awaits_orders);
}

bool HostPipe::set_host_asleep(bool asleep) {
    memory_->host_asleep = asleep;
    return memory_->from_node.empty();
}

}  // namespace tandem
