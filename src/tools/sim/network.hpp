// The links between boxes. Like TCP, each delivers in order, late rather than never, and reports a break when it has
// lost something. A scrambled box is worse than any real link: it loses, repeats and reorders without a word.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "tools/sim/options.hpp"

namespace tandem::sim {

enum class Service : std::uint8_t { control, log, bulk };

struct Packet {
    Endpoint from;
    Endpoint to;
    Service service = Service::control;
    std::string bytes;
};

// What is wrong with every link of one box.
struct Weather {
    double loss = 0;      // The share of packets that wait for a retransmission, and hold up those behind them.
    Duration delay{};     // Added to each packet.
    double scramble = 0;  // The share that is lost; as many are repeated, and as many overtaken.
    double garble = 0;    // The share of large bulk packets in which a byte is flipped, past every link's checksum.
    Duration
        per_kilobyte{};  // Added to the time that a link takes to send, as when heavy loss keeps TCP's window small.
    // As with a wrong MTU: a link works until it is given a large packet, and then carries nothing more.
    bool loses_large_packets = false;
};

class Network {
public:
    class Receiver {
    public:
        virtual ~Receiver() = default;
        virtual void deliver(Packet packet, Instant at) = 0;
        virtual void tell_link_broke(BoxId told, BoxId peer) = 0;
        [[nodiscard]] virtual bool is_running(BoxId box) const = 0;
    };

    Network(World& world, const Options& options, Receiver& receiver)
        : world_(world), options_(options), receiver_(receiver) {}

    void send(Packet packet);

    // One way.
    void cut(BoxId from, BoxId to) { cuts_.try_emplace({from, to}); }
    // What waited behind the cut then arrives or, if the link broke meanwhile, is lost.
    void heal(BoxId from, BoxId to);
    void heal_all();
    // Drops what a dead box had yet to get through.
    void forget(BoxId box);
    void set_link_speed(std::size_t bytes_per_second) { link_bytes_per_second_ = bytes_per_second; }
    // All that the box sends then waits in one queue, which has a link's speed.
    void share_uplink(BoxId box) { uplink_free_at_[box] = {}; }
    void set_weather(BoxId box, Weather weather);
    // Nothing that is sent to or by the box from now on arrives before `end`.
    void hold_until(BoxId box, Instant end) { held_until_[box] = end; }
    // What two lanes send each other for the log until then is lost. Their boxes' other links go on working.
    void lose_until(Endpoint one, Endpoint other, Instant end);
    [[nodiscard]] bool connected(BoxId one, BoxId other) const { return passes(one, other) && passes(other, one); }
    [[nodiscard]] bool passes(BoxId from, BoxId to) const { return !cuts_.contains({from, to}); }
    // Whether more waits on that link than it should be given.
    [[nodiscard]] bool is_congested(Endpoint from, Endpoint to) const;
    [[nodiscard]] std::size_t undelivered_bytes(Endpoint from, Endpoint to) const;
    // Whether the sender's kernel would be sending again on that link.
    [[nodiscard]] bool is_losing_packets(Endpoint from, Endpoint to) const;

    // Payload only, by sender.
    [[nodiscard]] std::uint64_t control_bytes(BoxId box) { return control_bytes_[box]; }
    // Sent and received, of every service.
    [[nodiscard]] std::uint64_t packets(BoxId box) { return packets_[box]; }
    // How many boxes have sent to its lanes, other than to copy state.
    [[nodiscard]] std::size_t senders_to(BoxId box) { return senders_to_[box].size(); }
    void forget_senders() { senders_to_.clear(); }
    // What lanes have sent to the box, on each of their two kinds of link.
    [[nodiscard]] std::uint64_t log_bytes_to(BoxId box) { return bytes_to_[{box, Service::log}]; }
    [[nodiscard]] std::uint64_t bulk_bytes_to(BoxId box) { return bytes_to_[{box, Service::bulk}]; }

private:
    [[nodiscard]] Weather weather_between(BoxId one, BoxId other) const;
    [[nodiscard]] Duration backlog(Endpoint from, Endpoint to) const;
    void carry(Packet packet);
    bool is_jammed(const Packet& packet);
    void clear_jams();

    World& world_;
    const Options& options_;
    std::size_t link_bytes_per_second_ = options_.link_bytes_per_second;
    Receiver& receiver_;
    std::map<std::pair<BoxId, BoxId>, std::vector<Packet>> cuts_;
    std::map<BoxId, Weather> weather_;
    std::map<std::uint64_t, std::pair<BoxId, BoxId>> jams_;  // By link.
    boost::unordered_flat_map<std::uint64_t, Instant> last_arrival_;
    boost::unordered_flat_map<std::uint64_t, Instant> resending_until_;
    boost::unordered_flat_map<std::uint64_t, Instant> losing_until_;
    boost::unordered_flat_map<BoxId, std::uint64_t> control_bytes_;
    boost::unordered_flat_map<std::pair<BoxId, Service>, std::uint64_t> bytes_to_;
    boost::unordered_flat_map<BoxId, std::uint64_t> packets_;
    boost::unordered_flat_map<BoxId, boost::unordered_flat_set<BoxId>> senders_to_;
    boost::unordered_flat_map<BoxId, Instant> held_until_;
    boost::unordered_flat_map<BoxId, Instant> uplink_free_at_;
};

}  // namespace tandem::sim
