#include "replication/repair/old_disks.hpp"

#include <fmt/format.h>

namespace tandem {
namespace {

constexpr std::size_t survivable = 2;
constexpr Duration at_once = std::chrono::minutes(10);  // Machines that are restored together do not boot together.

}  // namespace

void OldDisks::check(LaneContext& lane, BoxId box, DiskAge age) {
    if (!lane.store.witness(box, age)) return;
    std::erase_if(noticed_, [&](const auto& noticed) { return lane.now - noticed.second > at_once; });
    if (!noticed_.insert_or_assign(box, lane.now).second || noticed_.size() <= survivable) return;
    std::vector<std::string_view> names;
    names.reserve(noticed_.size());
    for (const auto& [old, when] : noticed_) names.emplace_back(lane.map->boxes[old].name);
    alert_ = fmt::format(
        "the disks of {} have gone back in time. Unless each had caught up before the next returned, acknowledged "
        "inputs may be lost, and earlier messages lost or repeated. A restored backup is consistent",
        fmt::join(names, ", "));
}

}  // namespace tandem
