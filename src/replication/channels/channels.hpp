// The sending half of exactly-once delivery: keeps each released message until its receiver has committed it.
// A receiver that needs more than one plain send gets a channel of its own, so a stopped one holds up no other. What a
// channel cannot send yet spills to disk. The runtime bounds that, by pressing on the processes whose sends it sees
// lagging in event::Confirmed.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "base/spool.hpp"
#include "replication/channels/in_flight.hpp"
#include "replication/context.hpp"

namespace tandem {

class Channels {
public:
    Channels(LaneContext& lane, ShardId shard) : lane_(lane), shard_(shard) {}

    void send(const output::Send& send);
    // The sends up to this number that it has not been given were confirmed to an earlier primary. A split's child
    // waits for a Confirmed that covers a certain number, so those must not go back.
    void count_from(SendNumber number) { last_number_ = std::max(last_number_, number); }
    void recall(ShardId to);
    // Replaces the last call. What is held waits as if its receiver were silent.
    void hold(HeldSends held);
    void on(const peer::Confirm& confirm);
    void on(const peer::Resend& resend);
    void on_new_primary(ShardId to);
    void probe_overdue();

    [[nodiscard]] SendNumber last_number() const { return last_number_; }
    // No send up to this number is unconfirmed.
    [[nodiscard]] SendNumber confirmed_through() const;
    // Of those that have a channel, the one with the oldest send.
    [[nodiscard]] std::optional<ShardId> slowest_receiver() const;
    // What the copies may trim since the last call, if that is news.
    std::optional<event::Confirmed> take_confirmed();

private:
    struct Queued {
        SendNumber number = 0;
        ByteView payload;
    };
    struct Channel {
        Buffer unconfirmed;                      // Of Queued. Never empty.
        std::unique_ptr<Spool<Queued>> waiting;  // Later sends, for which it is too soon. Null if there are none.
        std::size_t sent_bytes = 0;
        SendNumber last_sent = 0;  // 0 if nothing sent is unconfirmed.
        Instant probe_at;
        Instant restarted_at;
        Duration patience{};
    };

    [[nodiscard]] bool is_held(ShardId to) const { return held_.all || std::ranges::count(held_.to, to) != 0; }
    [[nodiscard]] bool has_room_in_flight();
    void send_on_channel(const output::Send& send);
    // Each gives channels to receivers that have sends in flight: as for InFlight::hand_over; to that one; and to those
    // that have yet to confirm a send up to that number.
    void open_channels(const auto& is_chosen);
    void open_channels_for(ShardId to);
    void open_channels_owing(SendNumber number);
    [[nodiscard]] bool has_caught_up(const Channel& channel) const;
    void take_waiting(Channel& channel, SendNumber confirmed) const;
    void transmit(ShardId to, Channel& channel);
    void restart(ShardId to, Channel& channel);
    void renew_patience(Channel& channel) const;

    LaneContext& lane_;
    ShardId shard_;
    InFlight in_flight_;                                    // Has nothing for a receiver that has a channel.
    boost::unordered_flat_map<ShardId, Channel> channels_;  // Only those with something unconfirmed.
    HeldSends held_;
    SendNumber last_number_ = 0;
    std::array<SendNumber, 5> last_number_in_round_{};  // Of the latest calls of take_confirmed.
    std::size_t round_ = 0;
    SendNumber all_confirmed_through_ = 0;
};

}  // namespace tandem
