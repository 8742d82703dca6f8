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

}  // namespace tandem::runtime
