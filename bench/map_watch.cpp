#include "bench/map_watch.hpp"

#include <boost/json.hpp>

#include "client/rest/layout_json.hpp"

namespace tandem::bench {

using namespace std::chrono_literals;

Placement fetch_placement(rest::Client& http) {
    constexpr Duration expected = 500ms;
    const boost::json::value shards = http.ask({.target = "/v1/shards"}, expected);
    const boost::json::value map = http.ask({.target = "/v1/map"}, expected);
    std::map<std::string_view, std::size_t> places;
    for (const boost::json::value& box : map.at("boxes").as_array()) {
        places.emplace(box.at("name").as_string(), places.size());
    }
    Placement placement;
    for (const boost::json::value& names : shards.at("shards").as_array()) {
        Placement::Holders& holders = placement.shards.emplace_back();
        for (const boost::json::value& name : names.as_array()) holders.push_back(places.at(name.as_string()));
        for (const char* const list : {"spares", "second_spares", "third_spares"}) {
            if (!shards.as_object().contains(list)) continue;  // Earlier releases have fewer.
            const boost::json::value& spare = shards.at(list).at(placement.shards.size() - 1);
            if (!spare.is_null()) holders.push_back(places.at(spare.as_string()));
        }
    }
    placement.layout = rest::layout_from(placement.shards.size(), shards.at("splits"));
    return placement;
}

boost::json::value fetch_status(rest::Client& http) {
    return http.ask({.target = "/v1/status"}, 500ms);
}

std::uint64_t copies_on(const boost::json::value& box) {
    return box.at("primaries").to_number<std::uint64_t>() + box.at("backups").to_number<std::uint64_t>();
}

MapWatch::MapWatch(ClusterFile cluster)
    : cluster_(std::move(cluster)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void MapWatch::avoid(std::vector<BoxId> boxes) {
    const std::lock_guard lock(mutex_);
    avoided_ = std::move(boxes);
}

bool MapWatch::is_avoided(std::size_t box) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::find(avoided_, box) != avoided_.end();
}

// A fault that is expected is timed closely.
Duration MapWatch::interval() const {
    const std::lock_guard lock(mutex_);
    return avoided_.empty() ? 20ms : 5ms;
}

std::vector<Failover> MapWatch::failovers() const {
    const std::lock_guard lock(mutex_);
    return failovers_;
}

void MapWatch::run(const std::stop_token& stop) {
    constexpr Duration timeout = 300ms;
    for (std::size_t box = 0; !stop.stop_requested(); box = rest::endpoint_after(box, cluster_.endpoints.size())) {
        if (is_avoided(box)) continue;
        try {
            rest::Connection connection(cluster_, cluster_.endpoints[box], timeout);
            while (!stop.stop_requested() && !is_avoided(box)) {
                note(connection.call({.target = "/v1/map"}, timeout).json());
                std::this_thread::sleep_for(interval());
            }
        } catch (const std::exception&) {
            std::this_thread::sleep_for(interval());  // That box is dead or out of touch; the next may not be.
        }
    }
}

void MapWatch::note(const boost::json::value& map) {
    const auto version = map.at("version").to_number<std::uint64_t>();
    if (version <= version_) return;
    version_ = version;
    const Instant now = steady_now();
    last_change_ = now;
    const std::lock_guard lock(mutex_);
    for (const boost::json::value& box : map.at("boxes").as_array()) {
        const std::string name(box.at("name").as_string());
        if (box.at("state") != "down") {
            serving_.insert(name);
        } else if (serving_.erase(name) != 0) {
            failovers_.push_back({name, now});
        }
    }
    if (map.at("incomplete") != 0) return;
    for (Failover& failover : failovers_) failover.repaired = failover.repaired.value_or(now);
}

}  // namespace tandem::bench
