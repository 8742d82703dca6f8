// Reading and changing the map: status, boxes and recovery.
#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <ranges>

#include "gateway/http/json_fields.hpp"
#include "gateway/http/map_changes.hpp"
#include "gateway/http/map_json.hpp"
#include "gateway/http/restart_safety.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {

namespace json = boost::json;

void get_status(Exchange& exchange) {
    Services& services = exchange.services;
    services.control.status(
        services.back_here<std::string>([reply = exchange.reply](const std::string& status) { reply.json(status); }));
}

void get_ping(Exchange& exchange) {
    exchange.reply.send({.status = Status::no_content});
}

// A box that does not serve never gets here. One that is being drained still serves, but is about to be stopped.
void get_ready(Exchange& exchange) {
    Services& services = exchange.services;
    const bool asks_for_safety = exchange.target.flag("safe").value_or(false);
    if (services.map().boxes.at(services.config.self).state != BoxState::up)
        throw Refusal("this box is not ready for new clients: try another", Status::service_unavailable);
    if (!asks_for_safety) return exchange.reply.json(R"({"ready":true})");
    services.control.status(services.back_here<std::string>([reply = exchange.reply](const std::string& status) {
        const std::string objection = objection_to_restart(json::parse(status));
        if (objection.empty()) return reply.json(R"({"ready":true,"safe":true})");
        reply.problem(Status::service_unavailable, "no box should be restarted now, since " + objection);
    }));
}

void get_map(Exchange& exchange) {
    exchange.reply.json(map_summary_json(exchange.services.map()));
}

void get_shards(Exchange& exchange) {
    exchange.reply.json(shards_json(exchange.services.map(), exchange.services.dispatcher.calls()));
}

void add_box(Exchange& exchange) {
    change::AddBox box;
    std::uint64_t port = 0;
    read_json_fields(exchange.body,
                     {{"name", &box.name}, {"address", &box.address}, {"port", &port}, {"zone", &box.zone, false}});
    constexpr std::uint64_t highest_port = std::numeric_limits<std::uint16_t>::max() - (ports_per_box - 1);
    if (port == 0 || port > highest_port) throw Refusal(fmt::format("port: expected 1 to {}", highest_port));
    box.port = static_cast<std::uint16_t>(port);
    // Every box's configuration will list it, and one that is refused there would keep them all from starting.
    try {
        check_boxes({{box.name, box.address, box.port, box.zone}});
    } catch (const std::runtime_error& error) {
        throw Refusal(error.what());
    }
    make_change(exchange, box, [name = box.name](const Map& map) {
        json::object added{{"status", "added"}};
        if (const auto id = find_box(map, name)) added["id"] = *id;
        return added;
    });
}

void drain_box(Exchange& exchange) {
    make_change(exchange, change::DrainBox{exchange.target.segments().at(2)}, "draining");
}

void remove_box(Exchange& exchange) {
    make_change(exchange, change::RemoveBox{exchange.target.segments().at(2)}, "removed");
}

// A name can be used again, so this is for the last removed box that had it.
void post_wiped_box(Exchange& exchange) {
    const MapPtr map = exchange.services.control.last_known_map();
    const std::string& name = exchange.target.segments().at(2);
    for (const ExposedBox& exposed : std::views::reverse(map->since_11().exposed_boxes)) {
        if (map->boxes.at(exposed.box).name == name)
            return make_change(exchange, change::NoteExposure{{exposed.box}}, "wiped");
    }
    const auto was_it = [&](const Box& box) { return box.name == name && box.state == BoxState::removed; };
    if (std::ranges::none_of(map->boxes, was_it))
        throw Refusal("no box of that name has been removed", Status::conflict);
    exchange.reply.done("wiped");
}

void post_split(Exchange& exchange) {
    std::uint64_t to = 0;
    read_json_fields(exchange.body, {{"to", &to}});
    if (to == 0 || to > most_shards) throw Refusal(fmt::format("to: expected 1 to {}", most_shards));
    make_change(exchange, change::SplitShards{static_cast<std::uint32_t>(to)}, "splitting");
}

void put_spares(Exchange& exchange) {
    const Map& map = exchange.services.map();
    std::uint64_t spares = 0;
    std::uint64_t backups = map.later.since_9.has_one_backup ? 1 : 2;
    read_json_fields(exchange.body, {{"spares", &spares}, {"backups", &backups, false}});
    if (spares > most_spares) throw Refusal(fmt::format("spares: expected 0 to {}", most_spares));
    if (backups != 1 && backups != 2) throw Refusal("backups: expected 1 or 2");
    make_change(exchange, change::SetSpares{static_cast<std::uint8_t>(spares), backups == 1}, "set");
}

void post_branch(Exchange& exchange) {
    constexpr std::uint64_t highest = 9'000'000'000'000'000;  // That leaves room for records below 2^53.
    std::uint64_t above = 0;
    read_json_fields(exchange.body, {{"ids_above", &above, false}});
    if (above > highest) throw Refusal(fmt::format("ids_above: expected a plain id, of at most {}", highest));
    const auto now =
        static_cast<std::uint64_t>(exchange.services.control.now().time_since_epoch() / std::chrono::microseconds(1));
    make_change(exchange, change::KeepIdsAbove{std::max(above, now)}, [](const Map& map) {
        return json::object{{"status", "set"}, {"ids_above", map.since_11().ids_above}};
    });
}

// `tandem upgrade` goes on to give every copy a new base, so that the next release need not replay the old protocol. It
// does so by erasures, each of which reaches a first shard with all that stem from it.
void post_upgrade(Exchange& exchange) {
    make_change(exchange, change::Upgrade{}, [](const Map& map) {
        json::object answer{{"status", "upgraded"}, {"protocol", map.protocol}};
        const std::uint64_t upgraded_in = std::max(map.since_11().upgraded_in, map.since_12().upgraded_in);
        if (upgraded_in == 0) return answer;
        std::uint32_t ordered = 0;
        ErasureNumber latest = 0;
        for (const Erasure& erasure : map.erasures) {
            if (erasure.shard < map.first_shard_count() && erasure.number > upgraded_in) ++ordered;
            latest = std::max(latest, erasure.number);
        }
        answer["needs_bases"] = ordered < map.first_shard_count();
        answer["erasure"] = latest;
        return answer;
    });
}

void post_recover(Exchange& exchange) {
    change::Recover recover;
    read_json_fields(exchange.body, {{"gone", &recover.gone}});
    make_change(exchange, std::move(recover), "recovering");
}

}  // namespace tandem::gateway
