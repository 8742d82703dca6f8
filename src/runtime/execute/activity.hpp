// Whose code the node is running, for its signal handlers. User code runs in a step or in a chore.
//
// A *step* has a place in the log, so one that fails parks its process. A *chore* has none: each copy destroys, loads
// and saves processes when it sees fit. A node that dies in one is started again with that chore *distrusted*, and
// then does without it, or does it only within steps.
#pragma once

#include <atomic>
#include <csetjmp>

#include "base/hash.hpp"
#include "protocol/node_frames.hpp"
#include "protocol/requests.hpp"

namespace tandem {

class CpuSamples;

inline constexpr Duration usual_cpu_limit = std::chrono::seconds(1);
inline constexpr std::string_view over_cpu_limit = " s of CPU time";     // In the reason for which a process parks.
inline constexpr std::string_view over_memory_limit = " GiB of memory";  // Likewise.

struct Chore {
    enum class Kind : std::uint8_t { destroying, loading, saving };

    Kind kind = Kind::destroying;
    ModuleHash module{};
    std::string_view subject;  // For saving, a process. Otherwise a type, since a loop costs a second each time.

    // The same in every run of a node.
    [[nodiscard]] std::uint64_t id() const {
        return hash64(subject, static_cast<std::uint64_t>(module) + static_cast<std::uint64_t>(kind));
    }
};

struct Activity {
    enum class Running : std::uint8_t { runtime, step, chore };

    // Call once the other fields are set.
    void enter(Running next) {
        if (const auto hook = before_change.load(std::memory_order_relaxed)) [[unlikely]] {
            hook(next);
        }
        std::atomic_signal_fence(std::memory_order_seq_cst);
        serial.store(serial.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
        running.store(next, std::memory_order_relaxed);
        std::atomic_signal_fence(std::memory_order_seq_cst);
    }
    [[nodiscard]] bool in_step() const { return running.load(std::memory_order_relaxed) == Running::step; }

    // Set only while the node's guard has something to do as user code begins or ends.
    mutable std::atomic<void (*)(Running next)> before_change = nullptr;
    std::atomic<std::uint64_t> serial = 0;  // Tells one step or chore from the next.
    std::atomic<Running> running = Running::runtime;
    std::size_t state_bytes = 0;  // Being destroyed, loaded or saved, which earns more time and memory.
    mutable std::size_t allocated_bytes =
        0;  // By the latest step or chore, freed or not. Only a real node counts them.
    Duration cpu_limit = usual_cpu_limit;
    const std::atomic<std::size_t>* unspilled_bytes = nullptr;  // Kept for a full disk, and so not charged to a step.

    ShardId shard = 0;
    Generation generation = 0;
    Step step;
    std::string_view process;
    std::string_view doing;  // Usually the message's type.
    bool is_trying_to_save = false;
    // Set while the step can be undone. After a clean crash the guard jumps there, and does not end the node.
    sigjmp_buf* recovery = nullptr;
    mutable std::string_view crash_reason;

    Chore chore;
    mutable const CpuSamples* cpu_samples = nullptr;  // The guard's, if the node has one.
};

}  // namespace tandem
