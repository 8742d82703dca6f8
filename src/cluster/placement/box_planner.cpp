#include "cluster/placement/box_planner.hpp"

#include <fmt/core.h>

#include "base/box_ids.hpp"
#include "base/rare.hpp"
#include "cluster/health.hpp"
#include "cluster/map/branching.hpp"

namespace tandem {
namespace {

constexpr std::uint8_t most_strikes = 16;

class BoxPlanner {
public:
    BoxPlanner(Draft& draft, const ClusterTuning& tuning, WallTime time)
        : draft_(draft), tuning_(tuning), time_(time) {}

    void note_faults(BoxId id, const Condition& condition) {
        if (box(id).state == BoxState::removed) return;
        const agent_frame::Report* report = condition.report;
        if (report != nullptr && report->incarnation != box(id).incarnation &&
            report->recorded == box(id).incarnation) {
            record_restart(id, report->incarnation);
        }
        if (report != nullptr && report->incarnation == box(id).incarnation && report->equipment != box(id).equipment)
            draft_.edit().boxes[id].equipment = report->equipment;
        if (box(id).serves() && condition.fault != BoxFault::none) take_down(id, condition.fault, condition.evidence);
    }

    void note_recovery(BoxId id, const Condition& condition) {
        const bool ready = condition.well && condition.report->incarnation == box(id).incarnation &&
                           can_run(condition.report->equipment.protocol, draft_.map().protocol);
        if (box(id).state == BoxState::down && ready &&
            (condition.well_for >= probation(id) || is_needed(id, *condition.report) || condition.is_let_in)) {
            set_state(id, resumes_drain(id) ? BoxState::draining : BoxState::up).fault = BoxFault::none;
        }
        if (box(id).state == BoxState::drained && ready && fewer_serve_than(copies_per_shard)) {
            TANDEM_RARE("map: a drained box is called back");
            set_state(id, BoxState::up);
        }
        if (box(id).serves() && box(id).strikes > 0 && time_ - box(id).since > tuning_.forgiveness)
            draft_.edit().boxes[id].strikes = 0;
        if (box(id).state == BoxState::draining && !holds_copies(id)) set_state(id, BoxState::drained);
    }

private:
    [[nodiscard]] const Box& box(BoxId id) const { return draft_.map().boxes[id]; }

    Box& set_state(BoxId id, BoxState state) {
        Box& edited = draft_.edit().boxes[id];
        edited.state = state;
        edited.since = time_;
        if (state != BoxState::down) edited.enlisted = state != BoxState::drained;
        if (state != BoxState::down) draft_.note(fmt::format("box {} is {}", edited.name, word_for(state)));
        return edited;
    }

    void record_restart(BoxId id, std::uint64_t incarnation) {
        if (box(id).serves()) take_down(id, BoxFault::restarted);
        if (box(id).state == BoxState::drained) set_state(id, BoxState::down).strikes = 0;
        draft_.edit().boxes[id].incarnation = incarnation;
        std::erase(draft_.edit().later.interrupted_drains, id);
    }

    bool resumes_drain(BoxId id) {
        const auto up = std::ranges::count(draft_.map().boxes, BoxState::up, &Box::state);
        return std::erase(draft_.edit().later.interrupted_drains, id) != 0 &&
               std::cmp_greater_equal(up, copies_per_shard);
    }

    void take_down(BoxId id, BoxFault fault, std::string_view evidence = {}) {
        if (box(id).state == BoxState::draining) draft_.edit().later.interrupted_drains.push_back(id);
        Box& edited = set_state(id, BoxState::down);
        edited.fault = fault;
        edited.strikes = static_cast<std::uint8_t>(std::min<int>(edited.strikes + 1, most_strikes));
        ++draft_.edit().failovers;
        draft_.note(fmt::format("box {} is down: {}{}", edited.name, word_for(fault), evidence));
    }

    // A box that was merely absent once may return at once. One that was slow must show that this is over.
    [[nodiscard]] Duration probation(BoxId id) const {
        const bool was_absent = box(id).fault <= BoxFault::restarted;
        if (was_absent && box(id).strikes <= 1) return {};
        unsigned doublings = std::min(box(id).strikes, most_strikes) + (was_absent ? 0U : 1U);
        if (box(id).fault == BoxFault::unreachable) doublings += 2;  // A lossy link has lucky seconds.
        return std::min(tuning_.longest_probation, tuning_.probation * (1U << doublings) / 2);
    }

    [[nodiscard]] bool fewer_serve_than(std::size_t count) const {
        return std::cmp_less(std::ranges::count_if(draft_.map().boxes, &Box::serves), count);
    }

    // Whether shards stand still for want of it, or wait for a whole copy in its place. It lacks only what it missed,
    // and the copy goes on beside it. But a copy is better than a box that is still slow, or that has had bad links,
    // for which sound boxes could be blamed.
    [[nodiscard]] bool is_needed(BoxId id, const agent_frame::Report& report) const {
        const bool beats_a_copy = !report.fails_trial && box(id).fault != BoxFault::unreachable;
        const auto lacks_it = [&](const ShardPlan& plan) {
            if (plan.find(id) != nullptr) return true;
            if (!plan.names(id) || (box(id).is_set_aside() && !beats_a_copy)) return false;
            const auto stands_in = [&](Member other) {
                return box(other.box).serves() && (other.has_held || !beats_a_copy);
            };
            return std::cmp_less(std::ranges::count_if(plan.members(), stands_in), copies_per_shard);
        };
        const bool needed = fewer_serve_than(copies_per_shard) || std::ranges::any_of(draft_.base().shards, lacks_it);
        if (!needed || draft_.base().boxes[id].serves()) return false;
        TANDEM_RARE("map: a box is needed before its probation ends");
        return true;
    }

    [[nodiscard]] bool holds_copies(BoxId id) const {
        return std::ranges::any_of(draft_.map().shards, [&](const ShardPlan& plan) { return plan.names(id); });
    }

    Draft& draft_;
    const ClusterTuning& tuning_;
    WallTime time_;
};

// If boxes are being admitted, and none that was admitted before is heard of, the incarnation of one of them. A host
// acts only on a map that has admitted it, so this comes before any shard serves, with or without a founding.
std::optional<std::uint64_t> find_cold_start(const Draft& draft, const std::vector<Condition>& conditions) {
    std::optional<std::uint64_t> admitted;
    for (const BoxId box : box_ids(conditions.size())) {
        const agent_frame::Report* const report = conditions[box].report;
        if (report == nullptr || draft.base().has_removed(box)) continue;
        if (draft.base().has_admitted(box, report->incarnation)) return std::nullopt;
        if (draft.map().has_admitted(box, report->incarnation)) admitted = report->incarnation;
    }
    return admitted;
}

}  // namespace

void plan_boxes(Draft& draft, const std::vector<Condition>& conditions, const ClusterTuning& tuning, WallTime time) {
    BoxPlanner planner(draft, tuning, time);
    for (const BoxId box : box_ids(conditions.size())) planner.note_faults(box, conditions[box]);
    if (const std::optional<std::uint64_t> random = find_cold_start(draft, conditions))
        branch_at_cold_start(draft.edit(), *random);
    for (const BoxId box : box_ids(conditions.size())) {
        if (conditions[box].is_let_in) planner.note_recovery(box, conditions[box]);  // Before any other seems needed.
    }
    for (const BoxId box : box_ids(conditions.size())) planner.note_recovery(box, conditions[box]);
}

}  // namespace tandem
