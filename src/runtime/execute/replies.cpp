#include "runtime/execute/replies.hpp"

#include <tandem/asking.hpp>
#include <tandem/encoding.hpp>

#include "runtime/deploy/versions.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

using Kind = Notice::Kind;

ByteView kept_reply(const ShardState& shard, const Process* process, const request::FindReply& find) {
    if (find.seq == 0) return shard.keys.reply(find.process, find.producer);
    return process == nullptr ? ByteView{} : process->producers.reply(find.producer, find.seq);
}

}  // namespace

void keep_reply(Turn& turn, Process& process, ProducerId producer, std::uint64_t seq, ByteView reply) {
    if (seq == 0) return turn.shard.keys.set_reply(process.name, producer, reply);
    process.producers.keep_reply(producer, seq, reply, turn.shard.served());
    turn.shard.has_expiring = true;
}

void keep_deferred_reply(Turn& turn, Process& process, ProducerId producer, std::uint64_t seq, ByteView reply) {
    if (!notice_in(kept_reply(turn.shard, &process, {process.name, producer, seq}), Kind::awaited)) return;
    const std::string replied = seal(Notice{Kind::replied, reply});
    if (seq == 0) return turn.shard.keys.set_reply(process.name, producer, replied);
    process.producers.replace_reply(producer, seq, replied, turn.shard.served());
}

ByteView reply_to_tell(Turn& turn, const Process* process, ByteView kept) {
    const std::optional<Notice> notice = unseal<Notice>(kept);
    if (notice && notice->kind == Kind::replied) return notice->text;
    const bool is_awaited = notice && notice->kind == Kind::awaited;
    if (!kept.empty() && !is_awaited) return kept;
    if (process == nullptr || !process->is_alive()) return {};
    if (const Ties* const ties = process->ties.get(); ties != nullptr && ties->parked) {
        // One that waits for a quota goes on by itself.
        if (!is_awaited || ties->parked->why != Parked::Why::quota) {
            const std::string_view reason = ties->parked->reason;
            return turn.workspace.notice = seal(Notice{Kind::parked, reason.substr(0, reason.find('\n'))});
        }
    }
    if (!is_awaited || turn.shard.now < notice->until) return kept;
    return turn.workspace.notice = seal(Notice{Kind::deferred});
}

void serve_reply(Turn& turn, Subscriber client, const request::FindReply& find) {
    if (turn.outputs == nullptr) return;
    const Process* const process = turn.shard.processes.find_to_read(find.process);
    const ByteView reply = reply_to_tell(turn, process, kept_reply(turn.shard, process, find));
    const bool must_wait = reply.size() >= limits::large_reply_bytes && turn.outputs->size() > limits::burst_bytes;
    must_wait ? turn.answer(client, answer::Withheld{}) : turn.answer(client, answer::Saved{reply});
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
    }
    // Returning one that was itself returned could go on for ever.
    const std::uint32_t fingerprint = schema::fingerprint_in(opened(event.message));
    if (event.cause != Cause::message || fingerprint == fingerprint_of<Undelivered>) return;
    const std::string undelivered = encode_message(Undelivered{
        receiver.name, name_of_message(turn.shard, turn.workspace.programs, fingerprint), std::string(why)});
    const std::string sealed = seal(Envelope{Envelope::Kind::returned, undelivered});
    send_letter(turn, receiver, letter::Message{event.sender, receiver.name, sealed});
}

}  // namespace tandem::runtime
