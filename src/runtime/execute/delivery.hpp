// Brings events to processes, in order: starts a process on its first event, converts messages of other versions,
// keeps the mail of one that is parked, and ends one that exits.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Handles the event now, or keeps it. False if it is an input that cannot be decoded, and so was not taken.
// A reply to an input is left in the workspace. The caller tidies the process afterwards.
bool deliver(Turn& turn, Process& process, const Event& event);

// Acts on the next of the letters, which are from this or another shard.
void receive_letter(Turn& turn, wire::Reader& letters);

// These two stop when the turn's budget is spent.
void fire_timers(Turn& turn);
void do_leftover_work(Turn& turn);
// At an entry's end, charges the local letters that are still waiting to their authors.
void charge_leftovers(Turn& turn);

// As exit() does. Mail is kept, and starts a new process.
void end_process(Turn& turn, Process& process);

}  // namespace tandem::runtime
