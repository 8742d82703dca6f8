// What a client hears after its input is saved, and what a sender hears of a message that was turned down.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Lets a repeat of an input that has been taken get this reply. `producer` and `seq` are as in its Event.
void keep_reply(Turn& turn, Process& process, ProducerId producer, std::uint64_t seq, ByteView reply);
// Does nothing unless that input's handler deferred its reply, and none has been given since.
void keep_deferred_reply(Turn& turn, Process& process, ProducerId producer, std::uint64_t seq, ByteView reply);

// The reply or Notice for a client whose input has that reply kept, or none. `process` may be null. The result lasts
// until the next call.
[[gnu::cold]] ByteView reply_to_tell(Turn& turn, const Process* process, ByteView kept);
void serve_reply(Turn& turn, Subscriber client, const request::FindReply& find);

// Whether a process of the type starts on this message, which may be of another version.
bool starts_on(Turn& turn, const ProcessType& type, ByteView message);
// Tells the client through the workspace's reply, or the sending process with a tandem::Undelivered.
void turn_down(Turn& turn, Process& receiver, const Event& event, std::string_view why);

}  // namespace tandem::runtime
