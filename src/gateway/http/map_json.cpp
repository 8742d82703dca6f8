#include "gateway/http/map_json.hpp"

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "client/rest/layout_json.hpp"
#include "cluster/health.hpp"

namespace tandem::gateway {

namespace json = boost::json;

std::string map_summary_json(const Map& map) {
    json::array boxes;
    for (const Box& box : map.boxes)
        boxes.emplace_back(json::object{{"name", box.name}, {"state", word_for(box.state)}});
    const auto incomplete = std::ranges::count_if(
        map.owning_shards(), [](const ShardPlan& plan) { return plan.complete_count() < copies_per_shard; });
    return json::serialize(json::object{{"version", map.version},
                                        {"incomplete", incomplete},
                                        {"takeovers", map.takeovers},
                                        {"boxes", std::move(boxes)}});
}

Holders holders_of(const Map& map, ShardId shard, std::optional<BoxId> primary) {
    Members members = map.shards[shard].members();
    std::ranges::stable_sort(members, {}, [&](const Member& member) {
        return std::tuple(member.box != primary, !map.boxes[member.box].serves(), !member.complete);
    });
    Holders holders;
    std::size_t spares = 0;
    for (const Member& member : members) {
        const std::string_view name = map.boxes[member.box].name;
        if (holders.boxes.size() < copies_per_shard) {
            holders.boxes.push_back(name);
        } else {
            holders.spares.at(spares++) = name;
        }
    }
    return holders;
}

std::string shards_json(const Map& map, const Calls& calls) {
    json::array shards;
    std::array<json::array, most_spares> spares;
    const auto name_or_null = [](std::optional<std::string_view> name) {
        return name ? json::value(*name) : json::value();
    };
    for (ShardId shard = 0; shard < map.shard_count(); ++shard) {
        const Holders holders = holders_of(map, shard, calls.primary(shard));
        shards.push_back(json::array(holders.boxes.begin(), holders.boxes.end()));
        for (std::size_t nth = 0; nth < most_spares; ++nth)
            spares.at(nth).push_back(name_or_null(holders.spares.at(nth)));
    }
    return json::serialize(json::object{{"shards", std::move(shards)},
                                        {"spares", std::move(spares[0])},
                                        {"second_spares", std::move(spares[1])},
                                        {"third_spares", std::move(spares[2])},
                                        {"splits", rest::splits_json(calls.layout())}});
}

}  // namespace tandem::gateway
