// Boxes with real listeners on loopback, all polled by the test's thread.
#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

#include <functional>
#include <list>
#include <string>
#include <vector>

#include "io/config/keys.hpp"
#include "io/net/links.hpp"

namespace tandem::net {

class Station : public LinkHandler {
public:
    Station(Listener& listener, Service service, LaneId lane, std::size_t limit)
        : links(listener, service, lane, limit) {}

    void send(Endpoint to, ByteView packet) {
        links.outbox(to).append(packet);
        links.flush();
    }
    void on_packet(Endpoint from, ByteView packet) override {
        senders.push_back(from);
        packets.emplace_back(packet);
    }
    void on_link_fault(Endpoint /*peer*/, LinkFault fault) override { faults.push_back(fault); }

    Links links;
    std::vector<Endpoint> senders;
    std::vector<std::string> packets;
    std::vector<LinkFault> faults;
    bool paused = false;
};

class LinkFixture : public testing::Test {
protected:
    struct Box {
        explicit Box(const BoxConfig& config) : listener(config) {}
        Listener listener;
        std::list<Station> stations;
    };

    // Each test process has loopback addresses of its own, so its ports are free.
    static BoxAddress address_of(BoxId box) {
        const pid_t pid = ::getpid();
        return {fmt::format("box{}", box), fmt::format("127.{}.{}.{}", 1 + pid / 256 % 250, pid % 256, box + 1), 14000};
    }

    [[nodiscard]] BoxConfig config_of(BoxId box) const {
        return {.cluster_id = 7,
                .self = box,
                .boxes = {address_of(0), address_of(1), address_of(2)},
                .lanes = 2,
                .keys = issue_keys(authority, address_of(box), box)};
    }

    Station& start(const BoxConfig& config, std::size_t limit = max_packet_bytes) {
        Box& box = boxes.emplace_back(config);
        return box.stations.emplace_back(box.listener, Service::log, 0, limit);
    }
    Station& start(BoxId box) { return start(config_of(box)); }

    Station& add_to_last_box(Service service, LaneId lane) {
        return boxes.back().stations.emplace_back(boxes.back().listener, service, lane, max_packet_bytes);
    }

    [[nodiscard]] bool run_until(const std::function<bool()>& done) {
        const Instant deadline = steady_now() + std::chrono::seconds(60);
        while (!done() && steady_now() < deadline) turn();
        return done();
    }

    // Polls only what says that it is readable, as a lane does.
    void turn() {
        std::vector<Station*> stations;
        std::vector<pollfd> descriptors;
        for (Box& box : boxes) {
            for (Station& station : box.stations) {
                if (station.paused) continue;
                stations.push_back(&station);
                descriptors.push_back({station.links.fd(), POLLIN, 0});
            }
        }
        ::poll(descriptors.data(), descriptors.size(), 10);
        for (std::size_t i = 0; i < stations.size(); ++i) {
            if (descriptors[i].revents != 0) stations[i]->links.poll(*stations[i]);
        }
    }

    Authority authority = make_authority();
    std::list<Box> boxes;
};

}  // namespace tandem::net
