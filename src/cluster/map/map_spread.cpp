#include "cluster/map/map_spread.hpp"

#include "base/box_ids.hpp"

namespace tandem {

void MapSpread::on_heartbeat(BoxId from, std::uint64_t its_version, std::optional<Instant> written) {
    versions_[from] = its_version;
    if (!written || its_version <= version()) return;
    // The first version stays, or a box that is always one map behind in a run of them would stop serving.
    // A fetch brings the other box's newest in any case.
    leads_.try_emplace(from, Lead{its_version}).first->second.heard = *written;
}

void MapSpread::on_new_map(MapPtr map, Instant now) {
    took_clients_until_.resize(map->boxes.size(), map_ ? long_ago : now);
    for (const BoxId box : box_ids(map_ ? std::min(map_->boxes.size(), map->boxes.size()) : 0)) {
        if (map_->boxes[box].takes_clients()) took_clients_until_[box] = now;
    }
    map_ = std::move(map);
    tick(now);
}

void MapSpread::tick(Instant now) {
    // A box that has fallen silent no longer counts towards being in touch, and may have taken its map with it.
    const auto is_over = [&](const auto& lead) {
        return lead.second.version <= version() || now - lead.second.heard >= out_of_touch_;
    };
    leads_.erase(std::remove_if(leads_.begin(), leads_.end(), is_over), leads_.end());
    if (map_ && leads_.empty() && roster_.in_touch(now)) current_until_ = now + out_of_touch_;
}

std::vector<BoxId> MapSpread::advance(Progress& progress, Instant now) const {
    progress.reached.insert(roster_.self());
    for (const auto& [box, its_version] : versions_) {
        // A map that this box has yet to see may be of a new founding, which need not descend from that version.
        if (its_version >= progress.version && its_version <= version()) progress.reached.insert(box);
    }
    const auto is_reached = [&](BoxId box) { return progress.reached.contains(box); };
    if (roster_.is_majority(static_cast<std::size_t>(std::ranges::count_if(roster_.counted(), is_reached))))
        progress.reached_most = std::min(progress.reached_most, now);
    std::vector<BoxId> lacking;
    if (now - progress.reached_most >= lapse()) return lacking;
    for (const BoxId box : box_ids(map_->boxes.size())) {
        if (!is_reached(box) && may_serve(box, now)) lacking.push_back(box);
    }
    return lacking;
}

// One that has been taken down may not know it, until most boxes have that map and its right has lapsed.
bool MapSpread::may_serve(BoxId box, Instant now) const {
    return map_->boxes[box].takes_clients() || now - took_clients_until_[box] < out_of_touch_ + lapse();
}

// A box is in touch for a while after it last heard most boxes, and the right that it then renews lasts as long again.
// The rest is for clocks that run at different rates.
Duration MapSpread::lapse() const {
    return 2 * out_of_touch_ + out_of_touch_ / 10;
}

}  // namespace tandem
