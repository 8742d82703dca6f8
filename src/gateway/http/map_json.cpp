#include "gateway/http/map_json.hpp"

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "cluster/health.hpp"

namespace tandem::gateway {

namespace json = boost::json;

std::string map_summary_json(const Map& map) {
    json::array boxes;
    for (const Box& box : map.boxes)
        boxes.emplace_back(json::object{{"name", box.name}, {"state", word_for(box.state)}});
    const auto incomplete = std::ranges::count_if(
        map.shards, [](const ShardPlan& plan) { return plan.complete_count() < copies_per_shard; });
    return json::serialize(
        json::object{{"version", map.version}, {"incomplete", incomplete}, {"boxes", std::move(boxes)}});
}

std::string shards_json(const Map& map) {
    json::array shards;
    for (const ShardPlan& plan : map.shards) {
        json::array boxes;
        for (const Member& member : plan.members) boxes.emplace_back(map.boxes[member.box].name);
        shards.push_back(std::move(boxes));
    }
    return json::serialize(json::object{{"shards", std::move(shards)}});
}

}  // namespace tandem::gateway
