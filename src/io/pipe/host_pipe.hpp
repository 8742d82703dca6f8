// The host's end of the stream to one node. No call blocks.
#pragma once

#include "base/os/fd.hpp"
#include "base/shrinker.hpp"
#include "io/pipe/pipe_memory.hpp"

namespace tandem {

class HostPipe {
public:
    HostPipe();

    // For the node to inherit as pipe_memory_fd.
    [[nodiscard]] int memory_fd() const { return fd_.get(); }
    Buffer& outbox() { return outbox_; }

    // Calls `take` with what has arrived, if anything has. It returns the end of that if it cannot use it yet.
    template <class Taker>
    void receive(Taker&& take) {
        const bool any = memory_->from_node.read([&](ByteView bytes) {
            if (unfinished_.empty()) return unfinished_.append(take(bytes));
            unfinished_.append(bytes);
            unfinished_shrinker_.consume(unfinished_, unfinished_.size() - take(unfinished_.view()).size());
        });
        if (any) memory_->wake_node(PipeMemory::awaits_room);
    }

    // Sends as much of the outbox as there is room for.
    void flush();

    // While the host is asleep, the node rings the lane's doorbell when it sends. False if it has sent already.
    bool set_host_asleep(bool asleep);

    [[nodiscard]] const LastWords& last_words() const { return memory_->last_words; }
    [[nodiscard]] std::uint64_t running() const { return memory_->running; }
    [[nodiscard]] std::uint64_t resident_bytes() const { return memory_->resident_bytes; }
    [[nodiscard]] std::uint64_t cold_bytes() const { return memory_->cold_bytes; }
    void allow_bytes(std::uint64_t bytes) { memory_->allowed_bytes.store(bytes, std::memory_order_relaxed); }

private:
    os::Fd fd_;
    MappedPipe memory_;
    QueueWriter writer_;
    Buffer outbox_;
    Shrinker outbox_shrinker_;
    Buffer unfinished_;
    Shrinker unfinished_shrinker_;
};

}  // namespace tandem
