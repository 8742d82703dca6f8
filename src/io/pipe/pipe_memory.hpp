// The memory that a host shares with one node. Each side raises its flag before it sleeps and then looks at the queue
// once more; the other side writes first and then looks at the flag. So no wake-up is lost, and none is spent on a
// side that is awake.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "base/os/shared_mapping.hpp"
#include "base/work.hpp"
#include "io/pipe/shared_queue.hpp"

namespace tandem {

// The descriptors that a node inherits: this memory, and an eventfd that wakes its lane.
constexpr int pipe_memory_fd = 3;
constexpr int lane_doorbell_fd = 4;

// What a node leaves when it dies in user code that no entry asked for: see runtime/activity.hpp.
struct LastWords {
    std::uint64_t chore;
    std::array<char, 1024> reason;  // Ends in a zero. Empty if the node has left none.
};

struct PipeMemory {
    enum Sleep : std::uint32_t { awake, awaits_orders, awaits_room };

    std::atomic<Sleep> node;
    std::atomic<bool> host_asleep;
    SharedQueue to_node;
    SharedQueue from_node;
    LastWords last_words;
    std::atomic<std::uint64_t> running;  // The id of the step or chore that a tracing node is in, or zero.
    // What the node's processes take, and how much of that the host lets lie in memory. Zero is no limit.
    std::atomic<std::uint64_t> resident_bytes;
    std::atomic<std::uint64_t> cold_bytes;
    std::atomic<std::uint64_t> allowed_bytes;
    work::By<work::Task, std::atomic<std::uint64_t>> task_us;  // Processor time that the host has yet to take.

    // std::atomic's own wait and notify do not reach across processes.
    void sleep_node(Sleep reason) { ::syscall(SYS_futex, &node, FUTEX_WAIT, reason, nullptr); }
    void wake_node(Sleep reason) {
        if (node.load() == reason && node.compare_exchange_strong(reason, awake))
            ::syscall(SYS_futex, &node, FUTEX_WAKE, 1);
    }
};

using MappedPipe = os::SharedMapping<PipeMemory>;

inline MappedPipe map_pipe(int fd) {
    return os::map_shared<PipeMemory>(fd, 0, sizeof(PipeMemory), "a node's pipe");
}

}  // namespace tandem
