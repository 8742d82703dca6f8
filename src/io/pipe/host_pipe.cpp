#include "io/pipe/host_pipe.hpp"

#include "io/pipe/shared_file.hpp"

namespace tandem {

HostPipe::HostPipe() : fd_(create_shared_file("tandem-pipe", sizeof(PipeMemory))), memory_(map_pipe(fd_.get())) {}

void HostPipe::flush() {
    if (outbox_.empty()) return;
    outbox_shrinker_.consume(outbox_, writer_.write(memory_->to_node, outbox_.view()));
    memory_->wake_node(PipeMemory::awaits_orders);
}

bool HostPipe::set_host_asleep(bool asleep) {
    memory_->host_asleep = asleep;
    return memory_->from_node.empty();
}

}  // namespace tandem
