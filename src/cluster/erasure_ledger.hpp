// Every erasure that the cluster has made, with no I/O. The map has room only for the latest, but a recovery may go on
// from disks of any age. So each box notes those that its maps show, and fetches from others what it has missed.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>

#include "cluster/map/map.hpp"

namespace tandem {

// How far one run of a host has been read. Its ledger only grows at the end.
struct LedgerPlace {
    std::uint64_t incarnation = 0;
    std::uint64_t entries = 0;
};

namespace errand {

// Answered by LedgerPage.
struct AskLedger {
    std::uint64_t asker = 0;  // Its incarnation.
    std::uint64_t map_version = 0;
    wire::Fixed64 digest{};  // Of the asker's own.
    LedgerPlace from;
};

struct LedgerPage {
    AskLedger asked;
    std::vector<LedgerEntry> entries;
    LedgerPlace end;
    bool is_last = false;
};

}  // namespace errand

class ErasureLedger {
public:
    ErasureLedger(BoxId self, std::uint64_t incarnation) : self_(self), incarnation_(incarnation) {}

    void add(std::span<const LedgerEntry> erased);
    void on_map(MapPtr map);
    [[nodiscard]] const std::vector<LedgerEntry>& entries() const { return entries_; }

    // Whom to ask now: the coordinator, and those who have asked with another digest. Call it regularly.
    [[nodiscard]] std::set<BoxId> take_boxes_to_ask(std::optional<BoxId> coordinator);
    // The serving boxes that have not been read to the end since a shard was last set back.
    [[nodiscard]] std::set<BoxId> unread_boxes() const;
    // The same, since this box had that version of the map.
    [[nodiscard]] std::set<BoxId> unread_since(std::uint64_t map_version) const;
    [[nodiscard]] errand::AskLedger question_for(BoxId box) const;
    [[nodiscard]] errand::LedgerPage answer(BoxId asker, const errand::AskLedger& ask);
    // Returns whether to ask that box for more.
    [[nodiscard]] bool on_page(BoxId from, const errand::LedgerPage& page);

private:
    // A box that missed some maps learns of an erasure before it gets the remains.
    struct Rank {
        ErasureMark mark;
        bool has_remains = false;
        friend auto operator<=>(const Rank&, const Rank&) = default;
    };
    struct Source {
        LedgerPlace read;
        std::uint64_t whole_in = 0;  // The version of the map in which it was last read to the end.
    };

    // These return whether the entry tells anything new.
    bool note_rank(const LedgerEntry& entry);
    bool note_key(const LedgerEntry& entry);
    [[nodiscard]] bool is_shared() const {
        return map_ && (!entries_.empty() || map_->since_11().guarded.restored_in != 0);
    }

    BoxId self_;
    std::uint64_t incarnation_;
    MapPtr map_;
    std::vector<LedgerEntry> entries_;
    boost::unordered_flat_map<std::uint64_t, Rank> latest_;  // By the name's hash.
    boost::unordered_flat_set<std::uint64_t> keys_;  // A name's later erasure does not replace an earlier's key.
    std::uint64_t digest_ = 0;                       // Of both, in any order.
    std::map<BoxId, Source> sources_;
    std::set<BoxId> differing_;
};

}  // namespace tandem
