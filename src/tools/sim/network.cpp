#include "tools/sim/network.hpp"

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration retransmission_timeout = 200ms;
constexpr Duration longest_retransmission = 800ms;
constexpr std::size_t large_packet = 200;
constexpr std::size_t wrong_mtu = 1400;

std::uint64_t link_of(const Packet& packet) {
    std::uint64_t link = 0;
    for (const std::uint64_t part : {packet.from.box, packet.from.lane, packet.to.box, packet.to.lane})
        link = link << 15U | part;
    return link << 2U | static_cast<std::uint64_t>(packet.service);
}

}  // namespace

void Network::send(Packet packet) {
    ++packets_[packet.from.box];
    ++packets_[packet.to.box];
    if (packet.service == Service::log) senders_to_[packet.to.box].insert(packet.from.box);
    if (packet.service == Service::control) control_bytes_[packet.from.box] += packet.bytes.size();
    bytes_to_[{packet.to.box, packet.service}] += packet.bytes.size();
    const auto losing = losing_until_.find(link_of(packet));
    if (losing != losing_until_.end() && world_.now() < losing->second) return;
    const auto cut = cuts_.find({packet.from.box, packet.to.box});
    if (cut == cuts_.end()) return carry(std::move(packet));
    cut->second.push_back(std::move(packet));
}

void Network::lose_until(Endpoint one, Endpoint other, Instant end) {
    losing_until_[link_of({one, other, Service::log})] = end;
    losing_until_[link_of({other, one, Service::log})] = end;
}

Weather Network::weather_between(BoxId one, BoxId other) const {
    Weather sum;
    const std::optional<BoxId> here = options_.zone_of(one);
    const std::optional<BoxId> there = options_.zone_of(other);
    if (here && there && here != there && !options_.zone_distances.empty())
        sum.delay = options_.zone_distances.at(*here) + options_.zone_distances.at(*there);
    for (const auto& [box, weather] : weather_) {
        if (one == other || (box != one && box != other)) continue;
        sum = {sum.loss + weather.loss,
               sum.delay + weather.delay,
               sum.scramble + weather.scramble,
               sum.garble + weather.garble,
               sum.per_kilobyte + weather.per_kilobyte,
               sum.loses_large_packets || weather.loses_large_packets};
    }
    return sum;
}

void Network::set_weather(BoxId box, Weather weather) {
    weather_[box] = weather;
    clear_jams();
}

bool Network::is_jammed(const Packet& packet) {
    if (packet.bytes.size() > wrong_mtu) jams_.try_emplace(link_of(packet), packet.from.box, packet.to.box);
    return jams_.contains(link_of(packet));
}

void Network::clear_jams() {
    std::erase_if(jams_, [&](const auto& jam) {
        const auto [from, to] = jam.second;
        if (weather_between(from, to).loses_large_packets) return false;
        receiver_.tell_link_broke(from, to);
        receiver_.tell_link_broke(to, from);
        return true;
    });
}

void Network::carry(Packet packet) {
    Random& random = world_.random();
    const Weather weather = weather_between(packet.from.box, packet.to.box);
    if (weather.loses_large_packets && is_jammed(packet)) return;
    Instant at = world_.now() + weather.delay + random.between(options_.network_delay / 4, options_.network_delay);
    for (const BoxId end : {packet.from.box, packet.to.box}) {
        if (const auto held = held_until_.find(end); held != held_until_.end()) at = std::max(at, held->second);
    }
    // A packet that follows a lost one gives its loss away. Otherwise only a timeout does, and that doubles.
    if (random.chance(weather.loss)) {
        at += random.chance(0.5) ? random.between(1ms, 50ms) : retransmission_timeout;
        for (Duration wait = 2 * retransmission_timeout; wait <= longest_retransmission && random.chance(weather.loss);
             wait *= 2)
            at += wait;
        Instant& until = resending_until_[link_of(packet)];
        until = std::max(until, at);
    }
    if (packet.service == Service::bulk && packet.bytes.size() > large_packet && random.chance(weather.garble)) {
        packet.bytes.back() = static_cast<char>(~packet.bytes.back());
    }
    if (random.chance(weather.scramble)) return;
    if (random.chance(weather.scramble)) receiver_.deliver(packet, at + random.between(0ms, 2s));
    if (random.chance(weather.scramble)) return receiver_.deliver(std::move(packet), at + random.between(0ms, 300ms));

    Instant& last = last_arrival_[link_of(packet)];
    const auto uplink = uplink_free_at_.find(packet.from.box);
    Instant& free_at = uplink == uplink_free_at_.end() ? last : uplink->second;
    last = free_at = std::max({last, free_at, at}) + options_.packet_cost +
                     Duration(1s) * packet.bytes.size() / link_bytes_per_second_;
    last += weather.per_kilobyte * packet.bytes.size() / 1000;
    receiver_.deliver(std::move(packet), last);
}

Duration Network::backlog(Endpoint from, Endpoint to) const {
    const auto last = last_arrival_.find(link_of({from, to, Service::log}));
    if (last == last_arrival_.end()) return {};
    // What is merely on its way over a long link is no backlog.
    return std::max(Duration{}, last->second - world_.now() - weather_between(from.box, to.box).delay);
}

bool Network::is_congested(Endpoint from, Endpoint to) const {
    return backlog(from, to) > options_.congested_beyond;
}

std::size_t Network::undelivered_bytes(Endpoint from, Endpoint to) const {
    return backlog(from, to) * link_bytes_per_second_ / Duration(1s);
}

bool Network::is_losing_packets(Endpoint from, Endpoint to) const {
    const std::uint64_t link = link_of({from, to, Service::log});
    const auto resending = resending_until_.find(link);
    return !connected(from.box, to.box) || !receiver_.is_running(to.box) || jams_.contains(link) ||
           (resending != resending_until_.end() && world_.now() < resending->second);
}

void Network::heal(BoxId from, BoxId to) {
    auto cut = cuts_.extract({from, to});
    if (cut.empty() || cut.mapped().empty()) return;
    if (world_.random().chance(0.5)) {
        for (Packet& packet : cut.mapped()) carry(std::move(packet));
    } else {
        receiver_.tell_link_broke(from, to);
        receiver_.tell_link_broke(to, from);
    }
}

void Network::heal_all() {
    while (!cuts_.empty()) heal(cuts_.begin()->first.first, cuts_.begin()->first.second);
    weather_.clear();
    clear_jams();
}

void Network::forget(BoxId box) {
    for (auto& [ends, waiting] : cuts_) {
        if (ends.first == box) waiting.clear();
    }
}

}  // namespace tandem::sim
