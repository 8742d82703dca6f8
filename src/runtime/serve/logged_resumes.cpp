#include "runtime/serve/logged_resumes.hpp"

#include "runtime/execute/replies.hpp"
#include "runtime/flow/pressure.hpp"

namespace tandem::runtime {
namespace {

wire::Fixed64 hash_of_event(const Event& event) {
    return wire::Fixed64{hash64(wire::encode(event))};
}

LogIndex entry_of_earlier_run(const ShardState& shard, const Process& process) {
    const EarlierRun* const earlier = find_earlier_run(shard, process.name);
    return earlier == nullptr ? LogIndex{} : earlier->entry;
}

}  // namespace

void log_resume(Turn& turn, const Process& process, bool skips) {
    const auto skipped = skips ? std::optional(hash_of_event(process.ties->mail.front())) : std::nullopt;
    turn.workspace.transcriber.note_resumed(turn.shard.protocol, entry_of_earlier_run(turn.shard, process), skipped);
}

std::optional<schema::Problem> replay_resume_of_later_event(Turn& turn, Process& process) {
    const Transcriber& transcriber = turn.workspace.transcriber;
    const LogIndex had_run_in = entry_of_earlier_run(turn.shard, process);
    if (had_run_in == LogIndex{} || !transcriber.settles_inputs(turn.shard.protocol)) return std::nullopt;
    const line::Resumed* const logged = transcriber.find_resumed();
    if (logged == nullptr) return schema::Problem("the process was not resumed");
    if (logged->had_run_in == had_run_in) return std::nullopt;
    bool is_first = true;
    std::optional<wire::Fixed64> skipped = logged->skipped;
    remove_mail_if(turn, process, [&](const Event& mail) {
        if (std::exchange(is_first, false) || !skipped || hash_of_event(mail) != skipped) return false;
        note_dropped(turn, process, mail);
        skipped.reset();
        return true;
    });
    return schema::Problem();
}

}  // namespace tandem::runtime
