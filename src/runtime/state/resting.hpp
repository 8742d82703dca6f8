// A process at rest: its record and its saved state in one small block, at under half the memory of one that is awake.
// Waking gives back an equal process, so nothing that executing a log yields depends on which processes rest.
#pragma once

#include <memory>
#include <vector>

#include "runtime/state/process.hpp"

namespace tandem::runtime {

class Resting {
public:
    // What many of a shard's resting processes have in common, so that each names its own in one byte.
    struct Habit {
        const ProcessType* type = nullptr;  // Null once the process has ended, and only its producers are left.
        std::uint16_t tally = 0;
        std::optional<ProducerId> only_producer;  // If empty, the block has all the producers.
        friend bool operator==(const Habit&, const Habit&) = default;
    };
    using Habits = std::vector<Habit>;

    // Null unless the process is small and has nothing but producers and a state that can be loaded again.
    // `scratch` is overwritten.
    static std::unique_ptr<Resting> pack(Process& process, Habits& habits, Buffer& scratch);
    // Calls no user code: the state is loaded by the process's next step, where a failure can park it.
    [[nodiscard]] std::unique_ptr<Process> wake(const Habits& habits) const;

    // Calls `look(process)` with a passing record, whose state can be saved but not run. No user code is called.
    template <class Look>
    void peek(const Habits& habits, Look&& look) const {
        Process process;
        process.instance.stand_for(unpack(habits, process));
        look(std::as_const(process));
    }

    [[nodiscard]] std::string_view name() const { return wire::Reader(bytes()).get<ByteView>(); }
    // Empty once the process has ended.
    [[nodiscard]] std::optional<std::uint16_t> tally(const Habits& habits) const;

    // The bytes follow the object.
    static void* operator new(std::size_t size, ByteView bytes) { return ::operator new(size + bytes.size()); }
    static void operator delete(void* block) { ::operator delete(block); }

    std::uint32_t place = 0;  // In the ProcessTable.

private:
    Resting(std::uint32_t at, ByteView bytes);

    [[nodiscard]] ByteView bytes() const { return {reinterpret_cast<const char*>(this + 1), size_}; }
    // Fills in all but the instance.
    Instance::Saved unpack(const Habits& habits, Process& process) const;

    std::uint32_t size_ = 0;
};

}  // namespace tandem::runtime
