// One run of a process's handler: the node's side of tandem::Context.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

struct Handled {
    bool malformed = false;   // The message could not be decoded, so nothing ran.
    bool exits = false;       // The handler called exit(). Its instance is already gone.
    bool undone = false;      // It failed, and nothing is left of the event. Workspace::refusal says why.
    bool is_put_off = false;  // Nothing is left of the event either, since a coming module could not read its state.
    bool fed_congestion = false;
    bool filled_backlog = false;  // A consumer now holds the process.
    std::uint64_t digest = 0;     // Of everything that the handler did outside its own state.
    std::size_t effect_bytes = 0;
};

// Takes the entry's next step. The process must be running and accept the message. A reply to an input is left in the
// workspace. If the handler throws, this throws Fault, unless `is_saved` says that Workspace::state has the state.
Handled run_handler(Turn& turn, Process& process, const Event& event, std::string_view message_type, bool is_saved);

}  // namespace tandem::runtime
