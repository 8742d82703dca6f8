// The parcels that a shard has sent once, to receivers that keep confirming them, which nearly all do. They lie
// in one queue, and each receiver has a few numbers, so neither a send nor its confirmation looks anything up or
// allocates. Whatever needs more than that is a Channel's work (journal/thin-channels.md).
#pragma once

#include <limits>
#include <optional>

#include "base/fifo.hpp"
#include "base/shrinker.hpp"
#include "protocol/node_frames.hpp"
#include "replication/channels/by_shard.hpp"

namespace tandem {

class InFlight {
public:
    struct Receiver {
        SendNumber last_sent = 0;  // Zero if that is confirmed.
        SendNumber unconfirmed_from = 0;
        std::uint64_t first_byte = 0;  // Of all that the queue has had. Its earlier sends are confirmed or handed over.
        Instant owes_since;            // It has confirmed nothing new since then.
    };

    static constexpr SendNumber none = std::numeric_limits<SendNumber>::max();

    [[nodiscard]] std::size_t bytes() const { return sends_.size(); }
    [[nodiscard]] bool has_any_to(ShardId to) { return !batches_.empty() && receivers_[to].last_sent != 0; }
    // Sends up to this number make up about the older half of the queue.
    [[nodiscard]] SendNumber middle() const {
        SendNumber highest = 0;
        for (std::size_t place = 0, older = 0; 2 * older < bytes(); older += batches_[place++].bytes)
            highest = std::max(highest, batches_[place].highest);
        return highest;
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
        if (receiver.last_sent == 0) receiver = {0, send.number, dropped_bytes_ + sends_.size() - size, now};
        return std::exchange(receiver.last_sent, send.number);
    }

    void confirm(ShardId to, SendNumber through, Instant now) {
        if (to >= receivers_.all().size()) return;
        Receiver& receiver = receivers_[to];
        if (through < receiver.unconfirmed_from) return;
        receiver.unconfirmed_from = through + 1;
        receiver.owes_since = now;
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
        dropped_bytes_ += bytes;
    }

    // Calls `take(send, owes_since)` with each unconfirmed send to the receivers for which `is_chosen(shard, receiver)`
    // holds, in order, and then has none to those.
    void hand_over(const auto& is_chosen, const auto& take) {
        std::vector<std::optional<Receiver>> chosen;
        for (ShardId to = 0; to < receivers_.all().size(); ++to) {
            if (receivers_[to].last_sent == 0 || !is_chosen(to, receivers_[to])) continue;
            chosen.resize(receivers_.all().size());
            chosen[to] = std::exchange(receivers_[to], {});
        }
        if (chosen.empty()) return;
        for (std::size_t at = 0; at != sends_.size();) {
            const auto head = word_at<Head>(sends_.data() + at);
            const std::optional<Receiver>& receiver = chosen[head.to];
            if (receiver && dropped_bytes_ + at >= receiver->first_byte && head.number >= receiver->unconfirmed_from)
                take(output::Send{head.to, head.number, sends_.view().substr(at + sizeof head, head.size)},
                     receiver->owes_since);
            at += sizeof head + head.size;
        }
        drop_confirmed();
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

    Buffer sends_;  // Each is a Head and its payload.
    std::uint64_t dropped_bytes_ = 0;
    Shrinker shrinker_;
    Fifo<Batch> batches_;
    ByShard<Receiver> receivers_;
};

}  // namespace tandem
