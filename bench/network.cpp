#include "bench/network.hpp"

#include <fcntl.h>
#include <sched.h>

#include "base/box_ids.hpp"
#include "base/os/error.hpp"
#include "bench/tools.hpp"

namespace tandem::bench {
namespace {

constexpr const char* router = "10.213.255.1";

os::File enter_new_namespace() {
    os::checked(::unshare(CLONE_NEWNET), "this run needs root, to make network namespaces");
    run_tool({"ip", "link", "set", "lo", "up"});
    return {"/proc/thread-self/ns/net", O_RDONLY};
}

// Packets are dropped where they arrive. A sender's own kernel would tell it of the drop, as no real network does.
std::vector<std::string> drop_on_arrival(const std::string& link, bool only_some) {
    return {"nft", fmt::format("table ip fault {{ chain arrivals {{ type filter hook prerouting priority 0; "
                               "iifname \"{}\" {} drop; }}; }}",
                               link, only_some ? "numgen random mod 100 < 5" : "")};
}

}  // namespace

Network::Network(BoxId boxes) {
    for (BoxId box = 0; box < boxes; ++box) namespaces_.push_back(enter_new_namespace());
    enter_new_namespace();
    os::File("/proc/sys/net/ipv4/ip_forward", O_WRONLY).write_at(0, "1");
    for (BoxId box = 0; box < boxes; ++box) {
        const std::string link = fmt::format("box{}", box);
        run_tool({"ip", "link", "add", link, "up", "type", "veth", "peer", "name", "eth0", "netns", handle(box)});
        run_tool({"ip", "address", "add", router, "peer", address(box), "dev", link});
        run_inside(box, {"ip", "address", "add", address(box), "peer", router, "dev", "eth0"});
        run_inside(box, {"ip", "link", "set", "eth0", "up"});
        run_inside(box, {"ip", "route", "add", "default", "via", router});
    }
}

std::string Network::address(BoxId box) {
    return fmt::format("10.213.{}.{}", box / 250, 1 + box % 250);
}

std::string Network::handle(BoxId box) const {
    return fmt::format("/proc/{}/fd/{}", ::getpid(), namespaces_[box].fd());
}

std::vector<std::string> Network::enter(BoxId box) const {
    return {"nsenter", "--net=" + handle(box)};
}

void Network::run_inside(BoxId box, const std::vector<std::string>& words) const {
    std::vector<std::string> command = enter(box);
    command.insert(command.end(), words.begin(), words.end());
    run_tool(command);
}

// What a box sends to another zone is routed into its own zone's delay line, and from there by the usual routes.
void Network::part_zones(std::size_t zones, Duration round_trip) {
    constexpr std::size_t first_table = 1000;
    const auto accept_any_source = [](std::string_view device) {
        os::File(fmt::format("/proc/sys/net/ipv4/conf/{}/rp_filter", device), O_WRONLY).write_at(0, "0");
    };
    accept_any_source("all");
    for (std::size_t zone = 0; zone < zones; ++zone) {
        const std::string device = fmt::format("zone{}", zone);
        const std::string table = std::to_string(first_table + zone);
        delay_lines_.emplace_back(device, round_trip / 2);
        accept_any_source(device);
        run_tool({"ip", "link", "set", device, "up", "txqueuelen", "10000"});
        for (const BoxId box : box_ids(namespaces_.size())) {
            const std::string link = fmt::format("box{}", box);
            if (box % zones == zone) {
                accept_any_source(link);
                run_tool({"ip", "rule", "add", "iif", link, "table", table});
            } else {
                run_tool({"ip", "route", "add", address(box), "dev", device, "table", table});
            }
        }
    }
}

void Network::narrow_links(double bytes_per_second, std::int64_t overhead) const {
    constexpr std::int64_t burst = 128 << 10;  // With less, the kernel would divide its largest packets.
    for (const BoxId box : box_ids(namespaces_.size())) {
        run_inside(box, {"tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate",
                         fmt::format("{:.0f}bps", bytes_per_second), "overhead", std::to_string(overhead), "burst",
                         std::to_string(burst + overhead), "latency", "1s"});
    }
}

void Network::impair(BoxId box, Fault fault) const {
    run_inside(box, drop_on_arrival("eth0", fault == Fault::loss));
    if (fault != Fault::one_way) run_tool(drop_on_arrival(fmt::format("box{}", box), fault == Fault::loss));
}

void Network::mend(BoxId box) const {
    const std::vector<std::string> remove{"nft", "add table ip fault; delete table ip fault"};
    run_inside(box, remove);
    run_tool(remove);
}

}  // namespace tandem::bench
