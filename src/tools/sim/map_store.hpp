// Stands in for etcd and its upkeep: a compare-and-swap that needs a leader with a majority of five seats. A seat dies
// with its host and is replaced while the others have a quorum. Without one, the store is founded afresh from the
// newest map once every box is back. Every map stored is checked against the rules.
#pragma once

#include <set>
#include <vector>

#include "cluster/coordinator/changes.hpp"
#include "tools/sim/host.hpp"

namespace tandem::sim {

class MapStore {
public:
    // `hosts` has the running host of each box, or null.
    MapStore(World& world, const Options& options, Network& network, const std::vector<Host*>& hosts);

    // The answer may be lost although the swap is made.
    void try_swap(BoxId from, Host& host, std::uint64_t expected, Blob bytes);

    void set_down(bool down) { down_ = down; }
    // Lets the next founding go ahead without these boxes.
    void found_without(change::Recover recover) { recover_ = std::move(recover); }

    [[nodiscard]] const Map& map() const { return *map_; }
    [[nodiscard]] std::optional<BoxId> leader() const { return leader_; }
    [[nodiscard]] bool has_quorum() const;
    [[nodiscard]] bool has_every_seat() const;
    // The boxes whose state has ever been copied away because they were down.
    [[nodiscard]] const std::set<BoxId>& replaced() const { return replaced_; }

private:
    struct Seat {
        BoxId box = 0;
        const Host* host = nullptr;
        Instant seen;
    };

    void keep_up();
    void replace_seats();
    void found_afresh();
    void seat_running_boxes();
    void store(MapPtr map, Blob bytes);
    [[nodiscard]] bool reaches(BoxId from, const Seat& seat) const;
    [[nodiscard]] std::size_t live_seats() const;
    [[nodiscard]] std::size_t seats_in_zone_of(BoxId box) const;
    [[nodiscard]] bool can_be_seated(BoxId box) const;
    [[nodiscard]] bool can_lead(BoxId box) const;

    World& world_;
    const Options& options_;
    Network& network_;
    const std::vector<Host*>& hosts_;
    MapPtr map_;
    Blob bytes_;
    std::vector<Seat> seats_;
    std::set<BoxId> replaced_;
    std::optional<BoxId> leader_;
    Instant elect_at_ = never;
    Instant found_at_{};
    std::optional<change::Recover> recover_;
    bool down_ = false;
};

}  // namespace tandem::sim
