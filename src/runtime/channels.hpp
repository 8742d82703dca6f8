// A shard's half of exactly-once delivery. Every copy keeps the sends that are not yet confirmed and the highest
// number taken from each other shard, so any of them can take over.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "protocol/node_frames.hpp"
#include "runtime/process.hpp"

namespace tandem::runtime {

// Changes to the debts of processes, by name.
using DebtChanges = std::map<std::string, Debt, std::less<>>;

class Outbox {
public:
    // Numbers the letter, and returns it as an output::Send frame that is valid until the next change.
    ByteView add(ShardId to, ByteView letter) {
        const std::size_t start = recent_.size();
        wire::put_frame<output::Any>(recent_, output::Send{to, ++last_number_, letter});
        return recent_.view().substr(start);
    }

    void skip_numbers_to(SendNumber number) { last_number_ = std::max(last_number_, number); }

    // Drops what is confirmed. A send that lags is charged to its author until it is confirmed too.
    DebtChanges confirm(const event::Confirmed& confirmed, WallTime now);
    [[nodiscard]] bool lags(ShardId to) const { return lagging_.contains(to); }

    // Where the next send will be written, for prefetching.
    [[nodiscard]] const void* end() const { return recent_.view().end(); }

    // Appends every kept send as an output::Send frame, in the order of their numbers.
    void append_unconfirmed(Buffer& outputs) const;

    void save(Buffer& out) const;
    void load(wire::Reader& in);

private:
    struct LaggingSend {
        SendNumber number = 0;
        WallTime since;
        std::string letter;
    };
    struct Backlog {
        std::deque<LaggingSend> sends;
        std::uint64_t overdue = 0;  // How many of the first sends have been charged as overdue.
    };

    static void settle(Backlog& backlog, SendNumber through, WallTime now, DebtChanges& changes);

    SendNumber last_number_ = 0;
    Buffer recent_;  // output::Send frames that no confirmation has covered yet.
    // Moved aside so that one stopped shard does not keep everyone else's sends from being dropped.
    std::map<ShardId, Backlog> lagging_;
};

class Taken {
public:
    // Only appends: a lookup here would cost two cache misses for each message.
    void note(ShardId from, SendNumber number) {
        latest_[count_++] = {from, number};
        if (count_ == latest_.size()) fold();
    }

    // Where the next note will be written, for prefetching.
    [[nodiscard]] const void* end() const { return &latest_[count_]; }

    // Sorted by shard.
    std::vector<from_node::Leading::Taken> list();

private:
    void fold();

    std::size_t count_ = 0;
    std::array<from_node::Leading::Taken, 44> latest_{};
    boost::unordered_flat_map<ShardId, SendNumber> highest_;
};

// Adds `change` to the debt of the letter's author, if it has one.
void charge_author(DebtChanges& changes, ByteView letter, Debt change);

}  // namespace tandem::runtime
