// Tracks which map the other boxes have, so that a revoked token opens nothing once its revocation is confirmed.
// Two rules give that. A box renews its right to serve only while it hears most boxes, and has every map that it has
// heard of. A change of access is confirmed once every box that may serve has it, or that box's right must have lapsed.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "cluster/liveness/roster.hpp"
#include "cluster/post.hpp"

namespace tandem {

class MapSpread {
public:
    // Who has one change of the map.
    struct Progress {
        std::uint64_t version = 0;
        boost::container::flat_set<BoxId> reached;
        Instant reached_most = far_ahead;
    };

    MapSpread(const ClusterTuning& tuning, const Roster& roster)
        : out_of_touch_(tuning.out_of_touch), roster_(roster) {}

    // `written` is empty unless the heartbeat shows that the link works both ways.
    void on_heartbeat(BoxId from, std::uint64_t its_version, std::optional<Instant> written);
    void on_new_map(MapPtr map, Instant now);
    void tick(Instant now);

    // Until then, this box has every change of access that has been confirmed.
    [[nodiscard]] Instant current_until() const { return current_until_; }
    // The boxes that may still serve without that change.
    [[nodiscard]] std::vector<BoxId> advance(Progress& progress, Instant now) const;

private:
    struct Lead {
        std::uint64_t version = 0;
        Instant heard;
    };

    [[nodiscard]] std::uint64_t version() const { return map_ ? map_->version : 0; }
    [[nodiscard]] bool may_serve(BoxId box, Instant now) const;
    [[nodiscard]] Duration lapse() const;

    Duration out_of_touch_;
    const Roster& roster_;
    MapPtr map_;
    boost::container::flat_map<BoxId, std::uint64_t> versions_;
    boost::container::flat_map<BoxId, Lead> leads_;  // Of the boxes that have a map which this one lacks.
    std::vector<Instant> took_clients_until_;        // By the maps that this box has had.
    Instant current_until_ = long_ago;
};

}  // namespace tandem
