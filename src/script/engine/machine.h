// The whole state of one engine. The translated code has no variable outside it, so a copy of it is a copy of the
// engine.
#pragma once

#include <stdint.h>

enum {
    machine_page_bytes = 65536,
    machine_largest_memory = 32 << 20,
    machine_card_bytes = 256,
    machine_cards = machine_largest_memory / machine_card_bytes,
    machine_bytes_for_a_unit_of_fuel = 32,
    machine_deepest_call = 2500,  // Keeps the native stack under 2 MiB.
};

typedef enum { machine_out_of_bounds, machine_out_of_fuel, machine_too_deep, machine_broken } MachineTrap;

// The memory follows it.
struct __attribute__((aligned(64))) TandemMachine {
    uint64_t size;  // Of the memory, as the engine sees it.
    int64_t fuel;   // Each call and each turn of a loop burns one unit. Copying burns some too.
    uint32_t stack_pointer;
    uint32_t depth;  // Of the engine's calls, while it is calling the host.
    uint64_t capacity;
    uint64_t image;  // Which image the memory differs from only in its dirty cards, or zero.
    void* host;
    void* watch;  // Gets what a walk of the heap finds.
    // A write marks the card of its first byte, and may reach up to seven bytes into the next.
    __attribute__((aligned(64))) uint8_t dirty[machine_cards + 64];
};

__attribute__((noreturn, cold)) void tandem_machine_trap(struct TandemMachine* machine, MachineTrap trap);
// Returns how many pages there were.
uint32_t tandem_machine_grow(struct TandemMachine* machine, uint32_t pages);
// Gives a machine whose `size` is zero the engine's first memory.
void tandem_machine_initialize(struct TandemMachine* machine);
