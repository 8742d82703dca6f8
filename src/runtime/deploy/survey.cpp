#include "runtime/deploy/survey.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "runtime/deploy/check.hpp"
#include "runtime/deploy/coming.hpp"
#include "runtime/deploy/deploy.hpp"
#include "runtime/deploy/walk.hpp"

namespace tandem::runtime {
namespace {

// Processes may be waiting for the pass that binds, so it takes longer slices.
constexpr std::int64_t binding_slice = 4 * work::slice;

bool is_survey_of(const Survey& survey, const request::Check& check) {
    return survey.module == check.module && survey.drops == check.drops;
}

bool was_bound_by(const ComingDeploy& deploy, const Survey& survey) {
    return deploy.lease && deploy.gateway == survey.gateway && deploy.request == survey.binding;
}

bool is_kept_true(const ShardState& shard, const request::Check& check) {
    return std::ranges::any_of(shard.coming_deploys, [&](const ComingDeploy& deploy) {
        return deploy.module == check.module && deploy.drops == check.drops &&
               std::ranges::none_of(shard.surveys, [&](const Survey& open) { return was_bound_by(deploy, open); });
    });
}

// Only an event changes a running process that has no ties, and each is counted in the second in which it runs.
bool has_rested_since(const Process& process, WallTime since, WallTime now) {
    using std::chrono::floor;
    using std::chrono::seconds;
    return process.instance && !process.ties && process.events != 0 &&
           process.rate.quiet_for(now) > floor<seconds>(now) - floor<seconds>(since);
}

// Any gateway may go on with a survey that binds nothing, so a command that moves to another box loses no work.
std::optional<Survey> take_survey(ShardState& shard, Subscriber client, const request::Check& check, CheckFor purpose) {
    std::erase_if(shard.surveys, [&](const Survey& survey) {
        if (!survey.binding) return shard.served() - survey.served > check_lease;
        return std::ranges::none_of(shard.coming_deploys,
                                    [&](const ComingDeploy& deploy) { return was_bound_by(deploy, survey); });
    });
    const auto found = std::ranges::find_if(shard.surveys, [&](const Survey& survey) {
        return is_survey_of(survey, check) &&
               (survey.binding ? purpose == CheckFor::deploy && survey.gateway == client.gateway
                               : purpose == CheckFor::answer);
    });
    if (found == shard.surveys.end()) return std::nullopt;
    Survey survey = std::move(*found);
    shard.surveys.erase(found);
    return survey;
}

// It goes on where it stopped within this process, or handlers that keep changing could keep it there for ever.
std::int64_t try_further(ShardState& shard, const Survey& survey, const Process& process,
                         const TryProcess& try_process) {
    const auto this_visit = [&] {
        Buffer which;
        wire::put(which, survey.began, survey.binding, ByteView(process.name()));
        return wire::Fixed64{hash64(which.view())};
    };
    RehearsalSlice slice;
    for (Rehearsed& each : shard.rehearsed) {
        if (each.left != 0 && each.module == survey.module && each.visit == this_visit())
            slice.left = std::exchange(each.left, 0);
    }
    const std::int64_t done = try_process(process, &slice);
    if (!slice.is_unfinished) return done;
    Rehearsed& rehearsed = rehearsed_for(shard, survey.module);
    rehearsed.visit = this_visit();
    rehearsed.left = slice.left;
    return work::unfinished;
}

CheckOutcome survey_a_slice(Turn& turn, Subscriber client, const request::Check& check, CheckFor purpose) {
    ShardState& shard = turn.shard;
    const std::optional<Survey> earlier = take_survey(shard, client, check, purpose);
    if (earlier && Subscriber{earlier->gateway, earlier->request} == client) {
        shard.surveys.push_back(*earlier);
        return {.is_unfinished = true};
    }
    const auto binding = purpose == CheckFor::deploy ? std::optional(client.id) : std::nullopt;
    Survey survey = earlier.value_or(Survey{check.module, check.drops, binding, shard.now, begin_walk(turn)});
    survey.gateway = client.gateway;
    survey.request = client.id;
    survey.served = shard.served();

    const bool has_passed = shard.passed_survey && is_survey_of(*shard.passed_survey, check);
    bool is_over = false;
    const auto walk = [&](const TryProcess& try_process) {
        is_over = walk_on(turn, survey.walk, binding ? binding_slice : work::slice, [&](std::size_t place) {
            std::int64_t done = 0;
            shard.processes.peek(place, [&](const Process& process) {
                if (!has_passed || !has_rested_since(process, shard.passed_survey->began, shard.now))
                    done = try_further(shard, survey, process, try_process);
                if (done != work::unfinished) done = std::max(done, work::of_reading(process.audited_size));
            });
            return done;
        });
    };
    const schema::Problem problem = earlier ? try_processes(turn, check, walk) : try_module(turn, check, walk);
    if (problem) {
        end_coming_deploys(turn, [&](const ComingDeploy& deploy) { return earlier && was_bound_by(deploy, survey); });
        return {problem};
    }
    if (binding && !earlier) expect_deploy(shard, {check.module, check.drops, client.gateway, client.id, check_lease});
    if (binding && earlier) std::ignore = renew_check(shard, client, check.module);
    if (is_over) {
        shard.passed_survey = std::move(survey);
    } else {
        shard.surveys.push_back(std::move(survey));
    }
    return {.is_unfinished = !is_over};
}

CheckOutcome run_check(Turn& turn, Subscriber client, const request::Check& check, CheckFor purpose) {
    const ShardState& shard = turn.shard;
    if (shard.program == nullptr || shard.program->hash() == check.module) return {};
    return survey_a_slice(turn, client, check, purpose);
}

}  // namespace

CheckOutcome check_deploy(Turn& turn, Subscriber client, const request::Check& check, CheckFor purpose) {
    std::optional<LatestCheck>& latest = turn.shard.latest_check;
    if (latest && Subscriber{latest->gateway, latest->request} == client && latest->module == check.module)
        return {latest->problem};
    CheckOutcome outcome = run_check(turn, client, check, purpose);
    if (!outcome.is_unfinished)
        latest = {client.gateway, client.id, check.module, check.drops, outcome.problem, turn.shard.served()};
    return outcome;
}

CheckOutcome check_again_if_lapsed(Turn& turn, Subscriber client, const request::PrepareIfFit& order) {
    ShardState& shard = turn.shard;
    const request::Check check{order.prepare.module, order.prepare.drops};
    const auto is_it = [&](const Program* program) { return program != nullptr && program->hash() == check.module; };
    if (is_it(shard.program) || is_it(shard.prepared)) return {};
    std::uint64_t& unfit = shard.unfit_deploy;
    if (unfit == order.began) return {"the module did not fit"};
    if (order.prepare.version < shard.latest_deploy.version || is_kept_true(shard, check)) return {};
    if (!convert_more_states(turn)) return {.is_unfinished = true};
    // A check cannot judge a table's coming value, nor wait for it, since the shards that are prepared may hold it up.
    CheckOutcome outcome = is_changing_a_table(shard) ? CheckOutcome{"a table is being set"}
                                                      : check_deploy(turn, client, check, CheckFor::deploy);
    if (outcome.problem) unfit = order.began;
    return outcome;
}

}  // namespace tandem::runtime
