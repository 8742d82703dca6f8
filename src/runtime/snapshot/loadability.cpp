#include "runtime/snapshot/loadability.hpp"

#include "base/rare.hpp"
#include "runtime/execute/step.hpp"
#include "runtime/flow/pressure.hpp"

namespace tandem::runtime {
namespace {

bool needs_trial_load(const Process& process) {
    return process.instance && process.instance.type().may_fail_to_load;
}

schema::Problem load_in_step(Turn& turn, const Process& process, ByteView state) {
    if (const event::Park* const park = turn.take_park({process.name()})) return park->reason;
    Instance trial;  // It outlasts the step, because a destructor that fails is no reason to park.
    trial.stand_for({&process.instance.type(), state});
    const RunningStep step(turn, process.name(), "being loaded");
    return trial.load_kept();
}

}  // namespace

bool may_prove_unloadable(const Process& process) {
    return needs_trial_load(process) && !(process.is_parked() && process.ties->parked->why == Parked::Why::loading);
}

schema::Problem try_loading(Turn& turn, std::size_t place) {
    Buffer state;
    schema::Problem cause;
    turn.shard.processes.peek(place, [&](const Process& process) {
        if (!needs_trial_load(process)) return;
        process.save_state(state);
        cause = load_in_step(turn, process, state.view());
    });
    if (!cause) return std::nullopt;
    TANDEM_RARE("a state that cannot be loaded parks");
    Process& process = turn.shard.processes.at(place);
    const ProcessType& type = process.instance.type();
    process.instance.reset();
    process.instance.keep({&type, state.view()});
    std::string reason = "its state cannot be loaded again: " + *cause;
    park(turn, process, Parked::Why::loading, reason);
    return reason;
}

void try_loading_all(Turn& turn) {
    const ShardState& shard = turn.shard;
    for (std::size_t place = 0; place < shard.processes.size(); ++place) {
        const ProcessType* const type = shard.processes.type_at(place);
        if (type == nullptr || !type->may_fail_to_load) continue;
        bool is_in_doubt = false;
        shard.processes.peek(place, [&](const Process& process) { is_in_doubt = may_prove_unloadable(process); });
        if (is_in_doubt) try_loading(turn, place);
    }
}

}  // namespace tandem::runtime
