// What a TypeScript module offers beside abi.hpp. Taking over a state replays each of its waiting handlers on trial,
// which can take far longer than a shard may pause. With these functions the node chooses which are replayed.
// They have a symbol of their own, so that a node of 0.6.0 still loads the module.
#pragma once

#include <tandem/abi.hpp>

namespace tandem::abi {
extern "C" {

// It is asked about each handler, from the last place down. A new handler takes the last place.
struct Director {
    // Within one deploy, a process's handler fares the same whenever it has the same `saved` bytes.
    bool (*wants)(Director* director, std::uint64_t place, Bytes saved);
    // The handler that it last wanted fits. The fuel is the same on every copy, and a unit takes about 10 ns.
    void (*has_passed)(Director* director, std::uint64_t fuel);
    // Whether that one of the module's `message_hooks` converts a message of the version that saved the state.
    bool (*uses_hook)(Director* director, std::size_t hook);
};

// Only for types that are vetted slowly (slow_vetting.hpp).
struct Rehearsing {
    Status (*upgrade)(void* process, std::size_t hook, Bytes state, Director* director, Output* error);
    // `process` has just loaded `state`.
    Status (*vet)(void* process, Bytes state, Director* director, Output* error);
};

using RehearsingEntry = const Rehearsing* (*)();
inline constexpr const char* rehearsing_symbol = "tandem_module_rehearsing";
}
}  // namespace tandem::abi
