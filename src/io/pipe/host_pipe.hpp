// The host's end of the stream to one node. No call blocks.
#pragma once

#include <memory>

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
    // Its second argument, unless null, owns the bytes, and may be kept in place of a copy.
    template <class Taker>
    void receive(Taker&& take) {
        const bool any = memory_->from_node.read([&](ByteView bytes) {
            if (unfinished_->empty()) return gather(take(bytes, nullptr));
            gather(bytes);
            keep_only(take(unfinished_->view(), unfinished_));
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
    void move_time_to(work::By<work::Task>& us) {
        for (std::size_t task = 0; task < us.values.size(); ++task)
            us.values.at(task) += memory_->task_us.values.at(task).exchange(0);
    }
    void allow_bytes(std::uint64_t bytes) { memory_->allowed_bytes.store(bytes, std::memory_order_relaxed); }

private:
    void gather(ByteView bytes);
    void keep_only(ByteView rest);

    os::Fd fd_;
    MappedPipe memory_;
    QueueWriter writer_;
    Buffer outbox_;
    Shrinker outbox_shrinker_;
    std::shared_ptr<Buffer> unfinished_ = std::make_shared<Buffer>();
    Shrinker unfinished_shrinker_;
};

}  // namespace tandem
