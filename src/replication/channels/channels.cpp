#include "replication/channels/channels.hpp"

#include <algorithm>

#include "base/rare.hpp"

namespace tandem {

void Channels::send(const output::Send& send) {
    // The log can have a split before this box's map does. The child is then like any shard with no known primary.
    if (send.to >= lane_.routes.size()) TANDEM_RARE("a send waits for the map that has its receiver");
    last_number_ = std::max(last_number_, send.number);
    if (!has_room_in_flight() || is_held(send.to) || (!channels_.empty() && channels_.contains(send.to))) [[unlikely]]
        return send_on_channel(send);
    const SendNumber previous = in_flight_.add(send, lane_.now);
    lane_.send_to_primary(
        send.to, peer::Message{shard_, send.to, send.number, previous == 0 ? 0 : send.number - previous, send.payload});
}

// Half of a channel's window, so that a receiver which is then given one is still within that.
bool Channels::has_room_in_flight() {
    if (in_flight_.bytes() < lane_.tuning.window_bytes / 2) [[likely]]
        return true;
    in_flight_.drop_confirmed();
    if (in_flight_.bytes() < lane_.tuning.window_bytes / 4) return true;
    open_channels_owing(in_flight_.middle());
    in_flight_.drop_confirmed();
    return in_flight_.bytes() < lane_.tuning.window_bytes / 2;
}

void Channels::open_channels(const auto& is_chosen) {
    in_flight_.hand_over(is_chosen, [&](const output::Send& send, Instant owes_since) {
        const auto [place, fresh] = channels_.try_emplace(send.to);
        Channel& channel = place->second;
        if (fresh) {
            channel.patience = lane_.tuning.channel_probe_after;
            channel.probe_at = owes_since + channel.patience;
        }
        wire::put(channel.unconfirmed, Queued{send.number, send.payload});
        channel.sent_bytes = channel.unconfirmed.size();
        channel.last_sent = send.number;
    });
}

void Channels::open_channels_for(ShardId to) {
    if (in_flight_.has_any_to(to)) open_channels([&](ShardId each, const InFlight::Receiver&) { return each == to; });
}

void Channels::open_channels_owing(SendNumber number) {
    open_channels([&](ShardId, const InFlight::Receiver& receiver) { return receiver.unconfirmed_from <= number; });
}

void Channels::recall(ShardId to) {
    open_channels_for(to);
    channels_.erase(to);
}

void Channels::send_on_channel(const output::Send& send) {
    open_channels_for(send.to);
    const auto [place, fresh] = channels_.try_emplace(send.to);
    Channel& channel = place->second;
    if (fresh) {
        renew_patience(channel);
    } else if (channel.waiting || channel.unconfirmed.size() >= lane_.tuning.window_bytes ||
               channel.patience >= lane_.tuning.longest_retry) {  // Its receiver has long been silent.
        if (!channel.waiting) channel.waiting = std::make_unique<Spool<Queued>>();
        return channel.waiting->push_back(lane_.ports.spill(), {send.number, send.payload});
    }
    wire::put(channel.unconfirmed, Queued{send.number, send.payload});
    transmit(send.to, channel);
}

void Channels::hold(HeldSends held) {
    held_ = std::move(held);
    for (auto& [to, channel] : channels_) {
        if (channel.sent_bytes != 0) continue;
        renew_patience(channel);
        transmit(to, channel);
    }
}

void Channels::take_waiting(Channel& channel, SendNumber confirmed) const {
    TANDEM_RARE("waiting sends go on");
    Spool<Queued>& waiting = *channel.waiting;
    for (; !waiting.empty() && channel.unconfirmed.size() < lane_.tuning.window_bytes; waiting.pop_front()) {
        if (const Queued next = waiting.front(); next.number > confirmed) wire::put(channel.unconfirmed, next);
    }
    if (waiting.empty()) channel.waiting.reset();
}

void Channels::transmit(ShardId to, Channel& channel) {
    if (is_held(to)) return;
    wire::Reader unsent(channel.unconfirmed.view().substr(channel.sent_bytes));
    while (!unsent.done() && channel.sent_bytes < lane_.tuning.window_bytes) {
        const auto next = unsent.get<Queued>();
        const SendNumber since_previous = channel.last_sent == 0 ? 0 : next.number - channel.last_sent;
        lane_.send_to_primary(to, peer::Message{shard_, to, next.number, since_previous, next.payload});
        channel.last_sent = next.number;
        channel.sent_bytes = channel.unconfirmed.size() - unsent.rest().size();
    }
}

void Channels::on(const peer::Confirm& confirm) {
    const auto found = channels_.empty() ? channels_.end() : channels_.find(confirm.to);
    if (found == channels_.end()) return in_flight_.confirm(confirm.to, confirm.number, lane_.now);
    Channel& channel = found->second;

    wire::Reader queue(channel.unconfirmed.view());
    ByteView left = queue.rest();
    while (!queue.done() && queue.get<Queued>().number <= confirm.number) left = queue.rest();
    const std::size_t confirmed_bytes = channel.unconfirmed.size() - left.size();
    if (confirmed_bytes == 0) return;
    channel.unconfirmed.consume(confirmed_bytes);
    if (channel.waiting) take_waiting(channel, confirm.number);
    if (channel.unconfirmed.empty()) {
        channels_.erase(found);
        return;
    }

    // After a promotion the receiver may confirm more than this primary has sent.
    channel.sent_bytes -= std::min(channel.sent_bytes, confirmed_bytes);
    if (channel.sent_bytes == 0) channel.last_sent = 0;
    renew_patience(channel);
    transmit(confirm.to, channel);
    if (!has_caught_up(channel)) return;

    // Under steady traffic it would never drain.
    TANDEM_RARE("a channel that has caught up is closed");
    for (wire::Reader sent(channel.unconfirmed.view()); !sent.done();) {
        const auto [number, payload] = sent.get<Queued>();
        in_flight_.add({confirm.to, number, payload}, lane_.now);
    }
    channels_.erase(found);
}

// All is sent, none of it is about to count as lagging, and the queue has room for it.
bool Channels::has_caught_up(const Channel& channel) const {
    const SendNumber lately = last_number_in_round_[(round_ + 2) % last_number_in_round_.size()];
    return !channel.waiting && channel.sent_bytes == channel.unconfirmed.size() &&
           wire::Reader(channel.unconfirmed.view()).varint() > lately &&
           in_flight_.bytes() + channel.sent_bytes < lane_.tuning.window_bytes / 4;
}

void Channels::on(const peer::Resend& resend) {
    const auto found = channels_.find(resend.to);
    // A probe from before the last restart says nothing about what has been sent since.
    if (found == channels_.end() || resend.stamp <= found->second.restarted_at) return;
    TANDEM_RARE("channel resent after a probe");
    restart(resend.to, found->second);
}

void Channels::on_new_primary(ShardId to) {
    open_channels_for(to);
    const auto found = channels_.find(to);
    if (found == channels_.end()) return;
    renew_patience(found->second);
    restart(to, found->second);
}

void Channels::restart(ShardId to, Channel& channel) {
    channel.sent_bytes = 0;
    channel.last_sent = 0;
    channel.restarted_at = lane_.now;
    transmit(to, channel);
}

void Channels::renew_patience(Channel& channel) const {
    channel.patience = lane_.tuning.channel_probe_after;
    channel.probe_at = lane_.now + channel.patience;
}

void Channels::probe_overdue() {
    in_flight_.drop_confirmed();
    const Instant overdue = lane_.now - lane_.tuning.channel_probe_after;
    open_channels([&](ShardId, const InFlight::Receiver& receiver) { return receiver.owes_since <= overdue; });
    for (auto& [to, channel] : channels_) {
        if (lane_.now < channel.probe_at) continue;
        lane_.send_to_primary(to, peer::ChannelProbe{shard_, to, channel.last_sent, lane_.now});
        channel.patience = std::min(2 * channel.patience, lane_.tuning.longest_retry);
        channel.probe_at = lane_.now + channel.patience;
    }
}

SendNumber Channels::confirmed_through() const {
    SendNumber through = std::min(last_number_, in_flight_.unconfirmed_from() - 1);
    for (const auto& [to, channel] : channels_) {
        through = std::min(through, wire::Reader(channel.unconfirmed.view()).varint() - 1);
    }
    return through;
}

std::optional<ShardId> Channels::slowest_receiver() const {
    const auto first_send = [](const auto& each) { return wire::Reader(each.second.unconfirmed.view()).varint(); };
    const auto slowest = std::ranges::min_element(channels_, {}, first_send);
    return slowest == channels_.end() ? std::nullopt : std::optional(slowest->first);
}

std::optional<event::Confirmed> Channels::take_confirmed() {
    // The runtime keeps books on each send that is called lagging, which is slow. So sends that are merely in flight,
    // or wait out a failover, hold `through` back instead.
    const SendNumber old = std::exchange(last_number_in_round_[round_++ % last_number_in_round_.size()], last_number_);
    open_channels_owing(old);
    event::Confirmed confirmed{.through = std::max(confirmed_through(), old)};
    if (confirmed.through == all_confirmed_through_) return std::nullopt;
    for (const auto& [to, channel] : channels_) {
        const SendNumber first = wire::Reader(channel.unconfirmed.view()).varint();
        if (first <= confirmed.through) confirmed.lagging.push_back({to, first});
    }
    std::ranges::sort(confirmed.lagging, {}, &event::Confirmed::Lagging::to);
    if (confirmed.lagging.empty()) all_confirmed_through_ = confirmed.through;
    return confirmed;
}

}  // namespace tandem
