#include "runtime/serve/skipping.hpp"

#include "module/schema/skip_remark.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/delivery.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

// A reply that is skipped needs no word, since its ask still times out.
bool hears_of_skip(Turn& turn, const Process& process, const Event& event) {
    if (!process.instance || event.cause != Cause::timer) return false;
    if (envelope_in(event.message, Envelope::Kind::reply)) return false;  // It is such word itself.
    const ProcessType& type = process.instance.type();
    const schema::Schema& schema = type.program->schema();
    const std::string name =
        name_of_message(turn.shard, turn.workspace.programs, schema::fingerprint_in(opened(event.message)));
    return std::ranges::any_of(schema.remarks(), [&](const description::Part& remark) {
        return remark.name == schema::hears_of_skips_remark && remark.initial == type.description->name &&
               schema.type(remark.type).name == name;
    });
}

void tell_of_skip(Turn& turn, Process& process, ByteView message) {
    const std::string word = seal(Envelope{Envelope::Kind::reply, opened(message)});
    keep_mail(turn, process, {Cause::timer, process.name(), word}, MailEnd::front);
}

}  // namespace

void skip_failed_event(Turn& turn, Process& process) {
    const Event failed = process.ties->mail.front();
    const std::string message(failed.message);
    const bool is_told = hears_of_skip(turn, process, failed);
    skip_first_mail(turn, process);
    tell_fate(turn.workspace.observer, process, Observer::Fate::skipped, message);
    if (is_told) tell_of_skip(turn, process, message);
}

void skip_timer(Turn& turn, Process& process, TimerKey timer) {
    const std::string message = process.timers.take(timer);
    if (hears_of_skip(turn, process, {Cause::timer, process.name(), message})) tell_of_skip(turn, process, message);
}

}  // namespace tandem::runtime
