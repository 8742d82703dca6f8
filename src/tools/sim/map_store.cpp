#include "tools/sim/map_store.hpp"

#include "base/box_ids.hpp"
#include "cluster/map/map_codec.hpp"
#include "tools/sim/describe.hpp"
#include "tools/sim/map_rules.hpp"

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t seat_count = 5;
constexpr Duration upkeep_interval = 20ms;
constexpr Duration seat_patience = 1500ms;

Map new_cluster(const Options& options) {
    std::vector<Box> founders;
    for (BoxId box = 0; box < options.boxes; ++box)
        founders.push_back({.name = fmt::format("b{}", box), .address = fmt::format("b{}", box)});
    for (BoxId box = 0; box < options.boxes; ++box) {
        if (const auto zone = options.zone_of(box)) founders[box].zone = fmt::format("z{}", *zone);
    }
    const std::string module = fmt::format("{:016x}", static_cast<std::uint64_t>(Options::first_module));
    Map map = first_map(std::move(founders), options.shards, options.lanes, module);
    map.spares = options.spares;
    map.protocol = options.protocol;
    return map;
}

}  // namespace

MapStore::MapStore(World& world, const Options& options, Network& network, const std::vector<Host*>& hosts)
    : world_(world), options_(options), network_(network), hosts_(hosts) {
    map_ = std::make_shared<const Map>(new_cluster(options));
    world_.after({}, [this] { keep_up(); });
}

bool MapStore::reaches(BoxId from, const Seat& seat) const {
    return hosts_[seat.box] == seat.host && !seat.host->frozen() && network_.connected(from, seat.box);
}

bool MapStore::can_lead(BoxId box) const {
    const auto own = std::ranges::find(seats_, box, &Seat::box);
    if (down_ || own == seats_.end() || !reaches(box, *own)) return false;
    return std::cmp_greater(2 * std::ranges::count_if(seats_, [&](const Seat& seat) { return reaches(box, seat); }),
                            seats_.size());
}

std::size_t MapStore::live_seats() const {
    return static_cast<std::size_t>(
        std::ranges::count_if(seats_, [&](const Seat& seat) { return hosts_[seat.box] == seat.host; }));
}

bool MapStore::has_quorum() const {
    return 2 * live_seats() > seats_.size();
}

bool MapStore::has_every_seat() const {
    const auto running = static_cast<std::size_t>(std::ranges::count_if(hosts_, std::identity{}));
    return leader_ && live_seats() >= std::min(seat_count, running);
}

void MapStore::try_swap(BoxId from, Host& host, std::uint64_t expected, Blob bytes) {
    const auto linked = [this, from] {
        if (!leader_ || !can_lead(*leader_)) return false;
        return std::ranges::any_of(seats_,
                                   [&](const Seat& seat) { return reaches(from, seat) && reaches(*leader_, seat); });
    };
    if (!linked()) return;
    const Duration delay = world_.random().between(options_.swap_delay / 4, options_.swap_delay);
    world_.after(delay, [=, this, &host, bytes = std::move(bytes)] {
        if (!linked() && world_.random().chance(0.5)) return;
        if (map_->version == expected) {
            MapPtr next = decode_map(*bytes);
            if (!next) return world_.fail("b{} proposed a malformed map", from);
            for (const std::string& breach : breaches_of_rules(*map_, *next))
                world_.fail("map {}: {}", next->version, breach);
            replaced_.merge(boxes_replaced(*map_, *next));
            store(std::move(next), bytes);
        }
        if (linked()) host.on_stored_map(bytes_, world_.now() + options_.network_delay);
    });
}

void MapStore::store(MapPtr map, Blob bytes) {
    for (ShardId shard = 0; world_.traces(Trace::events) && shard < map->shards.size(); ++shard) {
        if (shard < map_->shards.size() && map->shards[shard] == map_->shards[shard]) continue;
        world_.trace("map {}: shard {}: {}", map->version, shard, describe_plan(map->shards[shard]));
    }
    map_ = std::move(map);
    bytes_ = std::move(bytes);
}

void MapStore::keep_up() {
    world_.after(upkeep_interval, [this] { keep_up(); });
    if (leader_ && can_lead(*leader_)) return replace_seats();
    if (std::exchange(leader_, std::nullopt)) elect_at_ = world_.now() + world_.random().between(120ms, 220ms);
    if (!has_quorum()) return found_afresh();
    if (world_.now() < elect_at_) return;
    const BoxId candidate = world_.random().among(seats_).box;
    const auto able = std::ranges::find_if(seats_, [&](const Seat& seat) { return can_lead(seat.box); });
    if (able == seats_.end()) return;
    leader_ = can_lead(candidate) ? candidate : able->box;
    for (Seat& seat : seats_) seat.seen = std::max(seat.seen, world_.now() - seat_patience / 2);
    world_.trace("the map store elects b{}", *leader_);
}

void MapStore::replace_seats() {
    for (Seat& seat : seats_) {
        if (reaches(leader_.value_or(0), seat)) seat.seen = world_.now();
    }
    const auto is_absent = [&](const Seat& seat) { return world_.now() - seat.seen > seat_patience; };
    std::erase_if(seats_, [&](const Seat& seat) { return is_absent(seat) && hosts_[seat.box] != seat.host; });
    // A seat that is only cut off or paused stays until it has a successor.
    const auto absent = std::ranges::find_if(seats_, is_absent);
    const auto boxes = box_ids(hosts_.size());
    if (absent != seats_.end() && std::ranges::any_of(boxes, [&](BoxId box) { return can_be_seated(box); }))
        seats_.erase(absent);
    const auto crowded = std::ranges::find_if(
        seats_, [&](const Seat& seat) { return seat.box != leader_ && seats_in_zone_of(seat.box) > faulty_at_once; });
    const auto relieves = [&](BoxId box) { return can_be_seated(box) && seats_in_zone_of(box) < faulty_at_once; };
    if (crowded != seats_.end() && std::ranges::any_of(boxes, relieves)) seats_.erase(crowded);
    seat_running_boxes();
}

// Zero unless there are enough zones to spread the seats over.
std::size_t MapStore::seats_in_zone_of(BoxId box) const {
    const std::optional<BoxId> zone = options_.zone_of(box);
    if (!zone || options_.zones < 3) return 0;
    return static_cast<std::size_t>(
        std::ranges::count(seats_, zone, [&](const Seat& seat) { return options_.zone_of(seat.box); }));
}

bool MapStore::can_be_seated(BoxId box) const {
    return hosts_[box] != nullptr && std::ranges::count(seats_, box, &Seat::box) == 0 &&
           reaches(leader_.value_or(box), {box, hosts_[box], {}});
}

void MapStore::seat_running_boxes() {
    for (const std::size_t most_in_zone : {faulty_at_once, seat_count}) {
        for (BoxId box = 0; box < static_cast<BoxId>(hosts_.size()) && seats_.size() < seat_count; ++box) {
            if (can_be_seated(box) && seats_in_zone_of(box) < most_in_zone)
                seats_.push_back({box, hosts_[box], world_.now()});
        }
    }
}

void MapStore::found_afresh() {
    std::vector<BoxId> needed;
    for (const BoxId box : box_ids(map_->boxes.size())) {
        const Box& listed = map_->boxes[box];
        if (listed.state != BoxState::removed && !(recover_ && std::ranges::count(recover_->gone, listed.name) > 0))
            needed.push_back(box);
    }
    const auto reaches_all = [&](BoxId founder) {
        return std::ranges::all_of(needed, [&](BoxId box) {
            return box < hosts_.size() && hosts_[box] != nullptr && reaches(founder, {box, hosts_[box], {}});
        });
    };
    if (std::ranges::none_of(needed, reaches_all)) {
        found_at_ = world_.now() + 400ms;
        return;
    }
    std::vector<Host*> founders;
    founders.reserve(needed.size());
    for (const BoxId box : needed) founders.push_back(hosts_[box]);
    if (world_.now() < found_at_ || down_) return;
    const auto version_at = [](Host* host) { return host->agent().newest() ? host->agent().newest()->version : 0; };
    const MapPtr newest = std::ranges::max(founders, {}, version_at)->agent().newest();
    // If no box has a map, none has acted on one.
    Map seed = newest ? refounded(*newest) : new_cluster(options_);
    if (recover_ && apply_change(seed, *recover_)) world_.fail("a founding refused to go on without the boxes named");
    recover_.reset();
    world_.trace("the map store is founded with map {}", seed.version);
    store(std::make_shared<const Map>(seed), std::make_shared<const std::string>(encode_map(seed)));
    for (Host* host : founders) host->agent().fence(seed.founding);
    for (Host* host : founders) host->on_stored_map(bytes_, world_.now() + options_.network_delay);
    seats_.clear();
    seat_running_boxes();
    leader_ = world_.random().among(seats_).box;
}

}  // namespace tandem::sim
