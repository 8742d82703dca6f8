#include "runtime/all/roll_call.hpp"

#include <algorithm>
#include <map>

#include "base/protocol_12.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/flow/pressure.hpp"

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;

// A call costs two letters for each shard, so this bounds what one shard's calls add to the cluster's load.
constexpr Duration pause_per_shard = 2ms;
constexpr Duration shortest_pause = 50ms;
// An answer is lost only with a shard's log, as after `tandem recover`. The wait doubles, so that a slow call can end.
constexpr Duration first_patience = 10s;
constexpr std::uint8_t most_doublings = 6;

WallTime next_allowed(const RollCall::Logged& call) {
    return call.unfinished == 0 ? call.allowed_at : call.allowed_at + first_patience * (1U << (call.unfinished - 1U));
}

void for_each_author(ShardState& shard, const auto& visit) {
    for (const std::string& name : shard.awaiting_tick) {
        const Process* const process = shard.processes.find_to_read(name);
        if (process != nullptr && process->ties && !process->ties->unsent.empty()) visit(*process);
    }
}

// A deadline waits for the letters of its own microsecond too.
WallTime just_before(WallTime time) {
    return std::max(time - Duration{1}, WallTime{});
}

// The groups that lag behind that time.
std::vector<HeldGroup> find_held_groups(ShardState& shard, WallTime others_before) {
    std::map<std::string_view, WallTime> held;
    for_each_author(shard, [&](const Process& author) {
        const Ties& ties = *author.ties;
        const std::string_view group = group_of(author.name());
        const WallTime before = std::max(just_before(ties.unsent_age.all_since), delivered_before(shard, group));
        if (ties.unsent.size() == ties.unsent_leaving || before >= others_before) return;
        WallTime& least = held.try_emplace(group, before).first->second;
        least = std::min(least, before);
    });
    std::vector<HeldGroup> groups;
    groups.reserve(held.size());
    for (const auto& [name, before] : held) groups.push_back({std::string(name), before});
    return groups;
}

}  // namespace

void begin_roll_call(Turn& turn) {
    const WallTime now = turn.shard.now;
    RollCall::Logged& call = ensure(turn.shard.roll_call).logged;
    // From the clock, since a backup can hold answers to another cluster's calls.
    call.id = std::max(call.id + 1, static_cast<std::uint64_t>(now.time_since_epoch().count()));
    call.missing_points = all_points.width();
    call.missing_authors = 0;
    call.earliest_answer = WallTime::max();
    call.unfinished = std::min<std::uint8_t>(call.unfinished, most_doublings) + 1;
    call.allowed_at = now + std::max(shortest_pause, pause_per_shard * turn.layout().size());
    turn.post(letter::RollCall{.points = letter::Points::of(all_points),
                               .caller = letter::Points::of(turn.layout().range_of(turn.shard.id)),
                               .call = call.id});
}

void begin_roll_call_if_allowed(Turn& turn) {
    if (turn.shard.now >= next_allowed(ensure(turn.shard.roll_call).logged)) begin_roll_call(turn);
}

WallTime next_roll_call(const ShardState& shard) {
    const WallTime wanted = awaits_roll_call_for_table(shard) ? shard.now : shard.roll_call->deadlines.earliest();
    return std::max(wanted, next_allowed(shard.roll_call->logged));
}

void on_roll_call(Turn& turn, const letter::RollCall& call) {
    ShardState& shard = turn.shard;
    letter::Present of_shard{.points = call.caller, .call = call.call, .now = shard.now};
    of_shard.answering_points = call.points.range().width();
    for_each_author(shard, [&](const Process& author) {
        if (author.ties->unsent_leaving != 0) {
            const UnsentAge& age = author.ties->unsent_age;
            of_shard.now = std::min(of_shard.now, just_before(std::max(age.all_since, age.leaving_since)));
        }
    });
    turn.post(of_shard);
}

void on_present(Turn& turn, const letter::Present& answer) {
    if (!turn.shard.roll_call) return;
    RollCall::Logged& call = turn.shard.roll_call->logged;
    if (answer.call != call.id || call.unfinished == 0) return;
    call.missing_points -= answer.answering_points;
    call.missing_authors += answer.answering_points == 0 ? -1 : std::int64_t{answer.authors};
    call.earliest_answer = std::min(call.earliest_answer, answer.now);
    if (call.missing_points != 0 || call.missing_authors != 0) return;
    call.unfinished = 0;
    // A process gets its pending broadcasts before any timer of its own runs.
    const WallTime handed_out =
        turn.shard.protocol >= since::own_broadcasts ? WallTime::max() : handed_out_before(turn.shard);
    const WallTime before = std::max(call.delivered_before, std::min(call.earliest_answer, handed_out));
    turn.shard.held_groups = find_held_groups(turn.shard, before);
    call.delivered_before = before;
    release_deadlines(turn.shard);
    advance_table_change(turn);
}

void save_roll_call(const ShardState& shard, Buffer& out) {
    wire::put(out, shard.roll_call ? shard.roll_call->logged : RollCall::Logged{});
}

void load_roll_call(ShardState& shard, wire::Reader& in) {
    const auto logged = in.get<RollCall::Logged>();
    if (logged.unfinished > most_doublings + 1) return in.fail();
    if (logged.id != 0) ensure(shard.roll_call).logged = logged;
}

}  // namespace tandem::runtime
