// Parking and back pressure, by process. Both follow from the log alone, so every copy stops the same processes at the
// same event.
//
// A process is congested when its sends are stuck or its mail piles up. It is then *pressed*: it takes no inputs or
// timers. It asks the same of each process that floods it, and they of theirs, for a few hops. A request
// stands until it is lifted, so nothing leaks through while a shard is stopped for hours.
#pragma once

#include <functional>

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

void park(Turn& turn, Process& process, Parked::Why why, std::string reason);
void unpark(Turn& turn, Process& process);
// If the process is parked on an event, makes the shard cautious of such events.
void raise_caution(ShardState& shard, const Ties& ties);

// Keeps the event for later, behind the other mail, or ahead of it if it is the one that failed.
enum class MailEnd : std::uint8_t { front, back };
void keep_mail(Turn& turn, Process& process, const Event& event, MailEnd end);
// Behind only so many pieces. It rewrites all the mail.
void keep_mail_behind(Turn& turn, Process& process, const Event& event, std::uint64_t pieces);
Mail take_mail(Process& process);
void drop_mail(Ties& ties);
// It reads all the mail, in order. `is_removed` must not look at the mail, nor `reconsider` the process.
void remove_mail_if(Turn& turn, Process& process, const std::function<bool(const Event&)>& is_removed);

// Call after any change to the process's ties.
void reconsider(Turn& turn, Process& process);

// Whether a send by this pressed process adds to the congestion.
bool feeds_congestion(const Turn& turn, const Process& process, std::string_view to);
// For a message that feeds the congestion. Passes the process's signal, if it has one, to a sender that floods it.
void press_feeder(Turn& turn, Process& process, const Event& message);

void on_pressure(Turn& turn, const letter::Pressure& letter);
// A recovery can take either shard back, and the hold would then never be lifted. So a held process asks now and then.
void query_holds(Turn& turn, Process& process);
void on_hold_query(Turn& turn, const letter::HoldQuery& query);
void apply_debts(Turn& turn, const DebtChanges& changes);
// For a process with ties that has come from another shard, whose outbox this one does not have.
void owe_only_unsent(Turn& turn, Process& process);

}  // namespace tandem::runtime
