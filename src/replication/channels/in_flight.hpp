// The parcels that a shard has sent once and expects to be confirmed within a few beats, which nearly all are. They lie
// in one queue, and each receiver has two numbers, so neither a send nor its confirmation looks anything up or
// allocates. Whatever needs more than that is a Channel's work (journal/thin-channels.md).
#pragma once

#include <limits>

#include "base/fifo.hpp"
#include "base/shrinker.hpp"
#include "protocol/node_frames.hpp"
#include "replication/channels/by_shard.hpp"

namespace tandem {

class InFlight {
public:
    static constexpr SendNumber none = std::numeric_limits<SendNumber>::max();

    [[nodiscard]] std::size_t bytes() const { return sends_.size(); }
    [[nodiscard]] bool has_any_to(ShardId to) { return !batches_.empty() && receivers_[to].last_sent != 0; }
    [[nodiscard]] Instant oldest_sent_at() const {
        return batches_.empty() ? Instant::max() : batches_.front().sent_at;
    }

    // Returns the number of the send before it to that shard, or zero if that is confirmed.
    SendNumber add(const output::Send& send, Instant now) {
        const Head head{send.number, send.to, static_cast<std::uint32_t>(send.payload.size())};
        const std::size_t size = sizeof head + head.size;
        char* const at = sends_.reserve(size);
        std::memcpy(at, &head, sizeof head);
        copy_bytes(at + sizeof head, send.payload);
        sends_.grow(size);
        if (batches_.empty() || batches_.back().sent_at != now) batches_.push_back({.sent_at = now});
        batches_.back().bytes += size;
        batches_.back().highest = std::max(batches_.back().highest, send.number);

        Receiver& receiver = receivers_[send.to];
        receiver.unconfirmed_from = receiver.last_sent == 0 ? send.number : receiver.unconfirmed_from;
        return std::exchange(receiver.last_sent, send.number);
    }

    void confirm(ShardId to, SendNumber through) {
        if (to >= receivers_.all().size()) return;
        Receiver& receiver = receivers_[to];
        receiver.unconfirmed_from = std::max(receiver.unconfirmed_from, through + 1);
        receiver.last_sent = through >= receiver.last_sent ? 0 : receiver.last_sent;
    }

    // No send below this number is unconfirmed.
    [[nodiscard]] SendNumber unconfirmed_from() const {
        SendNumber lowest = none;
        if (batches_.empty()) return lowest;
        for (const Receiver& receiver : receivers_.all())
            lowest = std::min(lowest, receiver.last_sent == 0 ? none : receiver.unconfirmed_from);
        return lowest;
    }

    void drop_confirmed() {
        const SendNumber lowest = unconfirmed_from();
        std::size_t bytes = 0;
        for (; !batches_.empty() && batches_.front().highest < lowest; batches_.pop_front())
            bytes += batches_.front().bytes;
        shrinker_.consume(sends_, bytes);
    }

    // Calls `take(send, sent_at)` with each that is unconfirmed, in order, and is then empty.
    void hand_over(const auto& take) {
        const char* at = sends_.view().data();
        for (; !batches_.empty(); batches_.pop_front()) {
            for (const char* const end = at + batches_.front().bytes; at != end;) {
                const auto head = word_at<Head>(at);
                const ByteView payload(at + sizeof head, head.size);
                const Receiver& receiver = receivers_[head.to];
                if (receiver.last_sent != 0 && head.number >= receiver.unconfirmed_from)
                    take(output::Send{head.to, head.number, payload}, batches_.front().sent_at);
                at = payload.end();
            }
        }
        shrinker_.consume(sends_, sends_.size());
        receivers_.clear();
    }

private:
    struct Head {
        SendNumber number;
        ShardId to;
        std::uint32_t size;
    };
    // The sends of one turn.
    struct Batch {
        Instant sent_at;
        std::size_t bytes = 0;
        SendNumber highest = 0;
    };
    struct Receiver {
        SendNumber last_sent = 0;  // Zero if that is confirmed.
        SendNumber unconfirmed_from = 0;
    };

    Buffer sends_;  // Each is a Head and its payload.
    Shrinker shrinker_;
    Fifo<Batch> batches_;
    ByShard<Receiver> receivers_;
};

}  // namespace tandem
