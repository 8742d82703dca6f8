// Brings events to processes, in order: keeps the mail of one that is parked or behind, fires timers, and ends a
// process that exits.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Handles the event now, or keeps it. False if it is an input that cannot be decoded, and so was not taken.
// A reply to an input is left in the workspace. The caller tidies the process afterwards.
bool deliver(Turn& turn, Process& process, const Event& event);
// For an input that a primary has taken, and that must not be lost whatever this copy makes of it.
void deliver_taken_input(Turn& turn, Process& process, const Event& input, bool must_wait);
// Whether `deliver` will keep that event as mail.
bool will_keep(Turn& turn, Process& process, const Event& event);
// For an event that has begun, and joins the mail.
void keep_event(Turn& turn, Process& process, const Event& event);

// The process must have one, and must not be parked. The caller tidies it afterwards.
void fire_earliest_timer(Turn& turn, Process& process);
// Before `since::turn_order`. The timer becomes its only piece of mail.
void keep_earliest_timer(Turn& turn, Process& process);
void handle_first_mail(Turn& turn, Process& process);
// For a parked process. If that was the event that started it, it is as if it had not started.
void skip_first_mail(Turn& turn, Process& process);

// As exit() does. Mail is kept, and an input or a message in it starts a new life.
void end_process(Turn& turn, Process& process);
// The rest of an exit, once the instance has gone.
void forget_instance(Turn& turn, Process& process);

}  // namespace tandem::runtime
