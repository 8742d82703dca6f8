#include "io/pipe/host_pipe.hpp"

#include "io/pipe/shared_file.hpp"

namespace tandem {

HostPipe::HostPipe() : fd_(create_shared_file("tandem-pipe", sizeof(PipeMemory))), memory_(map_pipe(fd_.get())) {}

void HostPipe::flush() {
    if (outbox_.empty()) return;
    outbox_shrinker_.consume(outbox_, writer_.write(memory_->to_node, outbox_.view()));
    memory_->wake_node(PipeMemory::awaits_orders);
}

// Fresh memory can cost 10 ms a megabyte, so a lane that moved a huge frame would seem stuck. Unused room is free.
void HostPipe::gather(ByteView bytes) {
    constexpr std::size_t huge_bytes = std::size_t{4} << 20U;
    constexpr std::size_t most_room = std::size_t{512} << 20U;
    const std::size_t size = unfinished_->size() + bytes.size();
    if (size >= huge_bytes && size > unfinished_->capacity()) unfinished_->reserve(std::min(16 * size, most_room));
    unfinished_->append(bytes);
}

void HostPipe::keep_only(ByteView rest) {
    if (unfinished_.use_count() == 1)
        return unfinished_shrinker_.consume(*unfinished_, unfinished_->size() - rest.size());
    unfinished_ = std::make_shared<Buffer>();
    unfinished_shrinker_ = {};
    gather(rest);
}

bool HostPipe::set_host_asleep(bool asleep) {
    memory_->host_asleep = asleep;
    return memory_->from_node.empty();
}

}  // namespace tandem
