// A watch belongs to one life of the watched process, and to one life of the watcher. It is for the life that is
// running; failing that, for one that has just ended, unless the watcher has been told of it; or else for the next.
// It waits behind the process's mail, in which its own sender may have ended one life and begun another.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// `fresh_id` is random. `starts_it` says that a message from the same event follows, so a life that is over is not
// meant.
void begin_watch(Turn& turn, Process& watcher, std::string_view watched, std::uint64_t fresh_id, bool starts_it);
// The process's life is over: tells its watchers, and gives up its own watches.
void end_watches(Turn& turn, Process& process);
// After an input or a timer has overtaken the process's mail and ended it. The watches in that mail were on that life.
void end_overtaken_watches(Turn& turn, Process& process);
// Before an input overtakes the mail that was to start the process. A watch for that life goes back into the mail.
void set_coming_watch_aside(Turn& turn, Process& process);
// Whether this piece of mail is a watch on the life that the next piece is to start.
[[nodiscard]] bool is_coming_watch(const Event& mail);

void on_watch(Turn& turn, const letter::Watch& letter);
// When its turn has come (mail_notes.hpp).
void apply_watch(Turn& turn, Process& process, const Event& note);
void on_exited(Turn& turn, const letter::Exited& letter);
// Whether this life of the watcher asked for the Exited with that id. If so, the caller must now have it handled.
bool accept_exit(Turn& turn, Process& watcher, std::string_view watched, std::uint64_t id);
// For a sweep.
void expire_told_of(Ties& watcher);

// A tandem::Exited for that process.
std::string exited_message(std::string_view process);

}  // namespace tandem::runtime
