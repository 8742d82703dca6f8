#include "tools/sim/cluster.hpp"

#include "base/box_ids.hpp"
#include "base/check.hpp"
#include "cluster/health.hpp"

#include "gateway/dispatch/table_setter.hpp"

namespace tandem::sim {
namespace {

// While a box is down, no zone takes a third member in its place.
std::size_t places_for_members(const Map& map) {
    const bool one_is_down = std::ranges::count(map.boxes, BoxState::down, &Box::state) > 0;
    std::map<std::string_view, std::size_t> taken;
    const auto uncrowded = static_cast<std::size_t>(std::ranges::count_if(map.boxes, [&](const Box& box) {
        return box.state == BoxState::up && (box.zone.empty() || taken[box.zone]++ < faulty_at_once);
    }));
    return one_is_down ? uncrowded : std::max(uncrowded, five_members);
}

}  // namespace

using namespace std::chrono_literals;

Cluster::Cluster(Options options)
    : options_(std::move(options)),
      world_(options_.seed, options_.wake_delay, options_.trace, options_.start),
      network_(world_, options_, *this),
      machines_(options_.boxes),
      hosts_(options_.boxes),
      map_store_(world_, options_, network_, hosts_) {
    for (BoxId box = 0; box < options_.boxes; ++box) start(box);
}

bool Cluster::run_until(const std::function<bool()>& done, Duration limit) {
    for (const Instant end = world_.now() + limit; !done(); run_for(5ms)) {
        if (world_.now() >= end) return false;
    }
    return true;
}

bool Cluster::healthy() const {
    Map seen = map();
    for (const BoxId box : box_ids(seen.boxes.size())) {
        const Host* host = box < hosts_.size() ? hosts_[box] : nullptr;
        const bool runs = host != nullptr && !host->frozen() && host->may_serve();
        if (!runs && seen.boxes[box].serves()) seen.boxes[box].state = BoxState::down;
    }
    return map_store_.has_every_seat() && health_of(seen).healthy;
}

bool Cluster::at_rest() const {
    const auto up = static_cast<std::size_t>(std::ranges::count(map().boxes, BoxState::up, &Box::state));
    const std::size_t most = std::min(up, map().members_per_shard());
    const std::size_t fewest = std::min(most, std::max(places_for_members(map()), copies_per_shard));
    return healthy() && map().shard_count() >= map().shards_wanted &&
           std::ranges::all_of(map().shards, [&](const ShardPlan& plan) {
               if (plan.birth != Birth::whole) return false;
               const bool home_is_up = map().boxes[plan.home].state == BoxState::up;
               return plan.members().size() >= fewest && plan.members().size() <= most &&
                      plan.complete_count() == plan.members().size() && epoch_of(plan.led) == plan.epoch &&
                      (!home_is_up || plan.primary() == plan.home);
           });
}

std::optional<BoxId> Cluster::primary_of(std::string_view process) const {
    const ShardId shard = shard_of(process);
    std::optional<Term> latest;
    for (Host* host : hosts_) {
        if (host != nullptr) latest = std::max(latest, host->lane(map().lane_of(shard)).term_led(shard));
    }
    return latest ? std::optional(box_of(*latest)) : std::nullopt;
}

Client& Cluster::add_client(std::string_view name, BoxId box) {
    return clients_.emplace_back(world_, options_, hosts_, name, box);
}

std::optional<std::string> Cluster::change(const change::Any& change) {
    const auto* removal = std::get_if<change::RemoveBox>(&change);
    // A real box answers its own removal with 503, and the command line goes on to the next.
    const std::optional<BoxId> leaving = removal == nullptr ? std::nullopt : find_box(map(), removal->name);
    const auto asked = std::ranges::find_if(hosts_, [&](const Host* host) {
        return host != nullptr && !host->frozen() && !(leaving && host == hosts_[*leaving]);
    });
    if (asked == hosts_.end()) return "no box is running";
    const auto result = std::make_shared<std::optional<std::string>>("unknown: the box that was asked did not answer");
    (*asked)->request(change, [result](const std::optional<std::string>& refusal) { *result = refusal; });
    run_until([&] { return result.use_count() == 1; }, 10s);
    return *result;
}

std::optional<std::string> Cluster::set_table(std::string_view name, ByteView message) {
    using Kind = gateway::TableResult::Kind;
    const Instant limit = world_.now() + std::chrono::minutes(1);
    for (BoxId box = 0; world_.now() < limit; box = static_cast<BoxId>((box + 1) % box_count())) {
        Host* const through = host(box);
        if (through == nullptr) {
            run_for(std::chrono::milliseconds(1));
            continue;
        }
        const auto result = std::make_shared<std::optional<gateway::TableResult>>();
        GatewayThread& thread = through->lane(0).gateway();
        thread.post(world_.now(), [&thread, result, name = std::string(name), message = std::string(message)] {
            gateway::set_table(thread.dispatcher().calls(), name, message,
                               [result](const auto& end) { *result = end; });
        });
        run_until([&] { return result->has_value() || host(box) != through; }, limit - world_.now());
        const gateway::TableResult end = result->value_or(gateway::TableResult{Kind::unknown});
        if (end.kind == Kind::done) return std::nullopt;
        if (end.kind != Kind::unknown) return end.kind == Kind::held ? "the cluster is held" : end.detail;
    }
    return "the table was not set within a simulated minute; are too many boxes down?";
}

BoxId Cluster::add_box() {
    const BoxId box = box_count();
    const std::string name = fmt::format("b{}", box);
    machines_.emplace_back();
    hosts_.push_back(nullptr);
    // The new box may itself be the third disk that a pending change needs.
    if (const auto refusal = change(change::AddBox{name, name, 0}); refusal && refusal != change_is_pending)
        world_.fail("{} was not added: {}", name, *refusal);
    start(box);
    return box;
}

void Cluster::crash(BoxId box) {
    if (hosts_[box] == nullptr) return;
    power_off(box);
    world_.trace("b{} resets its links", box);
    reset_links(box);
}

void Cluster::power_off(BoxId box) {
    if (hosts_[box] == nullptr) return;
    world_.trace("b{} dies", box);
    std::exchange(hosts_[box], nullptr)->die();
    network_.forget(box);
}

void Cluster::start(BoxId box) {
    if (hosts_[box] != nullptr) return;
    const bool restart = world_.now() != Instant{};
    const Site site{world_, options_, network_, machines_[box], box, world_.random().between(1s, 1000s)};
    hosts_[box] = every_host_.emplace_back(std::make_unique<Host>(site, map_store_, hosts_.size())).get();
    if (!restart) return;
    world_.trace("b{} starts", box);
    reset_links(box);
}

void Cluster::reset_links(BoxId box) {
    for (BoxId peer = 0; peer < box_count(); ++peer) {
        if (peer != box && network_.passes(box, peer)) tell_link_broke(peer, box);
    }
}

void Cluster::pause(BoxId box, Duration length) {
    if (hosts_[box] == nullptr) return;
    world_.trace("b{} pauses for {:.3f} s", box, seconds(length));
    hosts_[box]->freeze_until(world_.now() + length);
}

void Cluster::replace_connection(Endpoint one, Endpoint other, Duration stuck_for) {
    world_.trace("a link of b{} and b{} is stuck for {:.3f} s", one.box, other.box, seconds(stuck_for));
    network_.lose_until(one, other, world_.now() + stuck_for);
    for (const auto& [end, peer] : {std::pair(one, other), std::pair(other, one)}) {
        world_.after(stuck_for, [this, end, peer] {
            if (hosts_[end.box] != nullptr) hosts_[end.box]->lane(end.lane).on_connection_lost(peer);
        });
    }
}

void Cluster::set_disk_stuck(BoxId box, bool stuck) {
    if (hosts_[box] == nullptr) return;
    world_.trace("b{}'s disk {}", box, stuck ? "sticks" : "works again");
    hosts_[box]->set_disk_stuck(stuck);
}

void Cluster::partition(const std::vector<BoxId>& side) {
    world_.trace("cut off: b{}", fmt::join(side, " b"));
    for (BoxId other = 0; other < box_count(); ++other) {
        if (std::ranges::count(side, other) > 0) continue;
        for (const BoxId box : side) {
            network_.cut(box, other);
            network_.cut(other, box);
        }
    }
}

void Cluster::reconnect(BoxId box) {
    world_.trace("b{} is linked again", box);
    for (BoxId other = 0; other < box_count(); ++other) {
        network_.heal(box, other);
        network_.heal(other, box);
    }
}

void Cluster::end_faults() {
    network_.heal_all();
    map_store_.set_down(false);
    for (const BoxId box : box_ids(map().boxes.size())) {
        if (box >= box_count() || map().boxes[box].state == BoxState::removed) continue;
        start(box);
        hosts_[box]->set_disk_stuck(false);
        hosts_[box]->slow_disk_down({});
        hosts_[box]->slow_maps_down({});
        hosts_[box]->slow_nodes_down({});
    }
}

std::uint64_t Cluster::divergences() const {
    return total(&LaneFigures::divergences);
}

std::uint64_t Cluster::bytes_copied() const {
    return total(&LaneFigures::bytes_copied);
}

std::uint64_t Cluster::total(std::uint64_t LaneFigures::*counter) const {
    std::uint64_t count = 0;
    for (const auto& host : every_host_) {
        for (LaneId lane = 0; lane < options_.lanes; ++lane) count += host->lane(lane).figures().*counter;
    }
    return count;
}

std::uint64_t Cluster::loads(std::optional<work::LoadCause> cause) const {
    return total_work([&](const work::Counts& counts) { return cause ? counts.loads[*cause] : counts.loads.sum(); });
}

std::uint64_t Cluster::mends() const {
    return total_work([](const work::Counts& counts) { return counts.mends; });
}

std::uint64_t Cluster::primaries_replaced() const {
    return total_work([](const work::Counts& counts) {
        return counts.successions.sum() - counts.successions[work::Succession::first];
    });
}

std::uint64_t Cluster::total_work(const std::function<std::uint64_t(const work::Counts&)>& count_in) const {
    std::uint64_t count = 0;
    for (const auto& host : every_host_) {
        for (LaneId lane = 0; lane < options_.lanes; ++lane) count += count_in(host->lane(lane).look_at_work().counts);
    }
    return count;
}

std::vector<std::string> Cluster::alerts() const {
    std::vector<std::string> alerts;
    for (const auto& host : every_host_) {
        for (LaneId lane = 0; lane < options_.lanes; ++lane)
            std::ranges::move(host->lane(lane).figures().alerts, std::back_inserter(alerts));
    }
    return alerts;
}

void Cluster::deliver(Packet packet, Instant at) {
    TANDEM_CHECK(packet.to.box < hosts_.size());
    if (Host* host = hosts_[packet.to.box]) host->deliver(std::move(packet), at);
}

// A reset travels like a packet, so it comes after what its sender had sent before.
void Cluster::tell_link_broke(BoxId told, BoxId peer) {
    world_.after(2 * options_.network_delay, [this, told, peer] {
        if (hosts_[told] != nullptr) hosts_[told]->on_link_broke(peer);
    });
}

}  // namespace tandem::sim
