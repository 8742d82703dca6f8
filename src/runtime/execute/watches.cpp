#include "runtime/execute/watches.hpp"

#include <tandem/encoding.hpp>

#include "base/rare.hpp"
#include "runtime/execute/delivery.hpp"
#include "runtime/execute/mail_notes.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/flow/pressure.hpp"

namespace tandem::runtime {
namespace {

using Life = letter::Watch::Life;

void tell_watcher(Turn& turn, Process& ended, std::string_view watcher, std::uint64_t watch) {
    turn.shard.endings.note_told(ended.name(), watcher);
    send_letter(turn, ended, letter::Exited{watcher, ended.name(), watch});
}

bool is_watching(const Process& watcher, std::string_view watched, std::uint64_t id) {
    if (!watcher.ties) return false;
    const auto watch = watcher.ties->watching.find(watched);
    return watch != watcher.ties->watching.end() && id >= watch->second.first && id <= watch->second.latest;
}

}  // namespace

// A repeat is sent too: only the watched process knows whether it is still the same life.
void begin_watch(Turn& turn, Process& watcher, std::string_view watched, std::uint64_t fresh_id, bool starts_it) {
    const auto [watch, is_new] = ensure(watcher.ties).watching.try_emplace(std::string(watched));
    if (is_new) watch->second = {fresh_id, fresh_id};
    watcher.ties->told_of.erase(watch->first);
    const std::uint64_t id = ++watch->second.latest;
    send_letter(turn, watcher, letter::Watch{watched, watcher.name(), id, starts_it ? Life::coming : Life::latest});
}

void end_watches(Turn& turn, Process& process) {
    turn.shard.endings.note_ended(process.name());
    if (!process.ties) return;
    for (const auto& [watcher, id] : std::exchange(process.ties->watchers, {}))
        tell_watcher(turn, process, watcher, id);
    for (const auto& [watched, ids] : std::exchange(process.ties->watching, {})) {
        send_letter(turn, process, letter::Watch{watched, process.name(), 0, Life::none});
    }
    for (const auto& [watched, sweeps] : std::exchange(process.ties->told_of, {}))
        send_letter(turn, process, letter::Watch{watched, process.name(), 0, Life::none});
}

void end_overtaken_watches(Turn& turn, Process& process) {
    if (process.is_running() || !process.is_behind()) return;
    // A watch stays behind its own sender's messages, and so is for the life that they start.
    Names senders_ahead;
    remove_mail_if(turn, process, [&](const Event& mail) {
        const bool is_told = mail.cause == Cause::watch && wire::Reader(mail.message).get<Life>() == Life::latest &&
                             !senders_ahead.contains(mail.sender) &&
                             turn.shard.endings.is_news(process.name(), std::string(mail.sender));
        if (is_told) tell_watcher(turn, process, mail.sender, mail.seq);
        if (mail.cause == Cause::message) senders_ahead.emplace(mail.sender);
        return is_told;
    });
}

void set_coming_watch_aside(Turn& turn, Process& process) {
    Ties& ties = *process.ties;
    if (ties.mail.empty()) return;
    const auto watch = ties.watchers.extract(std::string(ties.mail.front().sending_process()));
    if (watch.empty()) return;
    keep_mail(turn, process, {Cause::watch, watch.key(), wire::encode(Life::coming), {}, watch.mapped()},
              MailEnd::front);
}

bool is_coming_watch(const Event& mail) {
    return mail.cause == Cause::watch && wire::Reader(mail.message).get<Life>() == Life::coming;
}

void on_watch(Turn& turn, const letter::Watch& letter) {
    Process& process = turn.shard.processes.find_or_add(letter.to);
    apply_or_keep_note(turn, process, {Cause::watch, letter.from, wire::encode(letter.life), {}, letter.id});
    turn.shard.processes.tidy(process);
}

void apply_watch(Turn& turn, Process& process, const Event& note) {
    auto& watchers = ensure(process.ties).watchers;
    const std::string watcher(note.sender);
    const auto life = wire::Reader(note.message).get<Life>();
    if (life == Life::none) {
        watchers.erase(watcher);
        turn.shard.endings.forget_told(process.name(), watcher);  // The news, if any, came too late.
    } else if (life == Life::latest && !process.is_running() && !watchers.contains(watcher) &&
               turn.shard.endings.is_news(process.name(), watcher)) {
        TANDEM_RARE("a watch on a process that has just ended");
        tell_watcher(turn, process, watcher, note.seq);
        reconsider(turn, process);
    } else {
        watchers[watcher] = note.seq;
    }
}

// The watcher may have exited while the news was on its way. It must not be started again by it, nor its next life
// told.
void on_exited(Turn& turn, const letter::Exited& letter) {
    Process* const watcher = turn.shard.processes.find(letter.to);
    if (watcher == nullptr || !is_watching(*watcher, letter.from, letter.id)) return;
    const std::string exited = exited_message(letter.from);
    const bool waits = letter.id != 0 && will_keep(turn, *watcher, {Cause::exit, letter.from, exited});
    if (!waits) accept_exit(turn, *watcher, letter.from, letter.id);
    deliver(turn, *watcher, {Cause::exit, letter.from, exited, {}, waits ? letter.id : 0});
    turn.shard.processes.tidy(*watcher);
}

bool accept_exit(Turn& turn, Process& watcher, std::string_view watched, std::uint64_t id) {
    if (!is_watching(watcher, watched, id)) return false;
    const auto watch = watcher.ties->watching.find(watched);
    if (id != watch->second.latest) return true;
    watcher.ties->watching.erase(watch);
    watcher.ties->told_of.emplace(watched, 0);
    turn.shard.has_expiring = true;
    return true;
}

void expire_told_of(Ties& watcher) {
    for (auto& [watched, sweeps] : watcher.told_of) ++sweeps;
    // One more, since the other shard sweeps at other times.
    std::erase_if(watcher.told_of, [](const auto& told) { return told.second > Endings::sweeps_kept + 1; });
}

std::string exited_message(std::string_view process) {
    return encode_message(Exited{std::string(process)});
}

}  // namespace tandem::runtime
