// What a client hears after its input is saved, and what a sender hears of a message that was turned down.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Lets a repeat of an input that has been taken get this reply, and queues a refusal if its producer has asked for
// that.
void keep_reply(Turn& turn, Process& process, const Event& input, ByteView reply);
// For an input that was acknowledged before it ran. Its client may never ask again, so only the log can tell.
void log_if_refused(Turn& turn, Process& process, const Event& input, ByteView reply);
// For an input that has just had its turn in the mail. With no reply, not even an empty one, the caller must ask again.
void answer_queued_input(Turn& turn, const Process& process, InputsInMail::Caller caller,
                         std::optional<ByteView> reply);
// A large one waits until its gateway asks, once a node's answers have reached their bound.
[[nodiscard]] bool must_withhold(const Turn& turn, ByteView reply);
// For mail that an operator drops, so that a repeat of an input is not told that it was applied.
void note_dropped(Turn& turn, Process& process, const Event& mail);

// A *ticket* stands for an input's number in an Asker, a Notice and a request::FindReply. It has random bits too, which
// tell the input from a later one under the same number or key. One that 0.5.0 stored is the bare number.
[[nodiscard]] std::uint64_t make_ticket(std::uint64_t seq, std::uint64_t random);
// Does nothing unless this life of the process deferred that reply, and has given none since. A primary also
// sends it to the gateway that waits for it.
void keep_deferred_reply(Turn& turn, Process& process, Claim claim, ByteView reply);
// For a sweep. The process must have ties.
void expire_claims(const ShardState& shard, Process& process);

// The reply or Notice for a client whose input has that reply kept, or none. `process` may be null. The result lasts
// until the next call.
[[gnu::cold]] ByteView reply_to_tell(Turn& turn, Endpoint gateway, const Process* process, ByteView kept);
void serve_reply(Turn& turn, Subscriber client, const request::FindReply& find);

// Whether a process of the type starts on this message, which may be of another version.
bool starts_on(Turn& turn, const ProcessType& type, ByteView message);
// Tells the client through the workspace's reply, or the sending process with a tandem::Undelivered. A timer, an exit
// or a service has no ear for that, so the receiver's log gets a line.
void turn_down(Turn& turn, Process& receiver, const Event& event, std::string_view why);

}  // namespace tandem::runtime
