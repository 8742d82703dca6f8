#include "bench/work_watch.hpp"

#include <boost/json.hpp>
#include <cmath>
#include <thread>

#include "bench/figure_format.hpp"
#include "client/rest/connection.hpp"

namespace tandem::bench {
namespace {

using namespace std::chrono_literals;

std::map<std::string, std::uint64_t> counts_in(const boost::json::object& work) {
    std::map<std::string, std::uint64_t> counts;
    for (const char* const name : {"uptime_ms", "inputs", "letters", "sent_packets", "sent_bytes"})
        counts[name] = work.at(name).to_number<std::uint64_t>();
    for (const std::string family : {"frame_bytes", "loads", "successions"}) {
        for (const auto& each : work.at(family).as_object())
            counts[family + "/" + std::string(each.key())] = each.value().to_number<std::uint64_t>();
    }
    return counts;
}

boost::json::object shares_of(const WorkDone& work, std::string_view family, double whole) {
    boost::json::object shares;
    for (const auto& [path, count] : work.counts) {
        const double share = rounded(static_cast<double>(count) / whole);
        if (path.starts_with(family) && share != 0) shares[path.substr(family.size())] = share;
    }
    return shares;
}

}  // namespace

void WorkDone::add(const boost::json::object& earlier, const boost::json::object& later) {
    auto before = counts_in(earlier);
    const auto after = counts_in(later);
    if (std::ranges::any_of(before, [&](const auto& each) {
            return !after.contains(each.first) || after.at(each.first) < each.second;
        }))
        before.clear();
    for (const auto& [path, count] : after) counts[path] += count - before[path];
    box_time += std::chrono::milliseconds(after.at("uptime_ms") - before["uptime_ms"]);
}

std::uint64_t WorkDone::total(std::string_view prefix) const {
    std::uint64_t sum = 0;
    for (const auto& [path, count] : counts) sum += path.starts_with(prefix) ? count : 0;
    return sum;
}

WorkWatch::WorkWatch(const ClusterFile& cluster, const std::atomic<Instant>& stop) : cluster_(cluster), stop_(stop) {
    for (const std::string& endpoint : cluster_.endpoints)
        boxes_.push_back(std::async(std::launch::async, [this, &endpoint] { return watch(endpoint); }));
}

WorkDone WorkWatch::watch(const std::string& endpoint) const {
    constexpr Duration timeout = 1s;
    WorkDone done;
    std::optional<boost::json::object> last;
    std::optional<rest::Connection> connection;
    for (bool is_last = false; !is_last && !is_abandoned_;) {
        const Instant asked_at = steady_now();
        is_last = asked_at >= stop_.load();
        try {
            if (!connection) connection.emplace(cluster_, endpoint, timeout);
            if (const rest::Response response = connection->call({.target = "/v1/work"}, timeout); response.ok()) {
                boost::json::object work = response.json().as_object();
                if (last) done.add(*last, work);
                last = std::move(work);
            }
        } catch (const rest::Unreachable&) {
            connection.reset();
        }
        while (!is_abandoned_ && steady_now() < std::min(asked_at + 1s, stop_.load()))
            std::this_thread::sleep_for(20ms);
    }
    return done;
}

std::optional<WorkDone> WorkWatch::finish() {
    WorkDone all;
    for (std::future<WorkDone>& box : boxes_) {
        const WorkDone done = box.get();
        for (const auto& [path, count] : done.counts) all.counts[path] += count;
        all.box_time += done.box_time;
    }
    return all.box_time == Duration{} ? std::nullopt : std::optional(all);
}

void add_work(const std::optional<WorkDone>& work, std::optional<std::uint64_t> events, boost::json::object& figures) {
    for (const char* const name : {"sent_bytes_per_event", "packets_per_second", "loads", "primaries_replaced"})
        figures[name] = nullptr;
    if (!work) return;
    if (const auto all = static_cast<double>(events.value_or(work->total("inputs") + work->total("letters")));
        all > 0) {
        figures["sent_bytes_per_event"] = rounded(static_cast<double>(work->total("sent_bytes")) / all);
        figures["sent_bytes_by_frame"] = shares_of(*work, "frame_bytes/", all);
    }
    figures["packets_per_second"] =
        std::llround(static_cast<double>(work->total("sent_packets")) / in_seconds(work->box_time));
    figures["loads"] = work->total("loads/");
    figures["loads_by_cause"] = shares_of(*work, "loads/", 1);
    const std::uint64_t take_overs = work->total("successions/take_over");
    figures["primaries_replaced"] = take_overs + work->total("successions/hand_over");
    figures["primaries_taken_over"] = take_overs;
}

}  // namespace tandem::bench
