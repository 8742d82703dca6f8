#include "runtime/execute/mail_notes.hpp"

#include "runtime/execute/watches.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/serve/logged_resumes.hpp"

namespace tandem::runtime {
namespace {

void apply_note(Turn& turn, Process& process, const Event& note) {
    if (note.cause == Cause::watch) return apply_watch(turn, process, note);
    if (note.cause == Cause::skipped_timer) return apply_skip_of_timer(turn, process, note);
    if (note.cause == Cause::ripe_deadlines)
        return release_marked_deadlines(turn.shard, process, WallTime(Duration(static_cast<std::int64_t>(note.seq))));
    if (process.producers.numbering(note.producer).seq < note.seq)
        process.producers.skip_through(note.producer, note.seq);
}

bool may_have_notes(const Process& process) {
    return process.ties && !process.ties->mail.empty();
}

}  // namespace

void apply_or_keep_note(Turn& turn, Process& process, const Event& note) {
    may_have_notes(process) ? keep_mail(turn, process, note, MailEnd::back) : apply_note(turn, process, note);
}

void keep_note_second(Turn& turn, Process& process, const Event& note) {
    const Mail failed = take_mail(process);
    keep_mail(turn, process, note, MailEnd::front);
    keep_mail(turn, process, failed.view(), MailEnd::front);
}

void apply_first_notes(Turn& turn, Process& process) {
    while (may_have_notes(process) && process.ties->mail.front().is_note())
        apply_note(turn, process, take_mail(process).view());
}

void apply_first_notes_of_this_life(Turn& turn, Process& process) {
    while (may_have_notes(process) && process.ties->mail.front().is_note() &&
           !is_coming_watch(process.ties->mail.front()))
        apply_note(turn, process, take_mail(process).view());
}

void apply_all_notes(Turn& turn, Process& process) {
    if (!may_have_notes(process)) return;
    process.ties->mail.for_each([&](const Event& mail) {
        if (mail.is_note() && mail.cause != Cause::skipped_timer) apply_note(turn, process, mail);
    });
}

}  // namespace tandem::runtime
