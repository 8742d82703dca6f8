#include <fmt/format.h>

#include <boost/json.hpp>
#include <map>
#include <thread>

#include "tools/cli/moment.hpp"
#include "tools/cli/terminal.hpp"
#include "tools/cli/watch_commands.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

bool is_healthy(const json::value& status) {
    return field(status, "healthy") == true;
}

// SIGTERM drains a box, so the cluster is healthy without it. Whoever restarts the boxes in turn must still wait for
// it.
bool misses_a_drained_box(const json::value& status) {
    return std::ranges::any_of(list_at(status, "boxes"), [](const json::value& box) {
        return text_at(box, "state") == "drained" && field(box, "figures").is_null();
    });
}

std::string shards_in_words(const json::value& shards) {
    std::string words = fmt::format("{} of {} have three complete copies", grouped(count_at(shards, "safe")),
                                    grouped(count_at(shards, "total")));
    for (const char* state : {"degraded", "stopped", "lost", "unknown", "overloaded", "moving"}) {
        if (count_at(shards, state) > 0) words += fmt::format(", {} {}", grouped(count_at(shards, state)), state);
    }
    if (const std::uint64_t count = count_at(shards, "without_spare"); count > 0)
        words += fmt::format(", {} without a spare", grouped(count));
    return words;
}

std::string etcd_in_words(const json::value& etcd) {
    if (field(etcd, "quorum") != true) return "no quorum";
    if (field(etcd, "leader").is_null()) return "the operator's, which answers";
    return fmt::format("{} of {} seats, led by {}", list_at(etcd, "seats").size(), count_at(etcd, "wanted"),
                       text_at(etcd, "leader"));
}

std::string processes_in_words(const json::value& status) {
    const std::uint64_t parked = count_at(status, "parked");
    return grouped(count_at(status, "processes")) + (parked > 0 ? fmt::format(", {} PARKED", grouped(parked)) : "");
}

std::string code_in_words(const json::value& status) {
    const std::string module = text_at(status, "module");
    const std::string deploying = text_at(status, "deploying");
    return (module.empty() ? "none; see `tandem deploy`" : module) +
           (deploying.empty() ? "" : ", deploying " + deploying);
}

// Empty if no box names one.
std::string zones_in_words(const json::value& status) {
    std::map<std::string, std::vector<std::string>> zones;
    for (const json::value& box : list_at(status, "boxes")) {
        if (!text_at(box, "zone").empty() && text_at(box, "state") != "removed")
            zones[text_at(box, "zone")].push_back(text_at(box, "state"));
    }
    if (zones.empty()) return {};
    std::string words;
    for (const auto& [zone, states] : zones)
        words += fmt::format("{} has {} of {} up; ", zone, std::ranges::count(states, "up"), states.size());
    return words + (field(status, "can_lose_zone") == true ? "any one can be lost" : "losing one may STOP processes");
}

// Empty unless that box is short now.
std::string shortage_in_words(const json::value& box) {
    const json::value& room = field(field(box, "work"), "room");
    if (text_at(box, "state") == "down" || field(room, "short_of").is_null()) return {};
    const std::uint64_t delay = std::max(count_at(room, "lane_delay_ms"), count_at(room, "link_delay_ms"));
    const double stolen = field(room, "stolen_cores").to_number<double>();
    return fmt::format("short of {} ({}% spare{}{})", text_at(room, "short_of"), count_at(room, "spare_percent"),
                       stolen >= 0.1 ? fmt::format(", {:.1f} cores stolen", stolen) : "",
                       delay > 0 ? fmt::format(", {} ms late", grouped(delay)) : "");
}

// Empty unless the box is to lead less than its share. That lasts some seconds longer than a shortage does.
std::string slowness_in_words(const json::value& box) {
    const json::value& work = field(box, "work");
    if (text_at(box, "state") == "down" || field(field(work, "room"), "slowed") != true) return {};
    return fmt::format("slowed to {}%", count_at(field(work, "room"), "capacity_percent"));
}

// Since the box's start. Empty if there were none.
std::string relief_in_words(const json::value& box) {
    constexpr std::array causes{std::pair{"cores", "for cores"}, std::pair{"links", "for links"},
                                std::pair{"node", "for a late node"}, std::pair{"balance", "for balance"}};
    std::vector<std::string> counts;
    for (const auto& [cause, words] : causes) {
        if (const std::uint64_t count = count_at(field(field(box, "work"), "relieved_of"), cause); count > 0)
            counts.push_back(fmt::format("{} {}", grouped(count), words));
    }
    return counts.empty() ? "" : fmt::format("primaries handed over: {}", fmt::join(counts, ", "));
}

void print_summary(const json::value& status) {
    Table table;
    table.add({"Shards", shards_in_words(field(status, "shards"))});
    table.add({"Longest wait", fmt::format("{} ms", grouped(count_at(status, "longest_wait_ms")))});
    table.add({"Processes", processes_in_words(status)});
    table.add({"Module", code_in_words(status)});
    table.add({"etcd", etcd_in_words(field(status, "etcd"))});
    if (const std::string zones = zones_in_words(status); !zones.empty()) table.add({"Zones", zones});
    if (const std::uint64_t since = count_at(status, "replay_since_ms"); since != 0) {
        table.add({"Replay", "reaches back to " + moment_text(since + 999)});
    }
    table.add({"Seen from", text_at(status, "answered_by")});
    table.print();
}

void print_boxes(const json::value& status) {
    Table table;
    table.add({"BOX", "STATE", "ADDRESS", "PRIMARIES", "BACKUPS", "NOTE"});
    for (const json::value& box : list_at(status, "boxes")) {
        const std::string state = text_at(box, "state");
        if (state == "removed") continue;
        std::string note = text_at(box, "fault");
        if (state != "down" && field(box, "reachable") != true) note = "not heard";
        if (note.empty() && field(box, "name") == field(status, "coordinator")) note = "coordinator";
        for (const std::string& more : {shortage_in_words(box), slowness_in_words(box), relief_in_words(box)})
            note += (note.empty() || more.empty() ? "" : "; ") + more;
        table.add({text_at(box, "name"), state, text_at(box, "address") + ":" + text_at(box, "port"),
                   grouped(count_at(box, "primaries")), grouped(count_at(box, "backups")), note});
    }
    table.print();
}

void print_parked(Session& session) {
    constexpr std::uint32_t few = 5;
    say_line("");
    ps(session, {.limit = few, .parked = true});
}

// Last, where the eye rests, however many boxes there are.
void print_verdict(const json::value& status) {
    say_line(verdict_of(status));
    for (const json::value& line : list_at(status, "advice")) say("  - {}", brief(line, std::string::npos));
    const std::chrono::milliseconds cluster_time(count_at(status, "now_ms"));
    const auto gap =
        std::chrono::round<std::chrono::seconds>(cluster_time - std::chrono::system_clock::now().time_since_epoch());
    if (std::chrono::abs(gap) > 1min) {
        say("  - The cluster's clock is {} s {} this machine's.", std::abs(gap.count()),
            gap > 0s ? "ahead of" : "behind");
    }
    for (const json::value& alert : list_at(status, "alerts"))
        say("  ! {}: {}", text_at(alert, "box"), text_at(alert, "text"));
}

}  // namespace

std::string verdict_of(const json::value& status) {
    const json::value& shards = field(status, "shards");
    const std::uint64_t stopped = count_at(shards, "stopped") + count_at(shards, "lost");
    const std::uint64_t spare = count_at(status, "can_lose");
    const std::string margin =
        spare == 0 ? "Losing another box may stop processes."
                   : fmt::format("It can lose {} at once and carry on.", count_of(spare, "box", "boxes"));
    if (is_healthy(status) && !field(status, "restore").is_null())
        return "The cluster is healthy, but a restore holds it, so nothing runs. " + margin;
    const bool is_overloaded = count_at(shards, "overloaded") > 0;
    if (is_healthy(status) && is_overloaded) return "The cluster is healthy, but overloaded. " + margin;
    if (is_healthy(status)) return "The cluster is healthy. " + margin;
    if (count_at(status, "map_version") == 0) return "The cluster is NOT healthy: it has not started yet.";
    if (field(status, "in_touch") == false) {
        return fmt::format("The cluster is NOT healthy: it has stopped, or {} is cut off from it.",
                           text_at(status, "answered_by"));
    }
    if (is_overloaded && stopped > 0 && stopped == count_at(shards, "unanswered")) {
        return fmt::format("The cluster is NOT healthy: it is overloaded, and {} left requests unanswered for seconds.",
                           count_of(stopped, "shard has", "shards have"));
    }
    if (stopped > 0)
        return fmt::format("The cluster is NOT healthy: {} stopped.", count_of(stopped, "shard has", "shards have"));
    if (const std::uint64_t unknown = count_at(shards, "unknown"); unknown > 0) {
        return fmt::format("The cluster is NOT healthy: too few boxes answered {} to judge {}.",
                           text_at(status, "answered_by"), count_of(unknown, "shard", "shards"));
    }
    return "The cluster is NOT healthy. " + margin;
}

bool status(Session& session, bool wait) {
    const Instant deadline = steady_now() + (wait ? session.timeout() : Duration{});
    const auto is_good = [&](const json::value& status) {
        return is_healthy(status) && !(wait && misses_a_drained_box(status));
    };
    std::optional<rest::Response> response;
    for (;; std::this_thread::sleep_for(100ms)) {
        try {
            response = session.ask_status();
            if (is_good(response->json()) || steady_now() >= deadline) break;
        } catch (const rest::Unreachable&) {
            if (steady_now() >= deadline) throw;
        }
    }
    const json::value status = response->json();
    if (session.wants_json()) {
        say_json(response->body);
        return is_good(status);
    }
    print_boxes(status);
    say_line("");
    print_summary(status);
    // A listing needs every shard to answer.
    if (is_healthy(status) && count_at(status, "parked") > 0) print_parked(session);
    say_line("");
    print_verdict(status);
    return is_good(status);
}

}  // namespace tandem::cli
