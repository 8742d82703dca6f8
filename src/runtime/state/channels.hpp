// A shard's half of exactly-once delivery. Every copy keeps the sends that are not yet confirmed and the highest
// number taken from each other shard, so any of them can take over.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <string>
#include <vector>

#include "base/fifo.hpp"
#include "base/shrinker.hpp"
#include "protocol/node_frames.hpp"
#include "runtime/state/letters.hpp"
#include "runtime/state/packing.hpp"
#include "runtime/state/ties.hpp"

namespace tandem::runtime {

// Changes to the debts of processes, by name.
using DebtChanges = std::map<std::string, Debt, std::less<>>;

// Letters are kept *loose*, as they were written, and packed into parcels only for whoever asks. Nearly all are
// confirmed before anyone asks a backup, which then has never addressed, sorted or read them.
class Outbox {
public:
    template <class Letter>
    [[gnu::always_inline]] void add(const Letter& letter) {
        put_letter(loose_, letter);
    }
    // Before handlers run, since all that is allocated for them is zeroed, and so touched at once.
    void expect_letters(std::size_t bytes) { loose_.reserve(bytes); }
    // One of these two ends every entry. The first is for a packing with no stamp, and appends the entry's
    // output::Send frames to `sends` unless that is null. The second returns them, valid until the next change.
    void close_entry(const Packing& packing, Buffer* sends);
    ByteView close_and_pack_entry(const Packing& packing);

    // What the running entry's last parcel for any shard will bear, unless the entry sends very much.
    [[nodiscard]] SendNumber closing_number() const;
    [[nodiscard]] SendNumber last_number() const { return last_number_; }

    // Loose letters refer to the layout of their entry, so call the first before that changes. The second then divides
    // each kept parcel for a shard that has split, and appends the output::Recall and Send frames for that to `sends`.
    void pack_all() { take_loose_through(last_number_, /*wanted=*/true); }
    // A broadcast that is divided counts twice towards its author's debt.
    DebtChanges readdress(const Layout& before, const Layout& after, Spill& spill, Buffer* sends);

    // Numbers jump above all those of earlier epochs. A shard whose log has gone back in time, as after a restore, is
    // in a new epoch, so receivers cannot take its new letters for repeats.
    void begin_epoch(std::uint64_t epoch) { numbers_spent_ = std::max(numbers_spent_, epoch << 40U); }

    // Drops what is confirmed. A send that lags is charged to its author until it is confirmed too.
    DebtChanges confirm(const event::Confirmed& confirmed, WallTime now, Spill& spill);
    [[nodiscard]] bool lags(ShardId to) const { return lagging_.contains(to); }

    // Where the next send will be written, for prefetching.
    [[nodiscard]] const void* end() const { return loose_.view().end(); }

    // Appends every kept send as an output::Send frame, in order for each receiver.
    void append_unconfirmed(Buffer& outputs) const;

    void save(Buffer& out) const;
    void load(wire::Reader& in, Spill& spill);

private:
    // It makes one parcel for each shard, and all have the closing number.
    struct LooseEntry {
        std::size_t bytes = 0;
        Packing packing;
        SendNumbers numbers;
    };
    struct LaggingSend {
        SendNumber number = 0;
        WallTime since;
        ByteView parcel;
    };
    struct Backlog {
        Spool<LaggingSend> overdue;  // These have been charged as such.
        Spool<LaggingSend> later;

        void drop_through(SendNumber number, DebtChanges& changes);
        void charge_overdue(WallTime now, DebtChanges& changes, Spill& spill);
        void make_first_overdue(Spill& spill);
    };

    SendNumbers spend_numbers();
    // Takes out the entries that are numbered up to `number`, and packs them into `recent_` if they are `wanted`.
    void take_loose_through(SendNumber number, bool wanted);
    void append_recent(Buffer& sends) const;

    SendNumber numbers_spent_ = 0;  // By the entries so far, whatever they sent.
    SendNumber last_number_ = 0;    // Above that only while an entry's borrowing has not been made up.
    Buffer loose_;                  // Frames of letter::Any: those of `loose_entries_`, and then the running entry's.
    std::size_t closed_bytes_ = 0;  // Of `loose_entries_`.
    Fifo<LooseEntry> loose_entries_;
    Shrinker loose_shrinker_;
    Buffer recent_;  // output::Send frames that no confirmation has covered yet, and that are older than the loose.
    Shrinker shrinker_;
    // Moved aside so that one stopped shard does not keep everyone else's sends from being dropped.
    std::map<ShardId, Backlog> lagging_;
};

class Taken {
public:
    // Only appends: a lookup here would cost two cache misses for each message.
    void note(ShardId from, SendNumber number) {
        if (latest_.size() == latest_.capacity()) make_room();
        latest_.push_back({from, number});
    }

    // Where the next note will be written, for prefetching.
    [[nodiscard]] const void* end() const { return latest_.data() + latest_.size(); }

    // Sorted by shard.
    std::vector<from_node::Leading::Taken> list();

private:
    void make_room();
    void fold();

    std::vector<from_node::Leading::Taken> latest_;
    boost::unordered_flat_map<ShardId, SendNumber> highest_;
};

void for_each_send(ByteView outputs, const auto& visit) {
    wire::for_each_frame<output::Any>(
        outputs, wire::Overloaded{[&](const output::Send& send) { visit(send); }, [](const auto& /*other*/) {}});
}

// For each of the letters that has an author, adds `each` to that author's debt: `each.bytes` for every byte.
void charge_authors(DebtChanges& changes, ByteView letters, Debt each);

}  // namespace tandem::runtime
