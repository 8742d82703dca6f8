// A process at rest: its record and its saved state in one small block, at under half the memory of one that is awake.
// Waking gives back an equal process, so nothing that executing a log yields depends on which processes rest.
#pragma once

#include <memory>
#include <vector>

#include "runtime/process.hpp"

namespace tandem::runtime {

class Resting {
public:
    // The types of a shard's resting processes, so that each names its own in one byte.
    using Types = std::vector<const ProcessType*>;

    // Null unless the process is small and has nothing but a state and producers. `scratch` is overwritten.
    static std::unique_ptr<Resting> pack(Process& process, Types& types, Buffer& scratch);
    // Throws std::runtime_error if the module cannot read the state that it saved.
    [[nodiscard]] std::unique_ptr<Process> wake(const Types& types) const;

    // Calls `look(process)` with a passing record, whose state can be saved but not run. No user code is called.
    template <class Look>
    void peek(const Types& types, Look&& look) const {
        Process process;
        const Instance::Saved saved = unpack(types, process);
        process.instance.stand_for(saved);
        look(std::as_const(process));
    }

    [[nodiscard]] std::string_view name() const { return wire::Reader(bytes()).get<ByteView>(); }

    // The bytes follow the object.
    static void* operator new(std::size_t size, ByteView bytes) { return ::operator new(size + bytes.size()); }
    static void operator delete(void* block) { ::operator delete(block); }

    std::uint32_t place = 0;  // In the ProcessTable.

private:
    Resting(std::uint32_t at, ByteView bytes);

    [[nodiscard]] ByteView bytes() const { return {reinterpret_cast<const char*>(this + 1), size_}; }
    // Fills in all but the instance.
    Instance::Saved unpack(const Types& types, Process& process) const;

    std::uint32_t size_ = 0;
};

}  // namespace tandem::runtime
