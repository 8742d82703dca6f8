#include "cluster/liveness/zone_cuts.hpp"

#include <map>
#include <set>

#include "base/rare.hpp"

namespace tandem {
namespace {

struct ZoneStanding {
    std::size_t serving = 0;
    std::set<std::string_view> unheard_by;   // The zones that hear none of its boxes.
    std::set<std::string_view> parted_from;  // Those, and the zones of which it hears no box.
};
using ZoneStandings = std::map<std::string_view, ZoneStanding>;

// What the boxes of one zone say of those that they watch in another.
struct LinksBetweenZones {
    std::set<BoxId> accusers;
    std::set<BoxId> accused;
    bool one_works = false;

    // A single box at either end explains its own links.
    [[nodiscard]] bool are_cut() const { return !one_works && accusers.size() > 1 && accused.size() > 1; }
};

bool accuses_a_zoned_box(const Map& map, const std::vector<BoxId>* accused) {
    return accused != nullptr && std::ranges::any_of(*accused, [&](BoxId box) {
               return box < map.boxes.size() && map.boxes[box].serves() && !map.boxes[box].zone.empty();
           });
}

ZoneStandings survey_zones(const Map& map, const Roster& roster, const Accusations& accusations) {
    ZoneStandings zones;
    std::map<std::pair<std::string_view, std::string_view>, LinksBetweenZones> pairs;
    for (const BoxId witness : roster.boxes()) {
        if (!map.boxes[witness].serves() || map.boxes[witness].zone.empty()) continue;
        const std::string_view zone = map.boxes[witness].zone;
        ++zones[zone].serving;
        const std::vector<BoxId>* const accused = accusations(witness);
        for (const BoxId box : roster.lasting_neighbours(witness)) {
            if (accused == nullptr || map.boxes[box].zone == zone) continue;
            LinksBetweenZones& links = pairs[{zone, map.boxes[box].zone}];
            links.one_works = links.one_works || std::ranges::count(*accused, box) == 0;
            links.accusers.insert(witness);
            links.accused.insert(box);
        }
    }
    for (const auto& [ends, links] : pairs) {
        if (!links.are_cut() || !zones.contains(ends.second)) continue;
        zones[ends.second].unheard_by.insert(ends.first);
        zones[ends.second].parted_from.insert(ends.first);
        zones[ends.first].parted_from.insert(ends.second);
    }
    return zones;
}

// Either end of a cut may go. Coordinators that choose differently are harmless, since only one swap wins, and what
// the zone that has gone says no longer counts.
ZoneVerdict find_zone_at_fault(const Map& map, const Roster& roster, const Accusations& accusations,
                               std::vector<BoxId> returning) {
    const auto has_accusation = [&](BoxId witness) { return accuses_a_zoned_box(map, accusations(witness)); };
    if (std::ranges::none_of(roster.boxes(), has_accusation)) return {};
    const ZoneStandings zones = survey_zones(map, roster, accusations);
    const auto& [zone, standing] = *std::ranges::max_element(zones, {}, [&](const auto& each) {
        return std::tuple(each.second.parted_from.size(), each.second.unheard_by.size(), ~each.second.serving);
    });
    const auto left = static_cast<std::size_t>(std::ranges::count_if(map.boxes, &Box::serves)) - standing.serving;
    const auto is_enough = [&](std::size_t boxes) { return boxes >= copies_per_shard && roster.is_majority(boxes); };
    // If the cut has moved, the zone that went for the last one takes the place of this one.
    std::erase_if(returning,
                  [&, leaving = zone](BoxId box) { return is_enough(left) || map.boxes[box].zone == leaving; });
    if (standing.unheard_by.empty() || !is_enough(left + returning.size())) return {};
    const bool is_silent = returning.empty() && standing.unheard_by.size() + 1 == zones.size();
    return {is_silent ? BoxFault::silent : BoxFault::unreachable, std::string(zone),
            std::string(*standing.unheard_by.begin()), std::move(returning)};
}

}  // namespace

ZoneVerdict ZoneCuts::judge(const Map& map, const Roster& roster, const Accusations& accusations,
                            std::vector<BoxId> fit_to_return, Duration patience, Instant now) {
    ZoneVerdict verdict = find_zone_at_fault(map, roster, accusations, std::move(fit_to_return));
    cut_since_ = verdict.fault == BoxFault::unreachable ? std::min(cut_since_, now) : far_ahead;
    if (verdict.fault != BoxFault::unreachable) return verdict;
    if (now - cut_since_ < patience) return {};
    TANDEM_RARE("map: one of two zones that are cut apart is taken down");
    return verdict;
}

bool is_missed_by_one_zone_only(BoxId box, const Map& map, const Roster& roster, const Accusations& accusations) {
    std::set<std::string_view> missing;
    std::set<std::string_view> hearing;
    for (const BoxId observer : roster.neighbours(box)) {
        if (const std::vector<BoxId>* const accused = accusations(observer))
            (std::ranges::count(*accused, box) > 0 ? missing : hearing).insert(map.boxes[observer].zone);
    }
    if (missing.size() != 1 || missing.contains("") || missing.contains(map.boxes[box].zone)) return false;
    hearing.erase(*missing.begin());
    return !hearing.empty();
}

}  // namespace tandem
