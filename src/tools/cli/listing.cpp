#include <fmt/format.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <thread>

#include "base/version.hpp"
#include "tools/cli/terminal.hpp"
#include "tools/cli/watch_commands.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;

rest::Response list_processes(Session& session, const PsOptions& options) {
    std::string target = fmt::format("/v1/processes?limit={}&sort={}", options.limit, options.sort);
    if (!options.prefix.empty()) target += "&prefix=" + rest::percent_encode(options.prefix);
    if (!options.after.empty()) target += "&after=" + rest::percent_encode(options.after);
    if (options.parked) target += "&parked=true";
    return session.ask({.target = target});
}

std::string state_of(const json::value& process) {
    const json::value& parked = field(process, "parked");
    if (parked.is_null() || parked == false) return "running";
    const std::string reason = text_at(parked.is_object() ? parked : process, "reason");
    return "parked: " + reason.substr(0, reason.find('\n'));
}

void print_processes(const json::value& listing) {
    Table table;
    table.add({"NAME", "BOX", "SHARD", "EVENTS", "EVENTS/S", "RECORDS", "CPU", "MEMORY", "MAIL", "STATE"});
    for (const json::value& process : list_at(listing, "processes")) {
        table.add({text_at(process, "name"), text_at(process, "box"), text_at(process, "shard"),
                   grouped(count_at(process, "events")), grouped(count_at(process, "events_per_second")),
                   grouped(count_at(process, "records")),
                   fmt::format("{:.1f}%", static_cast<double>(count_at(process, "cpu_ms_per_second")) / 10),
                   grouped(count_at(process, "memory_bytes")), grouped(count_at(process, "mail")), state_of(process)});
    }
    table.print();
}

// A counter's rise for each second between two of a box's answers. Zero across a restart.
std::uint64_t rate_of(const json::value& before, const json::value& now, std::string_view counter) {
    constexpr std::uint64_t ms_per_second = 1000;
    const auto rise = [&](std::string_view name) {
        const std::uint64_t latest = count_at(field(now, "figures"), name);
        return latest - std::min(latest, count_at(field(before, "figures"), name));
    };
    const std::uint64_t elapsed_ms = rise("uptime_ms");
    return elapsed_ms == 0 ? 0 : rise(counter) * ms_per_second / elapsed_ms;
}

std::uint64_t percent_used(const json::value& box, const std::string& resource) {
    const std::uint64_t all = count_at(field(box, "figures"), resource + "_bytes");
    return all == 0 ? 0 : 100 - 100 * count_at(field(box, "figures"), resource + "_available_bytes") / all;
}

json::array busiest_boxes(const json::value& before, const json::value& now, std::size_t limit) {
    const json::array& earlier = list_at(before, "boxes");
    json::array boxes;
    for (std::size_t id = 0; const json::value& box : list_at(now, "boxes")) {
        const json::value& then = id < earlier.size() ? earlier[id] : box;
        ++id;
        if (text_at(box, "state") == "removed") continue;
        boxes.push_back({{"name", field(box, "name")},
                         {"state", field(box, "state")},
                         {"primaries", count_at(box, "primaries")},
                         {"events_per_second", rate_of(then, box, "events_logged")},
                         {"journal_bytes_per_second", rate_of(then, box, "journal_bytes")},
                         {"longest_commit_ms", count_at(field(box, "figures"), "longest_commit_ms")},
                         {"load_percent", field(box, "load_percent")},
                         {"cpu_percent", count_at(field(box, "figures"), "cpu_percent")},
                         {"memory_percent", percent_used(box, "memory")},
                         {"disk_percent", percent_used(box, "disk")}});
    }
    std::ranges::stable_sort(boxes, std::greater(),
                             [](const json::value& box) { return count_at(box, "events_per_second"); });
    boxes.resize(std::min(boxes.size(), limit));
    return boxes;
}

void print_shards(const json::array& shards) {
    Table table;
    table.add({"SHARD", "BOX", "EVENTS/S", "STATE"});
    for (const json::value& shard : shards) {
        table.add({text_at(shard, "shard"), text_at(shard, "box"), grouped(count_at(shard, "events_per_second")),
                   field(shard, "overloaded") == true ? "overloaded" : "keeps up"});
    }
    table.print();
}

json::array busiest_shards(const json::value& status, std::size_t limit) {
    json::array shards = list_at(field(status, "shards"), "busiest");
    shards.resize(std::min(shards.size(), limit));
    return shards;
}

void print_busiest_boxes(const json::value& status, const json::array& boxes) {
    say("{} {}.", verdict_of(status), count_of(count_at(status, "processes"), "process", "processes"));
    say_line("");
    Table table;
    table.add(
        {"BOX", "STATE", "PRIMARIES", "EVENTS/S", "JOURNAL B/S", "LONGEST COMMIT", "LOAD", "CPU", "MEMORY", "DISK"});
    for (const json::value& box : boxes) {
        table.add({text_at(box, "name"), text_at(box, "state"), grouped(count_at(box, "primaries")),
                   grouped(count_at(box, "events_per_second")), grouped(count_at(box, "journal_bytes_per_second")),
                   text_at(box, "longest_commit_ms") + " ms",
                   field(box, "load_percent").is_null() ? "" : text_at(box, "load_percent") + "%",
                   text_at(box, "cpu_percent") + "%", text_at(box, "memory_percent") + "%",
                   text_at(box, "disk_percent") + "%"});
    }
    table.print();
    say_line("");
}

void print_page(const json::value& listing) {
    print_processes(listing);
    const std::size_t shown = list_at(listing, "processes").size();
    if (shown == count_at(listing, "total")) return;
    const std::string next = text_at(listing, "next");
    say("{} of {}.{}", grouped(shown), grouped(count_at(listing, "total")),
        next.empty() ? "" : " For more, add --after " + next);
}

}  // namespace

void ps(Session& session, const PsOptions& options) {
    const rest::Response response = list_processes(session, options);
    const json::value listing = response.json();
    if (count_at(listing, "total") == 0) require_in_module(session, options.prefix);
    session.wants_json() ? say_json(response.body) : print_page(listing);
    require_whole_list(listing);
}

void require_whole_list(const json::value& listing) {
    if (const std::uint64_t silent = count_at(listing, "silent_shards"); silent > 0) {
        throw std::runtime_error(fmt::format("the list is incomplete: {} did not answer. See `tandem status`",
                                             count_of(silent, "shard", "shards")));
    }
}

void top(Session& session, const TopOptions& options) {
    const bool is_live = ::isatty(STDOUT_FILENO) == 1 && !session.wants_json();
    const std::uint64_t pictures = options.count.value_or(is_live ? std::numeric_limits<std::uint64_t>::max() : 1);
    json::value before = session.status();
    for (std::uint64_t picture = 0; picture < pictures; ++picture) {
        std::this_thread::sleep_for(std::chrono::duration<double>(options.interval_seconds));
        json::value status = session.status();
        // The shards' figures come with the status, so they can be had while no shard has time for a listing.
        const char* const listed = options.shards ? "shards" : "processes";
        const json::value listing =
            options.shards
                ? json::object{{listed, busiest_shards(status, options.limit)}}
                : list_processes(session, {.prefix = options.prefix, .sort = options.sort, .limit = options.limit})
                      .json();
        const json::array boxes = busiest_boxes(before, status, options.limit);
        if (session.wants_json()) {
            say_json({{"healthy", field(status, "healthy")}, {"boxes", boxes}, {listed, list_at(listing, listed)}});
        } else {
            if (is_live) clear_screen();
            print_busiest_boxes(status, boxes);
            options.shards ? print_shards(list_at(listing, listed)) : print_processes(listing);
        }
        before = std::move(status);
    }
}

}  // namespace tandem::cli
