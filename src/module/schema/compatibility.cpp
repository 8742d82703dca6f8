#include <algorithm>
#include <set>

#include "module/schema/conversions.hpp"
#include "module/schema/evolution.hpp"

namespace tandem::schema {
namespace {

// Compares types of two versions. Each pair is visited once, since a type may hold itself.
class Comparison {
public:
    Comparison(const Schema& from, const Schema& to) : from_(from), to_(to) {}

    bool identical(TypeId from_id, TypeId to_id) {
        if (!visited_.emplace(from_id, to_id).second) return true;
        const Type& from = from_.type(from_id);
        const Type& to = to_.type(to_id);
        if (from.kind != to.kind || from.size != to.size || (is_number(from) && from.name != to.name)) return false;
        return std::ranges::equal(from.parts, to.parts, [&](const auto& earlier, const auto& later) {
            return earlier.name == later.name && identical(earlier.type, later.type);
        });
    }

    // Adds a line for each part that cannot be carried over by name.
    void find_obstacles(TypeId from_id, TypeId to_id, const std::string& path, std::vector<std::string>& obstacles) {
        const Type& from = from_.type(from_id);
        const Type& to = to_.type(to_id);
        if (!converts(from, to)) return obstacles.push_back(fmt::format("{} {}", path, explain_change(from, to)));
        if (!visited_.emplace(from_id, to_id).second) return;
        if (to.kind == Kind::optional) {
            const TypeId held = from.kind == Kind::optional ? from.parts[0].type : from_id;
            return find_obstacles(held, to.parts[0].type, path, obstacles);
        }
        for (std::size_t place = 0; place < to.parts.size(); ++place) {
            const auto& part = to.parts[place];
            if (to.kind != Kind::structure) {
                find_obstacles(from.parts[place].type, part.type, path + "[]", obstacles);
            } else if (const auto* earlier = find_field(from, part.name)) {
                find_obstacles(earlier->type, part.type, path + "." + part.name, obstacles);
            }
        }
    }

private:
    const Schema& from_;
    const Schema& to_;
    std::set<std::pair<TypeId, TypeId>> visited_;
};

// A hook that was written for a renamed field, but does not fit the running state, would let that field be dropped.
void find_missed_hooks(const Type& running, const Schema& next, const Process& process,
                       std::vector<std::string>& obstacles) {
    for (const TypeId hook : process.upgrades_from) {
        for (const auto& field : running.parts) {
            if (find_field(next.type(process.state), field.name) != nullptr) continue;
            if (find_field(next.type(hook), field.name) == nullptr) continue;
            obstacles.push_back(fmt::format("{}.{} would be dropped, because {} differs from the running state ({})",
                                            running.name, field.name, next.type(hook).name, names_in(running.parts)));
        }
    }
}

void check_state(const Schema& running, const Process& earlier, const Schema& next, const Process& process,
                 std::vector<std::string>& lines) {
    if (find_upgrade_hook(running, earlier.state, next, process)) return;
    std::vector<std::string> obstacles;
    Comparison(running, next).find_obstacles(earlier.state, process.state, next.type(process.state).name, obstacles);
    find_missed_hooks(running.type(earlier.state), next, process, obstacles);
    if (obstacles.empty()) return;
    lines.push_back(
        fmt::format("\"{}\" cannot read the running state: {}. Copy the running struct exactly, and name it in "
                    "upgrade_from<>()",
                    process.name, fmt::join(obstacles, "; ")));
}

void check_messages(const Schema& running, const Process& earlier, const Schema& next, const Process& process,
                    std::vector<std::string>& lines) {
    for (const Message& message : earlier.accepts) {
        const Message* later = find_accepted(process, message.name);
        if (later == nullptr) continue;
        std::vector<std::string> obstacles;
        Comparison(running, next).find_obstacles(message.type, later->type, message.name, obstacles);
        if (obstacles.empty()) continue;
        lines.push_back(fmt::format("\"{}\" cannot read messages that are on their way: {}. Add a new field or message",
                                    process.name, fmt::join(obstacles, "; ")));
    }
}

}  // namespace

std::optional<std::size_t> find_upgrade_hook(const Schema& from, TypeId state, const Schema& to,
                                             const Process& process) {
    for (std::size_t place = 0; place < process.upgrades_from.size(); ++place) {
        if (Comparison(from, to).identical(state, process.upgrades_from[place])) return place;
    }
    return std::nullopt;
}

Problem check_rollback(const Schema& running, const Process& earlier, const Schema& next, const Process& process) {
    if (find_upgrade_hook(running, earlier.state, next, process)) return std::nullopt;
    if (!find_upgrade_hook(next, process.state, running, earlier)) return std::nullopt;
    const Type& state = next.type(process.state);
    for (const auto& field : state.parts) {
        if (find_field(running.type(earlier.state), field.name) != nullptr) continue;
        return fmt::format(
            "{}.{} would be reset, because the running version's upgrade hook replaced it. "
            "Give this module a hook for the way back",
            state.name, field.name);
    }
    return std::nullopt;
}

Problem check_upgrade(const Schema& running, const Schema& next) {
    std::vector<std::string> lines;
    for (const Process& earlier : running.processes()) {
        if (const Process* process = next.find_process(earlier.name)) {
            check_state(running, earlier, next, *process, lines);
            check_messages(running, earlier, next, *process, lines);
        }
    }
    if (lines.empty()) return std::nullopt;
    return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace tandem::schema
