#include "control/site_advice.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

namespace tandem {
namespace {

constexpr std::chrono::seconds far_off{2};
constexpr std::chrono::seconds longest_unnoticed_cut{15};

std::int64_t seconds(Duration length) {
    return std::chrono::round<std::chrono::seconds>(std::chrono::abs(length)).count();
}

std::string second_cluster(const ClusterView& view) {
    std::vector<std::string> names;
    WallTime since = WallTime::max();
    for (const auto& [box, apart_since] : view.ran_apart) {
        names.push_back(view.map->boxes.at(box).name);
        since = std::min(since, apart_since);
    }
    return fmt::format(
        "Named as gone, but only cut off: {}. They ran as a second cluster from {:%F %T} UTC, and the inputs that they "
        "acknowledged from then on are lost. Stop them, list those inputs with `tandem inputs --since {:%FT%T}Z --data "
        "PATH` on each, and have them sent again.",
        fmt::join(names, ", "), fmt::gmtime(seconds(since.time_since_epoch())),
        fmt::gmtime(seconds((since - longest_unnoticed_cut).time_since_epoch())));
}

}  // namespace

std::string site_etcd_trouble(const ClusterView& view, const std::map<BoxId, BoxFigures>& figures) {
    if (!view.map->site_etcd) return {};
    for (const BoxId box : {view.self, view.coordinator.value_or(view.self)}) {
        const auto answer = figures.find(box);
        if (answer != figures.end() && !answer->second.surroundings.seat_trouble.empty())
            return answer->second.surroundings.seat_trouble;
    }
    return {};
}

std::vector<std::string> site_advice(const ClusterView& view, const std::map<BoxId, BoxFigures>& figures) {
    std::vector<std::string> lines;
    if (!view.ran_apart.empty()) lines.push_back(second_cluster(view));
    const bool is_site_etcd_named = !site_etcd_trouble(view, figures).empty();
    for (const auto& [box, of_box] : figures) {
        if (box >= view.map->boxes.size()) continue;
        const std::string& name = view.map->boxes[box].name;
        const Surroundings& around = of_box.surroundings;
        if (!around.seat_trouble.empty() && !is_site_etcd_named) {
            lines.push_back(
                fmt::format("{} cannot {} etcd: {}.", name, view.map->site_etcd ? "use" : "run", around.seat_trouble));
        }
        if (std::chrono::abs(around.clock_error) >= far_off) {
            lines.push_back(fmt::format("The clock of {} is {} s {} the cluster's. Set it right.", name,
                                        seconds(around.clock_error),
                                        around.clock_error > Duration() ? "ahead of" : "behind"));
        }
        if (box == view.self && around.cluster_clock_behind >= far_off) {
            lines.push_back(
                fmt::format("The cluster's clock is {} s before a time that it has already recorded. Check the clocks "
                            "of all boxes.",
                            seconds(around.cluster_clock_behind)));
        }
        if (box == view.self && std::chrono::abs(around.cluster_clock_step) >= far_off) {
            lines.push_back(fmt::format(
                "The cluster's clock has jumped {} s {} within the last hour. Unless that was a correction, check the "
                "clocks of all boxes.",
                seconds(around.cluster_clock_step), around.cluster_clock_step > Duration() ? "ahead" : "back"));
        }
    }
    return lines;
}

}  // namespace tandem
