#include "runtime/all/broadcast_mail.hpp"

#include "runtime/execute/mail_notes.hpp"
#include "runtime/flow/pressure.hpp"

namespace tandem::runtime {
namespace {

// What it had accepted or begun before it was resumed keeps its turn.
bool has_unfinished_events(const ShardState& shard, const Process& process) {
    return process.is_working_off_inputs() || process.ties->mail.front().cause == Cause::timer ||
           find_earlier_run(shard, process.name) != nullptr;
}

}  // namespace

void move_broadcasts_forward(Turn& turn, Process& process) {
    Ties& ties = *process.ties;
    if (ties.broadcasts_are_first || has_unfinished_events(turn.shard, process)) return;
    std::map<std::string, std::uint64_t, std::less<>> to_come;  // By sender.
    bool repeats_the_past = false;
    ties.mail.for_each([&](const Event& mail) {
        if (mail.cause == Cause::broadcast) ++to_come[std::string(mail.sender)];
        repeats_the_past |= mail.cause == Cause::call_count || mail.cause == Cause::skipped_timer;
    });
    if (repeats_the_past) return;  // These notes hold only for the order in which the events had run before.
    Spill& spill = turn.workspace.spill;
    Spool<Event> overtaken;
    std::exchange(ties.mail, {}).for_each([&](const Event& mail) {
        const auto of_sender = to_come.find(mail.sender);
        if (of_sender == to_come.end()) return overtaken.push_back(spill, mail);
        ties.mail.push_back(spill, mail);
        if (mail.cause == Cause::broadcast && --of_sender->second == 0) to_come.erase(of_sender);
    });
    overtaken.for_each([&](const Event& mail) { ties.mail.push_back(spill, mail); });
    ties.broadcasts_are_first = true;
    apply_first_notes(turn, process);
}

void await_broadcasts(Turn& turn, Process& process) {
    if (!std::exchange(process.ties->awaits_broadcasts, true)) reconsider(turn, process);
}

}  // namespace tandem::runtime
