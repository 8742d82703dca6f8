// A primary's dealings with other shards: it takes their messages, and hears what they have taken of its own.
#include "base/planted.hpp"
#include "protocol/parcel.hpp"
#include "replication/log/primary.hpp"

namespace tandem {

void Primary::on(Endpoint from, const peer::Message& message) {
    Service* serving = service();
    if (serving == nullptr || !deferred_.empty() || !has_room_for_messages(*serving)) return defer(from, message);
    log_due_tick(*serving);
    take(*serving, message);
}

bool Primary::has_room_for_messages(Service& service) const {
    return !full() && service.window.has_room(lane_.tuning.window_letters, lane_.now);
}

void Primary::take_deferred_messages(Service& service) {
    while (!deferred_.empty() && has_room_for_messages(service)) {
        TANDEM_RARE("a message waited for the node");
        wire::Reader reader(deferred_.view());
        const auto from = reader.get<Endpoint>();
        wire::read_frame<std::variant<peer::Message, peer::ChannelProbe>>(
            reader, wire::Overloaded{[&](const peer::Message& message) { take(service, message); },
                                     [&](const peer::ChannelProbe& probe) { answer(service, from, probe); }});
        deferred_.consume(deferred_.size() - reader.rest().size());
        if (deferred_.empty()) deferred_ = Buffer();
    }
}

void Primary::take(Service& service, const peer::Message& message) {
    SendNumber& highest = service.highest_taken[message.from];
    if (message.number <= highest) return confirm_highest(service, message.from);

    const Parcel parcel = Parcel::open(message.payload);
    // In each case the sender keeps the message, and its next probe brings it again. Execution never waits for a
    // send, so leaving messages with their senders cannot deadlock a cycle.
    const bool gap = message.since_previous != 0 && message.number - message.since_previous > highest;
    const ShardId shard = replica_.shard();
    const bool is_untimely = (lane_.map->stands_still(shard) && !service.ownership.is_unborn) ||
                             (parcel.edition != service.ownership.edition && !TANDEM_PLANTED("any-edition-is-taken"));
    if (gap || is_untimely) {
        TANDEM_RARE("message left with its sender");
        ++lane_.figures.frames_dropped;
        return;
    }
    highest = message.number;
    log(event::Message{message.from, message.number, message.payload}, parcel.count);
    const LogIndex cause = TANDEM_PLANTED("confirmation-before-commit") ? LogIndex{} : open_index();
    service.gate.hold(cause, Gate::Confirmation{message.from, message.number});
    const std::uint64_t letters = parcel.count;
    service.window.on_logged(open_index(), letters);
    lane_.figures.messages_taken += letters;
}

void Primary::confirm_highest(Service& service, ShardId sender) {
    const LogIndex latest = open_index() - (events_.empty() ? 1 : 0);
    service.gate.hold(latest, Gate::Confirmation{sender, service.highest_taken[sender]});
}

void Primary::on(Endpoint from, const peer::ChannelProbe& probe) {
    Service* serving = service();
    if (serving == nullptr) return;
    // If it overtook the messages that wait, they would all be sent again, and lengthen the queue that they are in.
    if (!deferred_.empty()) return defer(from, probe);
    answer(*serving, from, probe);
}

void Primary::answer(Service& service, Endpoint from, const peer::ChannelProbe& probe) {
    confirm_highest(service, probe.from);
    if (service.highest_taken[probe.from] < probe.last_sent)
        lane_.send(from, peer::Resend{probe.from, probe.to, probe.stamp});
}

void Primary::on(Endpoint /*from*/, const peer::Confirm& confirm) {
    if (Service* serving = service()) serving->channels.on(confirm);
}

void Primary::on(Endpoint /*from*/, const peer::Resend& resend) {
    if (Service* serving = service()) serving->channels.on(resend);
}

}  // namespace tandem
