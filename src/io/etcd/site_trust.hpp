// Decides whether this box may build on the map in an operator's etcd, with no I/O. That etcd can return from a backup,
// and a box with a map of the same age cannot tell so by the versions. So a box trusts it only for as long as it keeps
// reading it and never sees it go back. At its start, and after a gap in its readings, it needs one of three proofs:
//
// - It took part in the founding that stored its map.
// - Most boxes have run without a break since that map recorded them, so one of them would know of a later one.
// - A box that trusts etcd has no later map.
#pragma once

#include <map>

#include "io/etcd/seat_shell.hpp"

namespace tandem::etcd {

class SiteTrust {
public:
    // A reading, a proof or a box's word stands for so long.
    static constexpr Duration patience = std::chrono::milliseconds(2500);

    // `own` is this box's newest map, or null.
    void on_reading(const StoreReading& reading, const MapPtr& own, Instant now);
    void on_founding(Instant now) { trusted_until_ = now + patience; }
    // That box stood so at some time after `asked`.
    void on_standing(BoxId from, const Standing& standing, Instant asked, const MapPtr& own, Instant now);

    [[nodiscard]] bool is_away(Instant now) const { return now >= reading_stands_until_; }
    [[nodiscard]] bool holds(const MapPtr& own, Instant now) const;

private:
    [[nodiscard]] bool lacks_map(const MapPtr& own, Instant now) const;

    StoreReading reading_;
    Instant reading_stands_until_;
    Instant trusted_until_;
    MapAge highest_stored_;                   // Under the founding that this box's map had then.
    std::map<BoxId, Instant> ran_as_mapped_;  // When each was last seen to.
};

}  // namespace tandem::etcd
