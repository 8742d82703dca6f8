#include "io/pipe/node_pipe.hpp"

#include <sys/eventfd.h>

namespace tandem {

void NodePipe::receive(bool wait) {
    while (!memory_->to_node.read([&](ByteView bytes) { inbox_.append(bytes); }) && wait) {
        memory_->node = PipeMemory::awaits_orders;
        if (memory_->to_node.empty()) memory_->sleep_node(PipeMemory::awaits_orders);
        memory_->node = PipeMemory::awake;
    }
}

void NodePipe::flush() {
    send(outbox_.view());
    outbox_shrinker_.consume(outbox_, outbox_.size());
}

void NodePipe::send(ByteView bytes) {
    while (!bytes.empty()) {
        bytes.remove_prefix(writer_.write(memory_->from_node, bytes));
        if (memory_->host_asleep && memory_->host_asleep.exchange(false)) ::eventfd_write(lane_doorbell_fd, 1);
        if (bytes.empty()) return;
        memory_->node = PipeMemory::awaits_room;
        if (!memory_->from_node.empty()) memory_->sleep_node(PipeMemory::awaits_room);
        memory_->node = PipeMemory::awake;
    }
}

}  // namespace tandem
