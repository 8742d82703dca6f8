#include "control/figures_json.hpp"

#include <array>

namespace tandem {
namespace {

constexpr std::array counters{std::pair{"events_logged", &LaneFigures::events_logged},
                              std::pair{"messages_taken", &LaneFigures::messages_taken},
                              std::pair{"requests_refused", &LaneFigures::requests_refused},
                              std::pair{"frames_dropped", &LaneFigures::frames_dropped},
                              std::pair{"journal_bytes", &LaneFigures::journal_bytes},
                              std::pair{"snapshots_saved", &LaneFigures::snapshots_saved},
                              std::pair{"bytes_copied", &LaneFigures::bytes_copied},
                              std::pair{"divergences", &LaneFigures::divergences}};
constexpr std::array maxima{std::pair{"longest_commit_ms", &LaneFigures::longest_commit},
                            std::pair{"longest_turn_ms", &LaneFigures::longest_turn}};

// Zero while a lane has yet to report.
std::uint64_t erased_through(const BoxFigures& box) {
    return box.lanes.empty() ? 0
                             : std::ranges::min_element(box.lanes, {}, &LaneFigures::erased_through)->erased_through;
}

}  // namespace

std::int64_t replay_since_ms(const BoxFigures& box) {
    WallTime since;
    for (const LaneFigures& lane : box.lanes) since = std::max(since, lane.replay_since);
    return whole_ms(since.time_since_epoch());
}

boost::json::object figures_json(const BoxFigures& box) {
    boost::json::object figures{{"uptime_ms", whole_ms(box.uptime)},
                                {"map_version", box.map_version},
                                {"erased_through", erased_through(box)},
                                {"replay_since_ms", replay_since_ms(box)},
                                {"clock_error_ms", whole_ms(box.surroundings.clock_error)},
                                {"log_lines_dropped", box.surroundings.log_lines_dropped},
                                {"cpu_percent", box.machine.cpu_percent},
                                {"memory_bytes", box.machine.memory_bytes},
                                {"memory_available_bytes", box.machine.memory_available_bytes},
                                {"disk_bytes", box.machine.disk_bytes},
                                {"disk_available_bytes", box.machine.disk_available_bytes}};
    for (const auto& [name, counter] : counters) {
        std::uint64_t sum = 0;
        for (const LaneFigures& lane : box.lanes) sum += lane.*counter;
        figures[name] = sum;
    }
    for (const auto& [name, maximum] : maxima) {
        Duration longest{};
        for (const LaneFigures& lane : box.lanes) longest = std::max(longest, lane.*maximum);
        figures[name] = whole_ms(longest);
    }
    return figures;
}

boost::json::array nodes_json(const BoxFigures& box) {
    boost::json::array nodes;
    for (const LaneFigures& lane : box.lanes) {
        for (const LaneFigures::Node& node : lane.nodes) {
            nodes.push_back({{"primaries", node.primaries}, {"backups", node.backups}, {"restarts", node.restarts}});
        }
    }
    return nodes;
}

}  // namespace tandem
