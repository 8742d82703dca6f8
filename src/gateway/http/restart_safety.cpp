#include "gateway/http/restart_safety.hpp"

#include <algorithm>
#include <utility>

#include "cluster/map/map.hpp"

namespace tandem::gateway {

std::string objection_to_restart(const boost::json::value& status) {
    const boost::json::array& boxes = status.at("boxes").as_array();
    const auto is_up = [](const boost::json::value& box) { return box.at("state") == "up"; };
    // A drained box is most likely in the middle of its own restart. One that was added and never ran holds nothing.
    const auto is_missed = [&](const boost::json::value& box) {
        return !is_up(box) && box.at("state") != "removed" && (box.at("counts") == true || box.at("protocol") != 0);
    };
    if (std::ranges::any_of(boxes, is_missed)) return "another box is down, draining or drained";
    if (status.at("healthy") != true) return "the cluster is not healthy";
    if (status.at("shards").at("without_spare") != 0) return "some shards are still without a spare";
    // Three boxes never have one to lose, and must be restarted some time.
    if (status.at("can_lose") == 0 && std::cmp_greater(std::ranges::count_if(boxes, is_up), copies_per_shard))
        return "the cluster cannot lose a box";
    return {};
}

}  // namespace tandem::gateway
