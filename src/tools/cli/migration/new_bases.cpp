#include "tools/cli/migration/new_bases.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <thread>

#include "client/rest/layout_json.hpp"
#include "tools/cli/erasures.hpp"
#include "tools/cli/process_commands.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

constexpr std::chrono::milliseconds time_between_looks{100};

// A primary logs the protocol when its lane gets the map. An erasure before that would leave a base of the old one.
std::optional<std::string> find_box_without_map(const boost::json::value& status, std::uint64_t version) {
    for (const boost::json::value& box : list_at(status, "boxes")) {
        const bool serves = text_at(box, "state") == "up" || text_at(box, "state") == "draining";
        if (serves && count_at(field(box, "figures"), "map_version") < version)
            return fmt::format("{} has yet to answer with the newest map", text_at(box, "name"));
    }
    return std::nullopt;
}

void await_no_obstacle(Session& session) {
    const std::uint64_t version = count_at(session.status(), "map_version");
    for (const Instant deadline = steady_now() + session.timeout();; std::this_thread::sleep_for(time_between_looks)) {
        const boost::json::value status = session.status();
        std::optional<std::string> obstacle = find_obstacle_to_bases(status);
        if (!obstacle) obstacle = find_box_without_map(status, version);
        if (!obstacle) return;
        if (steady_now() >= deadline) throw std::runtime_error(*obstacle);
    }
}

// An erasure reaches every shard that stems from the same first one as the name's.
std::vector<std::string> unused_name_in_each(std::uint32_t first_shards) {
    const std::string prefix = "tandem-upgrade/" + fresh_key();
    std::vector<std::string> names(first_shards);
    for (std::uint64_t number = 0, found = 0; found < first_shards; ++number) {
        std::string name = fmt::format("{}-{}", prefix, number);
        std::string& place = names[first_shard_at(point_of(name), first_shards)];
        if (!place.empty()) continue;
        place = std::move(name);
        ++found;
    }
    return names;
}

}  // namespace

std::optional<std::string> find_obstacle_to_bases(const boost::json::value& status) {
    const boost::json::value& shards = field(status, "shards");
    std::vector<std::string> awaited;
    for (const boost::json::value& box : list_at(shards, "waiting_for")) awaited.emplace_back(box.as_string());
    if (!awaited.empty()) return fmt::format("the cluster waits for {}", fmt::join(awaited, ", "));
    if (field(status, "in_touch") != true) return "most boxes are not in touch";
    if (count_at(shards, "lost") != 0) return "some shards are lost, and need `tandem recover`";
    if (count_at(shards, "stopped") + count_at(shards, "unknown") != 0) return "some shards do not answer";
    if (count_at(shards, "splitting") != 0) return "some shards are splitting";
    return std::nullopt;
}

ErasureNumber order_new_bases(Session& session) {
    await_no_obstacle(session);
    const boost::json::value shards = session.ask({.target = "/v1/shards"}).json();
    const Layout layout = rest::layout_from(list_at(shards, "shards").size(), shards.at("splits"));
    ErasureNumber last = 0;
    for (const std::string& name : unused_name_in_each(layout.first_count()))
        last = count_at(begin_erasure(session, name), "erasure");
    return last;
}

std::vector<std::string> await_new_bases(Session& session, ErasureNumber erasure) {
    return await_purge(session, erasure, "saving new bases");
}

}  // namespace tandem::cli
