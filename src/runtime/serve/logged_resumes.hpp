// An event that fails only on a replay parks its process earlier than it had parked on the primary. The resumes that
// the log has after it were meant for other events, and must neither skip that one nor run it again.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Just before a resume takes effect.
void log_resume(Turn& turn, const Process& process, bool skips);

// Empty unless the present resume is such a one, and otherwise its outcome. The process stays parked, and loses from
// its mail the event that the primary skipped.
std::optional<schema::Problem> replay_resume_of_later_event(Turn& turn, Process& process);

// A timer that the primary skipped has not fired on such a replay, and may not even be set. So a note in the mail
// drops it in its turn.
void apply_skip_of_timer(Turn& turn, Process& process, const Event& note);
// Call before the event that had run is skipped. The timers that it had set never come, and no others may go for them.
void forget_skips_of_unset_timers(Turn& turn, Process& process);

}  // namespace tandem::runtime
