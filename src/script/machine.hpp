// The memory that the engine runs in. Every event finds it exactly as it was once the program had loaded, so nothing
// can pass from one event to the next but a process's fields, and an event does the same on every copy.
#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <stdexcept>
#include <string_view>
#include <vector>

extern "C" {
#include "script/engine/interface.h"
#include "script/engine/machine.h"
}

namespace tandem::script {

// The engine was stopped in the middle of its work. No script can catch this.
struct Trap : std::runtime_error {
    using runtime_error::runtime_error;
};

struct Image {
    // Makes Machine::has_changed look at these bytes.
    void guard(EngineAddress address, std::uint32_t size);

    std::uint64_t id = 0;  // A hash of the bytes, and never zero.
    std::uint32_t stack_pointer = 0;
    std::vector<char> bytes;
    std::vector<std::uint16_t> guarded_bytes;  // A bit for each byte.
    std::vector<std::uint16_t> guarded_cards;  // A bit for each card from which a write can reach such a byte.
};

class Machine {
public:
    static constexpr std::size_t spare_bytes = 8;  // An access that starts within the memory may end this far past it.
    static constexpr std::size_t largest_bytes = sizeof(TandemMachine) + machine_largest_memory + spare_bytes;

    // In `largest_bytes` that are zeros, or that a Machine has used before.
    explicit Machine(void* place, std::size_t capacity = machine_largest_memory);

    // For work that has no memory from the node. A node zeroes all that a module allocates, so this first tries with
    // little more than `least` bytes. `use` may therefore run twice.
    static void borrow(std::size_t least, const std::function<void(Machine&)>& use);

    void initialize();
    // `used` is the end of the engine's heap.
    [[nodiscard]] Image take_image(EngineAddress used);
    void rewind(const Image& image);
    // Whether a guarded byte differs. It looks only at the cards that were written to.
    [[nodiscard]] bool has_changed(const Image& image) const;

    // An address from the engine is checked like any other.
    [[nodiscard]] std::string_view read(EngineAddress address, std::size_t size) const;
    void write(EngineAddress address, std::string_view bytes);
    // Lets the engine say where a trap has stopped it.
    void refuel(const Image& image);
    // Since the last rewind.
    [[nodiscard]] std::uint64_t burnt_fuel() const;

    [[nodiscard]] TandemMachine* raw() const { return state_; }

private:
    TandemMachine* state_;
};

}  // namespace tandem::script
