#include "gateway/http/metrics.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <mutex>

#include "control/work_book.hpp"
#include "gateway/http/routes.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;

class Registry {
public:
    std::shared_ptr<Figures> add() {
        const std::lock_guard lock(mutex_);
        auto figures = std::make_shared<Figures>();
        all_.push_back(figures);
        return figures;
    }

    // `figure` picks one of a gateway's Figures.
    std::uint64_t total(const auto& figure) {
        const std::lock_guard lock(mutex_);
        std::uint64_t sum = 0;
        for (const auto& entry : all_) {
            if (const auto figures = entry.lock()) sum += std::invoke(figure, *figures);
        }
        return sum;
    }

private:
    std::mutex mutex_;
    std::vector<std::weak_ptr<Figures>> all_;
};

Registry& registry() {
    static Registry of_this_host;
    return of_this_host;
}

std::string label(std::string_view name, std::string_view value) {
    std::string escaped(value);
    boost::replace_all(escaped, "\\", "\\\\");
    boost::replace_all(escaped, "\"", "\\\"");
    boost::replace_all(escaped, "\n", "\\n");
    return fmt::format("{}=\"{}\"", name, escaped);
}

class Exposition {
public:
    // By Prometheus's convention, a name that ends in _total is a counter's.
    void begin(std::string_view name, std::string_view help) {
        name_ = name;
        text_ += fmt::format("# HELP tandem_{0} {1}\n# TYPE tandem_{0} {2}\n", name, help,
                             name.ends_with("_total") ? "counter" : "gauge");
    }
    void add(double value, std::string_view labels = {}) {
        text_ += labels.empty() ? fmt::format("tandem_{} {}\n", name_, value)
                                : fmt::format("tandem_{}{{{}}} {}\n", name_, labels, value);
    }
    void add_histogram(std::string_view name, std::string_view help, const WaitHistogram& waits,
                       std::string_view labels) {
        using Seconds = std::chrono::duration<double>;
        text_ += fmt::format("# HELP tandem_{0} {1}\n# TYPE tandem_{0} histogram\n", name, help);
        std::uint64_t count = 0;
        for (std::size_t bucket = 0; bucket < waits.counts.size(); ++bucket) {
            count += waits.counts[bucket];
            const std::string bound = bucket == WaitHistogram::bounds
                                          ? "+Inf"
                                          : fmt::format("{}", Seconds(WaitHistogram::bound(bucket)).count());
            text_ += fmt::format("tandem_{}_bucket{{{},le=\"{}\"}} {}\n", name, labels, bound, count);
        }
        text_ += fmt::format("tandem_{0}_sum{{{1}}} {2}\ntandem_{0}_count{{{1}}} {3}\n", name, labels,
                             Seconds(waits.sum).count(), count);
    }
    [[nodiscard]] const std::string& text() const { return text_; }

private:
    std::string_view name_;
    std::string text_;
};

// A metric whose value is in the status, at a JSON pointer.
struct Metric {
    std::string_view name;
    std::string_view pointer;
    std::string_view help;
};

constexpr auto cluster_metrics = std::to_array<Metric>({
    {"healthy", "/healthy", "1 if every shard answers and has three complete copies, and etcd has its seats."},
    {"in_touch", "/in_touch", "1 if the scraped box hears a majority of boxes, and is not down as unreachable."},
    {"boxes_can_lose", "/can_lose", "How many more boxes may fail at once with no loss and no operator."},
    {"longest_wait_seconds", "/longest_wait_ms", "The longest that a request or a commit is being kept waiting."},
    {"map_version", "/map_version", "The version of the scraped box's map."},
    {"clock_seconds", "/now_ms", "The cluster's clock, as Unix time."},
    {"backup_age_seconds", "/backup/age_ms", "The age of the last cut that a backup has stored."},
    {"backup_interval_seconds", "/backup/every_ms", "The time between cuts, if that backup follows the cluster."},
    {"etcd_quorum", "/etcd/quorum", "1 if etcd has a quorum."},
    {"shards_unanswered", "/shards/unanswered", "Shards that have answered nothing for three seconds."},
    {"shards_overloaded", "/shards/overloaded", "Shards that get more work than they can do."},
    {"ended_names_bytes", "/ended_names_bytes", "Kept for good, in one copy, of names that emitted and ended."},
    {"shards_moving", "/shards/moving", "Shards that are safe, and are being copied to another box."},
    {"shards_without_spare", "/shards/without_spare", "Shards of which a spare is missing or being filled."},
});

constexpr auto type_metrics = std::to_array<Metric>({
    {"processes", "/processes", "Running processes."},
    {"processes_parked", "/parked", "Processes stopped by a fault in their code."},
    {"inputs_total", "/inputs", "Clients' inputs handled."},
    {"messages_total", "/messages", "Messages between processes handled."},
    {"records_total", "/records", "Output records emitted."},
});

constexpr auto consumer_metrics = std::to_array<Metric>({
    {"consumer_backlog_records", "/records", "Records that the consumer has not acknowledged."},
    {"consumer_backlog_bytes", "/bytes", "Their size."},
    {"consumer_backlog_age_seconds", "/age_ms", "The age of the oldest."},
    {"consumer_quota_percent", "/quota_percent", "How full the fullest shard's share is. 100 pushes producers back."},
});

constexpr auto service_metrics = std::to_array<Metric>({
    {"service_set", "/set", "0 if calls wait for a service that has no address."},
    {"service_calls_waiting", "/waiting", "Calls that have no answer yet. A large number is an estimate."},
    {"service_calls_failing", "/failing", "Those of them that have failed at least once."},
});

constexpr auto box_metrics = std::to_array<Metric>({
    {"box_reachable", "/reachable", "1 if the box has been heard of in the last second."},
    {"box_spare_percent", "/work/room/spare_percent", "The share of the box's cores or busiest lane that is spare."},
    {"box_stolen_cores", "/work/room/stolen_cores", "The cores that other tenants take from the box."},
    {"box_load_percent", "/load_percent", "How near the box's busiest lane, node or disk is to its limit."},
    {"box_primaries", "/primaries", "Shards that the box leads."},
    {"box_backups", "/backups", "Other shards of which the box has a copy."},
    {"box_uptime_seconds", "/figures/uptime_ms", "Time since the host started."},
    {"box_clock_error_seconds", "/figures/clock_error_ms", "The box's clock, less the cluster's."},
    {"box_cpu_percent", "/figures/cpu_percent", "How busy the machine's processors were in the last second."},
    {"box_state_budget_bytes", "/state_budget_bytes", "The memory that the box's processes may take."},
    {"box_state_memory_bytes", "/state_memory_bytes", "How much they take, by the sizes of their saved states."},
    {"box_state_cold_bytes", "/state_cold_bytes", "The disk that the processes beyond that budget take."},
    {"box_memory_bytes", "/figures/memory_bytes", "The machine's memory."},
    {"box_memory_available_bytes", "/figures/memory_available_bytes", "How much of it programs could still have."},
    {"box_disk_bytes", "/figures/disk_bytes", "The size of the file system that has the data folder."},
    {"box_disk_available_bytes", "/figures/disk_available_bytes", "How much of it is free."},
    {"box_log_lines_dropped_total", "/figures/log_lines_dropped", "Lines that the log's reader did not take in time."},
    {"box_events_logged_total", "/figures/events_logged", "Events put in order by the box's primaries."},
    {"box_messages_taken_total", "/figures/messages_taken", "Messages taken from other shards."},
    {"box_requests_refused_total", "/figures/requests_refused", "Requests turned away by overloaded primaries."},
    {"box_frames_dropped_total", "/figures/frames_dropped", "Stale or malformed frames from other boxes."},
    {"box_journal_bytes_total", "/figures/journal_bytes", "Bytes written to the journal."},
    {"box_snapshots_saved_total", "/figures/snapshots_saved", "Snapshots written."},
    {"box_copied_bytes_total", "/figures/bytes_copied", "Bytes of state copied to joiners."},
    {"box_divergences_total", "/figures/divergences", "Copies found to differ from their primary."},
    {"box_longest_commit_seconds", "/figures/longest_commit_ms", "The slowest commit of the last second."},
    {"box_longest_turn_seconds", "/figures/longest_turn_ms", "The longest turn of a lane in the last second."},
});

void add_if_present(Exposition& out, const Metric& metric, const json::value& from, std::string_view labels = {}) {
    json::error_code missing;
    const json::value* value = from.find_pointer(metric.pointer, missing);
    if (value == nullptr || value->is_null()) return;
    const double number = value->is_bool() ? static_cast<double>(value->get_bool()) : value->to_number<double>();
    out.add(metric.pointer.ends_with("_ms") ? number / 1000 : number, labels);
}

std::string box_label(const json::value& box) {
    return label("box", box.at("name").as_string());
}

void add_cluster_figures(Exposition& out, const json::value& status) {
    for (const Metric& metric : cluster_metrics) {
        out.begin(metric.name, metric.help);
        add_if_present(out, metric, status);
    }
    // It is left out where no box names a zone, so that its alert needs no condition.
    out.begin("can_lose_zone", "1 if the cluster would go on without any one of its zones.");
    const auto names_a_zone = [](const json::value& box) {
        return box.at("zone").is_string() && box.at("state") != "removed";
    };
    if (std::ranges::any_of(status.at("boxes").as_array(), names_a_zone))
        out.add(status.at("can_lose_zone") == true ? 1 : 0);
    // A counter that is not known yet is left out, since Prometheus would take too low a value for a reset.
    out.begin("failovers_total", "Times that a box has been taken down.");
    if (status.at("map_version") != 0) out.add(status.at("failovers").to_number<double>());
    out.begin("takeovers_total", "Times that a backup has taken over from a primary that it could not hear.");
    if (status.at("map_version") != 0) out.add(status.at("takeovers").to_number<double>());
    out.begin("shards", "Shards, by how they are doing.");
    for (const std::string_view state : {"safe", "degraded", "stopped", "lost", "unknown"}) {
        out.add(status.at("shards").at(state).to_number<double>(), label("state", state));
    }
    for (const Metric& metric : consumer_metrics) {
        out.begin(metric.name, metric.help);
        for (const json::value& consumer : status.at("consumers").as_array()) {
            add_if_present(out, metric, consumer, label("consumer", consumer.at("name").as_string()));
        }
    }
    for (const Metric& metric : service_metrics) {
        out.begin(metric.name, metric.help);
        for (const json::value& service : status.at("services").as_array())
            add_if_present(out, metric, service, label("service", service.at("name").as_string()));
    }
    for (const Metric& metric : type_metrics) {
        out.begin(metric.name, metric.help);
        if (metric.name.ends_with("_total") && status.at("types_complete") != true) continue;
        for (const json::value& type : status.at("types").as_array()) {
            add_if_present(out, metric, type, label("type", type.at("type").as_string()));
        }
    }
}

// A removed box's name can be given to a new one, and a name must have one series.
json::array newest_of_each_name(const json::array& boxes) {
    std::map<std::string, const json::value*> newest;
    for (const json::value& box : boxes) newest[box_label(box)] = &box;
    json::array kept;
    for (const auto& [name, box] : newest) kept.push_back(*box);
    return kept;
}

void add_box_figures(Exposition& out, const json::array& boxes) {
    out.begin("box_state", "1 for the state that the box is in.");
    for (const json::value& box : boxes) out.add(1, box_label(box) + "," + label("state", box.at("state").as_string()));
    for (const Metric& metric : box_metrics) {
        out.begin(metric.name, metric.help);
        for (const json::value& box : boxes) add_if_present(out, metric, box, box_label(box));
    }
    out.begin("box_node_restarts_total", "Times that the host has restarted one of its nodes.");
    for (const json::value& box : boxes) {
        const json::value* nodes = box.as_object().if_contains("nodes");
        if (nodes == nullptr) continue;
        double restarts = 0;
        for (const json::value& node : nodes->as_array()) restarts += node.at("restarts").to_number<double>();
        out.add(restarts, box_label(box));
    }
}

void add_gateway_figures(Exposition& out, std::string_view box) {
    const auto add = [&](std::string_view name, std::string_view help, std::atomic<std::uint64_t> Figures::*figure) {
        out.begin(name, help);
        out.add(static_cast<double>(registry().total(figure)), label("box", box));
    };
    add("gateway_connections", "Open client connections.", &Figures::connections);
    add("gateway_subscriptions", "Subscriptions to outputs, each shared by its readers.", &Figures::subscriptions);
    add("gateway_pending_requests", "Requests that no shard has answered yet.", &Figures::pending_calls);
    add("gateway_resends_total", "Requests sent to a shard again.", &Figures::resends);
    add("gateway_refusals_total", "Client requests and inputs turned down by the gateway.", &Figures::refusals);

    WaitHistogram waits{.sum = Duration(registry().total(&Figures::waited_us))};
    for (std::size_t bucket = 0; bucket < waits.counts.size(); ++bucket) {
        waits.counts[bucket] = registry().total([=](const Figures& figures) { return figures.waits[bucket].load(); });
    }
    out.add_histogram("gateway_wait_seconds", "From a request's arrival until its shard answered, or it was given up.",
                      waits, label("box", box));
}

// One whose values are the members of an object in the box's work. Their names are the values of that label.
struct Family {
    std::string_view member;
    std::string_view label;
    Metric metric;
};

constexpr auto work_families = std::to_array<Family>({
    {"thread_ms", "threads", {"work_thread_seconds_total", "", "Processor time of the host's threads and its nodes."}},
    {"core_wait_ms", "threads", {"work_core_wait_seconds_total", "", "Time for which those waited for a core."}},
    {"node_ms", "task", {"work_node_seconds_total", "", "Processor time of the box's nodes, by what they did."}},
    {"frames", "frame", {"work_frames_total", "", "Frames that the box's lanes sent to other lanes."}},
    {"frame_bytes", "frame", {"work_frame_bytes_total", "", "Their size."}},
    {"copies", "role", {"work_copies", "", "The box's copies of shards."}},
    {"loads", "cause", {"work_loads_total", "", "Times that a copy's state was loaded into a node."}},
    {"successions", "how", {"work_successions_total", "", "Times that the box became a shard's primary."}},
    {"relieved_of", "cause", {"work_relieved_total", "", "Primaries that the box handed over for lack of room."}},
    {"kept_for", "reason", {"work_kept_primaries", "", "Primaries that the box keeps although it is slowed."}},
    {"take_downs", "fault", {"work_take_downs_total", "", "Times that the box was taken down while it ran."}},
    {"waits", "queue", {"work_oldest_wait_seconds", "/oldest_ms", "The age of the oldest item in such a queue."}},
});

constexpr auto work_metrics = std::to_array<Metric>({
    {"work_inputs_total", "/inputs", "Inputs that the box's primaries have logged."},
    {"work_mends_total", "/mends", "Times that a copy was patched from its primary, in place of a load."},
    {"work_sent_packets_total", "/sent_packets", "Packets that the box's lanes sent to other lanes."},
    {"work_sent_bytes_total", "/sent_bytes", "Their size."},
});

// Only the scraped box's own, or the series would grow with the square of the cluster's size.
void add_work(Exposition& out, const json::value& work, std::string_view box) {
    for (const Metric& metric : work_metrics) {
        out.begin(metric.name, metric.help);
        add_if_present(out, metric, work, label("box", box));
    }
    for (const auto& [member, label_name, metric] : work_families) {
        out.begin(metric.name, metric.help);
        const double unit = metric.name.find("_seconds") == std::string_view::npos ? 1 : 1000;
        for (const auto& each : work.at(member).as_object()) {
            out.add(each.value().at_pointer(metric.pointer).to_number<double>() / unit,
                    label("box", box) + "," + label(label_name, each.key()));
        }
    }
}

}  // namespace

void get_work(Exchange& exchange) {
    exchange.reply.json(json::serialize(exchange.services.control.work().json(steady_now())));
}

std::shared_ptr<Figures> register_figures() {
    return registry().add();
}

void get_metrics(Exchange& exchange) {
    Services& services = exchange.services;
    const auto on_status = [&config = services.config, &work = services.control.work(),
                            reply = exchange.reply](const std::string& text) {
        const json::value status = json::parse(text, {}, {.allow_invalid_utf8 = true});
        Exposition out;
        add_cluster_figures(out, status);
        add_box_figures(out, newest_of_each_name(status.at("boxes").as_array()));
        add_gateway_figures(out, config.boxes.at(config.self).name);
        add_work(out, work.json(steady_now()), config.boxes.at(config.self).name);
        reply.send({.body = out.text(), .content_type = "text/plain; version=0.0.4; charset=utf-8"});
    };
    services.control.status(services.back_here<std::string>(on_status));
}

}  // namespace tandem::gateway
