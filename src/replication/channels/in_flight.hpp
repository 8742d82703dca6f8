// The parcels that a shard has sent once, to receivers that keep confirming them, which nearly all do. They lie
// in one queue, and each receiver has a few numbers, so neither a send nor its confirmation looks anything up or
// allocates. Whatever needs more than that is a Channel's work (journal/thin-channels.md).
#pragma once

#include <limits>
#include <vector>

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
        std::uint64_t last_byte = 0;  // Where that send begins, among all that the queue has had.
        Instant owes_since;           // It has confirmed nothing new since then.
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
        Receiver& receiver = receivers_[send.to];
        const std::uint64_t byte = dropped_bytes_ + sends_.size();
        if (receiver.last_sent == 0) receiver = {0, send.number, byte, now};
        const std::uint64_t back = byte - std::exchange(receiver.last_byte, byte);
        const Head head{send.number, static_cast<std::uint32_t>(back), static_cast<std::uint32_t>(send.payload.size())};
        const std::size_t size = sizeof head + head.size;
        char* const at = sends_.reserve(size);
        std::memcpy(at, &head, sizeof head);
        copy_bytes(at + sizeof head, send.payload);
        sends_.grow(size);
        if (batches_.empty() || batches_.back().sent_at != now) batches_.push_back({.sent_at = now});
        batches_.back().bytes += size;
        batches_.back().highest = std::max(batches_.back().highest, send.number);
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
        std::vector<output::Send> sends;
        for (ShardId to = 0; to < receivers_.all().size(); ++to) {
            if (receivers_[to].last_sent == 0 || !is_chosen(to, receivers_[to])) continue;
            const Receiver receiver = std::exchange(receivers_[to], {});
            for (std::uint64_t byte = receiver.last_byte; byte >= dropped_bytes_;) {
                const char* const at = sends_.data() + (byte - dropped_bytes_);
                const auto head = word_at<Head>(at);
                if (head.number < receiver.unconfirmed_from) break;
                sends.push_back({to, head.number, {at + sizeof head, head.size}});
                if (head.back == 0) break;
                byte -= head.back;
            }
            for (; !sends.empty(); sends.pop_back()) take(sends.back(), receiver.owes_since);
        }
    }

private:
    struct Head {
        SendNumber number;
        std::uint32_t back;  // Bytes to the same receiver's send before it. Zero if that was confirmed by then.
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
