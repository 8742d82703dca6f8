#include "runtime/serve/logged_resumes.hpp"

#include "runtime/execute/replies.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/serve/skipping.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

// The same whether it has had its turn or still waits.
wire::Fixed64 hash_of_event(Event event) {
    if (event.cause == Cause::broadcast) event.cause = Cause::message;
    if (event.cause == Cause::exit) event.seq = 0;
    return wire::Fixed64{hash64(wire::encode(event))};
}

// The note has the event's hash in place of a producer, and the time of the skip in place of a number.
std::optional<TimerKey> find_skipped_timer(const Process& process, const Event& note) {
    return process.timers.find_if([&](ByteView message) {
        const std::optional<Envelope> dated = envelope_in(message, Envelope::Kind::dated);
        return hash_of_event({Cause::timer, process.name(), dated ? dated->message : message}) == note.producer;
    });
}

std::uint64_t as_number(WallTime time) {
    return static_cast<std::uint64_t>(time.time_since_epoch().count());
}

LogIndex entry_of_earlier_run(const ShardState& shard, const Process& process) {
    const EarlierRun* const earlier = find_earlier_run(shard, process.name());
    return earlier == nullptr ? LogIndex{} : earlier->entry;
}

}  // namespace

void log_resume(Turn& turn, const Process& process, bool skips) {
    const auto skipped = skips ? std::optional(hash_of_event(process.ties->mail.front())) : std::nullopt;
    turn.workspace.transcriber.note_resumed(entry_of_earlier_run(turn.shard, process), skipped);
}

std::optional<schema::Problem> replay_resume_of_later_event(Turn& turn, Process& process) {
    const Transcriber& transcriber = turn.workspace.transcriber;
    const LogIndex had_run_in = entry_of_earlier_run(turn.shard, process);
    if (had_run_in == LogIndex{} || !transcriber.settles_inputs()) return std::nullopt;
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
    if (skipped) {
        const Event note{.cause = Cause::skipped_timer, .producer = *skipped, .seq = as_number(turn.shard.now)};
        keep_mail(turn, process, note, MailEnd::back);
    }
    return schema::Problem();
}

void apply_skip_of_timer(Turn& turn, Process& process, const Event& note) {
    if (const std::optional<TimerKey> timer = find_skipped_timer(process, note)) skip_timer(turn, process, *timer);
}

void forget_skips_of_unset_timers(Turn& turn, Process& process) {
    remove_mail_if(turn, process, [&](const Event& mail) {
        if (mail.cause != Cause::skipped_timer) return false;
        const std::optional<TimerKey> timer = find_skipped_timer(process, mail);
        return !timer || as_number(timer->due) > mail.seq;
    });
}

}  // namespace tandem::runtime
