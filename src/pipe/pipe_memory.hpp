// The memory that a host shares with one node. Each side raises its flag before it sleeps and then looks at the queue
// once more; the other side writes first and then looks at the flag. So no wake-up is lost, and none is spent on a
// side that is awake.
#pragma once

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <memory>

#include "os/error.hpp"
#include "pipe/shared_queue.hpp"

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

    // std::atomic's own wait and notify do not reach across processes.
    void sleep_node(Sleep reason) { ::syscall(SYS_futex, &node, FUTEX_WAIT, reason, nullptr); }
    void wake_node(Sleep reason) {
        if (node.load() == reason && node.compare_exchange_strong(reason, awake))
            ::syscall(SYS_futex, &node, FUTEX_WAKE, 1);
    }
};

struct UnmapPipe {
    void operator()(PipeMemory* memory) const { ::munmap(memory, sizeof(PipeMemory)); }
};
using MappedPipe = std::unique_ptr<PipeMemory, UnmapPipe>;

inline MappedPipe map_pipe(int fd) {
    void* memory = ::mmap(nullptr, sizeof(PipeMemory), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    os::checked(memory == MAP_FAILED ? -1 : 0, "cannot map a node's pipe");
    return MappedPipe(static_cast<PipeMemory*>(memory));
}

}  // namespace tandem
