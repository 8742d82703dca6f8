#include "runtime/deploy/deploy.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/rare.hpp"
#include "module/schema/evolution.hpp"
#include "runtime/deploy/coming.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/deploy/walk.hpp"
#include "runtime/execute/step.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/outside/call_keys.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

void upgrade_or_park(Turn& turn, Process& process) {
    if (!process.instance) return;
    schema::Problem problem = upgrade(turn, process);
    // One that is parked on an event stays so: resuming it tries the upgrade again.
    if (!problem || (process.is_parked() && process.ties->parked->why == Parked::Why::event)) return;
    TANDEM_RARE("parked by a deploy");
    park(turn, process, Parked::Why::state, std::move(*problem));
}

// Returns the work that it did.
std::int64_t upgrade_at(Turn& turn, std::size_t place) {
    ShardState& shard = turn.shard;
    const bool rested = shard.processes.rests(place);
    Process& process = shard.processes.at(place);
    const std::int64_t done = work::of_converting(shard.program->weigh_state(process.name(), process.audited_size));
    upgrade_or_park(turn, process);
    if (rested) shard.residency.rest_if_idle(place, turn.workspace.records);
    return done;
}

bool accepts(const Program* program, const letter::Message& letter) {
    if (program == nullptr || program->type_of(letter.from) == nullptr) return false;
    const ProcessType* const type = program->type_of(letter.to);
    return type != nullptr && type->find_accepted(opened(letter.message)) != nullptr;
}

bool is_running(const ShardState& shard, ModuleHash module) {
    return shard.program != nullptr && shard.program->hash() == module;
}

// A gateway that was paused in the middle of a deploy must not undo a later one.
schema::Problem fence(ShardState& shard, ModuleHash module, std::uint64_t version) {
    if (version >= shard.latest_deploy.version) shard.latest_deploy = {module, version};
    if (module == shard.latest_deploy.module) return std::nullopt;
    return "a later deploy has begun";
}

}  // namespace

void switch_to_prepared(Turn& turn) {
    ShardState& shard = turn.shard;
    // No state may skip a module. A gateway ends one deploy before it begins the next, so this is rarely needed.
    while (!convert_more_states(turn)) continue;
    keep_forms_of_names(turn, *shard.prepared);
    shard.program = std::exchange(shard.prepared, nullptr);
    turn.workspace.programs.note_switch();
    shard.losses.running = std::exchange(shard.losses.prepared, {});
    std::erase(shard.ran, shard.program->hash());
    shard.ran.push_back(shard.program->hash());
    end_coming_deploys(turn, [](const ComingDeploy& /*any*/) { return true; });
    upgrade_tables(turn);
    shard.forget_surveys();
    shard.last_active = 0;  // Copies whose walks differ must not compare a state that only one has converted.
    if (shard.processes.size() != 0) shard.conversion = begin_walk(turn);
    std::ignore = convert_more_states(turn);  // All of a small shard.
}

bool convert_more_states(Turn& turn) {
    ShardState& shard = turn.shard;
    const bool is_over = walk_on(turn, shard.conversion, work::slice, [&](std::size_t place) {
        const ProcessType* const type = shard.processes.type_at(place);
        return type == nullptr || type->program == shard.program ? 0 : upgrade_at(turn, place);
    });
    forget_stale_rehearsals(shard);
    return is_over;
}

schema::Problem convert_state(Turn& turn, const Process& process, const Program& program, const AllowedLoss& loss,
                              Instance& converted, RehearsalSlice* slice) {
    const ProcessType* const type = program.type_of(process.name());
    if (type == nullptr) return fmt::format("{} is running, and the module does not have its type", process.name());
    if (const event::Park* const park = turn.take_park({process.name()})) return park->reason;
    const RunningStep step(turn, process.name(), "its upgrade");
    Buffer state;
    process.save_state(state);
    // Saving had the time of the largest state, which would let a hook that loops hold the node for half a minute.
    constexpr std::size_t room_to_grow = 8;
    turn.workspace.activity.state_bytes = std::min(room_to_grow * state.size(), limits::state_bytes);
    schema::Conversion rules = loss.conversion();
    rules.vets = true;
    std::optional<Rehearsal> rehearsal;
    if (type->is_vetted_slowly) rules.director = &rehearsal.emplace(turn, process, *type, state.size(), slice);
    const bool is_same = program.has_same_state_as(process.instance.type());
    const schema::Problem problem = is_same ? converted.load({type, state.view()})
                                            : converted.migrate(*type, state.view(), process.instance.type(), rules);
    if (!problem) return std::nullopt;
    return fmt::format("the module cannot read the state of {}: {}", process.name(), *problem);
}

schema::Problem prepare_module(Turn& turn, const request::Prepare& prepare) {
    ShardState& shard = turn.shard;
    if (schema::Problem problem = fence(shard, prepare.module, prepare.version)) return problem;
    shard.prepared = is_running(shard, prepare.module) ? nullptr : &turn.workspace.programs.get(prepare.module);
    shard.losses.prepared = {.drops = prepare.drops};
    begin_deploy(turn, prepare);
    return std::nullopt;
}

schema::Problem switch_module(Turn& turn, const request::Switch& next) {
    if (is_running(turn.shard, next.module)) return std::nullopt;
    if (schema::Problem problem = fence(turn.shard, next.module, next.version)) return problem;
    if (turn.shard.prepared == nullptr || turn.shard.prepared->hash() != next.module) {
        return "the shard has not been prepared for this module";
    }
    switch_to_prepared(turn);
    return std::nullopt;
}

void switch_if_sender_has(Turn& turn, const letter::Message& letter) {
    // The node returns a message whichever module runs, so that shows nothing.
    if (envelope_in(letter.message, Envelope::Kind::returned)) return;
    // A sender of this shard has not switched either: its message is left over from an earlier version.
    if (accepts(turn.shard.program, letter) || turn.shard_of(letter.from) == turn.shard.id) return;
    if (!accepts(turn.shard.prepared, letter)) return;
    TANDEM_RARE("switched by a message");
    switch_to_prepared(turn);
}

schema::Problem upgrade(Turn& turn, Process& process) {
    if (process.instance.type().program == turn.shard.program) return std::nullopt;
    Instance converted;
    schema::Problem problem = convert_state(turn, process, *turn.shard.program, turn.shard.losses.running, converted);
    if (problem) return problem;
    process.instance = std::move(converted);
    // A check may have tried the earlier state, and takes a process for unchanged unless it has had an event.
    if (process.is_parked()) turn.shard.forget_surveys();
    return std::nullopt;
}

}  // namespace tandem::runtime
