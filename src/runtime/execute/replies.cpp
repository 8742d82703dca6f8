#include "runtime/execute/replies.hpp"

#include <fmt/format.h>

#include <tandem/asking.hpp>
#include <tandem/encoding.hpp>

#include "base/protocol_11.hpp"
#include "base/protocol_12.hpp"
#include "base/rare.hpp"
#include "runtime/consume/refusal_queues.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

using Kind = Notice::Kind;

// Below these two flags, a ticket has 30 random bits and the low half of the number.
constexpr std::uint64_t ticket_flag = std::uint64_t{1} << 63U;
constexpr std::uint64_t key_flag = std::uint64_t{1} << 62U;

bool is_bare_number(std::uint64_t ticket) {
    return (ticket & ticket_flag) == 0;
}

// The numbers that end in the ticket's low half lie 2^32 apart. Only the notice tells which of them is meant.
std::optional<std::uint64_t> find_ticket(const Producers& producers, Claim claim) {
    for (std::uint64_t from = 1; from != 0;) {
        const std::optional<std::uint64_t> kept = producers.first_reply_from(claim.producer, from);
        if (!kept) break;
        const std::uint64_t seq = *kept + static_cast<std::uint32_t>(claim.ticket - *kept);
        if (seq < *kept) break;
        const std::optional<Notice> notice = unseal<Notice>(producers.reply(claim.producer, seq));
        if (notice && notice->seq == claim.ticket) return seq;
        from = seq + 1;
    }
    return std::nullopt;
}

// Zero for a key.
std::uint64_t seq_of(const Process* process, Claim claim) {
    if (is_bare_number(claim.ticket)) return claim.ticket;
    if ((claim.ticket & key_flag) != 0 || process == nullptr) return 0;
    if (const std::optional<std::uint64_t> seq = find_ticket(process->producers, claim)) return *seq;
    const std::uint64_t latest = process->producers.numbering(claim.producer).seq;
    return latest - static_cast<std::uint32_t>(latest - claim.ticket);
}

// `process` is the one with that name, or null.
ByteView kept_reply(const ShardState& shard, ByteView name, const Process* process, Claim claim) {
    const std::uint64_t seq = seq_of(process, claim);
    ByteView kept;
    if (seq == 0) {
        kept = shard.keys.reply(name, claim.producer);
    } else if (process != nullptr) {
        kept = process->producers.reply(claim.producer, seq);
    }
    if (is_bare_number(claim.ticket)) return kept;
    const std::optional<Notice> notice = unseal<Notice>(kept);
    return notice && notice->seq == claim.ticket ? kept : forgotten_notice();
}

bool is_awaited(const ShardState& shard, const Process& process, Claim claim) {
    const std::optional<Notice> notice = notice_in(kept_reply(shard, process.name(), &process, claim), Kind::awaited);
    return notice && notice->seq == claim.ticket;
}

bool owes(const Process& process, Claim claim) {
    return is_bare_number(claim.ticket) || (process.ties && process.ties->claims.contains(claim));
}

void keep_for_repeats(Turn& turn, Process& process, ProducerId producer, std::uint64_t seq, ByteView reply) {
    if (const std::optional<Notice> notice = notice_in(reply, Kind::awaited)) [[unlikely]] {
        if (process.instance && !is_bare_number(notice->seq))
            ensure(process.ties).claims.insert({producer, notice->seq});
    }
    if (seq == 0) {
        // An input that has run before can be in the mail again (reruns.hpp), and its first reply stands.
        const bool stands = !turn.shard.keys.reply(process.name(), producer).empty();
        if (!stands) turn.shard.keys.set_reply(process.name(), producer, reply);
        return;
    }
    process.producers.keep_reply(producer, seq, reply, turn.shard.served());
    turn.shard.has_expiring = true;
}

void push_reply(Turn& turn, const Process& process, Claim claim, ByteView reply) {
    if (turn.outputs == nullptr || must_withhold(turn, reply)) return;
    const ReplyId id = reply_id_of(process.name(), claim.producer, claim.ticket);
    if (const std::optional<Endpoint> gateway = turn.workspace.reply_routes.take(id))
        turn.answer({*gateway, 0}, answer::Saved{seal(Notice{Kind::replied, reply, id.first, id.second})});
}

void log_refusal(Turn& turn, Process& process, const Event& event, std::string_view why) {
    if (turn.shard.protocol < since::logged_refusals) return;
    const std::uint32_t fingerprint = schema::fingerprint_in(opened(event.message));
    ensure(process.ties)
        .log.add(turn.shard.now,
                 fmt::format("{}{} was refused: {}", event.cause == Cause::input ? "the saved input " : "",
                             name_of_message(turn.shard, turn.workspace.programs, fingerprint), why));
    turn.shard.has_expiring |= !process.instance;
}

}  // namespace

void log_if_refused(Turn& turn, Process& process, const Event& input, ByteView reply) {
    if (const std::optional<Notice> notice = notice_in(reply, Kind::refused))
        log_refusal(turn, process, input, notice->text);
}

void keep_reply(Turn& turn, Process& process, const Event& input, ByteView reply) {
    if (const std::optional<Notice> notice = notice_in(reply, Kind::refused)) [[unlikely]]
        queue_refusal(turn, process, input, QueuedRefusal::Cause::handler, notice->text);
    keep_for_repeats(turn, process, input.producer, input.seq, reply);
}

bool must_withhold(const Turn& turn, ByteView reply) {
    return reply.size() >= limits::large_reply_bytes && turn.outputs != nullptr &&
           turn.outputs->size() > limits::burst_bytes;
}

void answer_queued_input(Turn& turn, const Process& process, InputsInMail::Caller caller,
                         std::optional<ByteView> reply) {
    const Subscriber client{caller.gateway, caller.id};
    // If the process has parked, the input may be in its mail again.
    if (!reply || process.is_parked() || must_withhold(turn, *reply)) return turn.answer(client, answer::Withheld{});
    TANDEM_RARE("the answer to a queued input is pushed");
    const ByteView told = reply_to_tell(turn, caller.gateway, &process, *reply);
    caller.has_repeated ? turn.answer(client, answer::Duplicate{told}) : turn.answer(client, answer::Saved{told});
}

void note_dropped(Turn& turn, Process& process, const Event& mail) {
    if (mail.cause != Cause::input) return;
    constexpr ByteView reason = "the input waited at a parked process, and an operator dropped it";
    queue_refusal(turn, process, mail, QueuedRefusal::Cause::dropped, reason);
    keep_for_repeats(turn, process, mail.producer, mail.seq, seal(Notice{Kind::refused, reason}));
}

std::uint64_t make_ticket(std::uint64_t seq, std::uint64_t random) {
    return ticket_flag | (seq == 0 ? key_flag : 0) | ((random << 32U) & (key_flag - 1)) |
           static_cast<std::uint32_t>(seq);
}

void keep_deferred_reply(Turn& turn, Process& process, Claim claim, ByteView reply) {
    if (!owes(process, claim) || !is_awaited(turn.shard, process, claim)) return;
    if (process.ties) process.ties->claims.erase(claim);
    push_reply(turn, process, claim, reply);
    const std::string replied = seal(Notice{Kind::replied, reply, {}, is_bare_number(claim.ticket) ? 0 : claim.ticket});
    const std::uint64_t seq = seq_of(&process, claim);
    if (seq == 0) return turn.shard.keys.set_reply(process.name(), claim.producer, replied);
    process.producers.replace_reply(claim.producer, seq, replied, turn.shard.served());
}

void expire_claims(const ShardState& shard, Process& process) {
    std::erase_if(process.ties->claims, [&](Claim claim) { return !is_awaited(shard, process, claim); });
}

ByteView reply_to_tell(Turn& turn, Endpoint gateway, const Process* process, ByteView kept) {
    const std::optional<Notice> notice = unseal<Notice>(kept);
    if (notice && notice->kind == Kind::replied) return notice->text;
    const bool is_deferred = notice && notice->kind == Kind::awaited;
    if (!kept.empty() && !is_deferred) return kept;
    if (process == nullptr || !process->is_alive()) return {};
    if (is_deferred && !owes(*process, {notice->producer, notice->seq})) return {};  // That life has ended.
    if (const Ties* const ties = process->ties.get(); ties != nullptr && ties->parked && !process->awaits_deploy()) {
        // One that waits for a quota goes on by itself.
        if (!is_deferred || ties->parked->why != Parked::Why::quota) {
            const std::string_view reason = ties->parked->reason;
            return turn.workspace.notice = seal(Notice{Kind::parked, reason.substr(0, reason.find('\n'))});
        }
    }
    if (turn.shard.hold && process->is_working_off_inputs())
        return turn.workspace.notice =
                   seal(Notice{Kind::parked, "the cluster is held, and runs its inputs first when it is released"});
    if (!is_deferred) return kept;
    if (turn.shard.now >= notice->until) return turn.workspace.notice = seal(Notice{Kind::deferred});
    if (turn.outputs != nullptr && turn.shard.protocol >= since::pushed_replies && !is_bare_number(notice->seq)) {
        turn.workspace.reply_routes.add(reply_id_of(process->name(), notice->producer, notice->seq), gateway,
                                        turn.shard.now);
    }
    return kept;
}

void serve_reply(Turn& turn, Subscriber client, const request::FindReply& find) {
    if (turn.outputs == nullptr) return;
    const Process* const process = turn.shard.processes.find_to_read(find.process);
    const ByteView reply = reply_to_tell(turn, client.gateway, process,
                                         kept_reply(turn.shard, find.process, process, {find.producer, find.seq}));
    must_withhold(turn, reply) ? turn.answer(client, answer::Withheld{}) : turn.answer(client, answer::Saved{reply});
}

bool starts_on(Turn& turn, const ProcessType& type, ByteView message) {
    const std::vector<std::uint32_t>& starters = type.rules->starts_on;
    if (starters.empty()) return true;
    const std::uint32_t fingerprint = schema::fingerprint_in(message);
    const schema::Message* accepted = schema::find_accepted(*type.description, fingerprint);
    if (accepted == nullptr) {
        accepted =
            schema::find_accepted(*type.description, name_of_message(turn.shard, turn.workspace.programs, fingerprint));
    }
    // One that a hook renames is let through: to start a process by mistake loses nothing.
    return accepted == nullptr || std::ranges::count(starters, accepted->fingerprint) != 0;
}

void turn_down(Turn& turn, Process& receiver, const Event& event, std::string_view why) {
    if (event.cause == Cause::input) {
        turn.workspace.reply.clear();
        turn.workspace.reply.append(seal(Notice{Kind::refused, why}));
        return;
    }
    // Returning one that was itself returned could go on for ever.
    const std::uint32_t fingerprint = schema::fingerprint_in(opened(event.message));
    if (!event.is_from_process() || fingerprint == fingerprint_of<Undelivered>)
        return log_refusal(turn, receiver, event, why);
    const std::string undelivered = encode_message(
        Undelivered{std::string(receiver.name()), name_of_message(turn.shard, turn.workspace.programs, fingerprint),
                    std::string(why)});
    const std::string sealed = seal(Envelope{Envelope::Kind::returned, undelivered});
    send_letter(turn, receiver, letter::Message{event.sender, receiver.name(), sealed});
}

}  // namespace tandem::runtime
