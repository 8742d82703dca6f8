// A *note* is a piece of mail that runs no handler, and only has to take effect in its turn: a watch, a count of calls
// to a service, the skip of a timer, or the mark of deadlines that are ripe. It is applied as soon as it would be the
// first piece. So mail never begins with one, and a note neither starts a process nor makes it count as alive.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Applies it now unless the process has mail.
void apply_or_keep_note(Turn& turn, Process& process, const Event& note);
// For a process that is parked on its first piece of mail. The note's turn comes right after that.
void keep_note_second(Turn& turn, Process& process, const Event& note);
// Call when the first piece of mail has been dealt with.
void apply_first_notes(Turn& turn, Process& process);
// Only those that can concern a life which is about to end.
void apply_first_notes_of_this_life(Turn& turn, Process& process);
// Call before all the mail is dropped.
void apply_all_notes(Turn& turn, Process& process);

}  // namespace tandem::runtime
