#include "control/expulsion.hpp"

#include "base/box_ids.hpp"

namespace tandem {

constexpr std::chrono::milliseconds notice_gap{500};

bool Expulsions::is_due(BoxId box, Instant now) {
    if (told_.contains(box) && now < told_[box] + notice_gap) return false;
    told_[box] = now;
    return true;
}

// If this box still served after all those that are left had been taken down, its side went on without them.
void Expulsions::on_map(const Map& own, const Map& other) {
    if (own.origin != other.origin || !other.has_removed(self_) || std::exchange(expelled_, true)) return;
    if (self_ >= own.boxes.size() || !own.boxes[self_].serves()) return;
    std::optional<WallTime> since;
    for (const BoxId box : box_ids(std::min(own.boxes.size(), other.boxes.size()))) {
        if (!other.boxes[box].counts()) continue;
        if (own.boxes[box].serves()) return;
        since = std::max(since.value_or(WallTime()), own.boxes[box].since);
    }
    if (since) ran_apart_[self_] = *since;
}

Map map_for_removed_box(const Map& map) {
    Map told = map;
    told.tokens.clear();
    const MapOfProtocol9& whole = map.later.since_9;
    MapOfProtocol9& part = told.later.since_9;
    part = {.recoveries = whole.recoveries,
            .parting = whole.parting,
            .has_one_backup = whole.has_one_backup,
            .children = whole.children};
    part.revocations.first_tokens = whole.revocations.first_tokens;
    told.since_10().is_for_removed_box = true;
    return told;
}

}  // namespace tandem
