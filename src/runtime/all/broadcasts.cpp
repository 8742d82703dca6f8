#include "runtime/all/broadcasts.hpp"

#include <algorithm>

#include "runtime/execute/letters.hpp"
#include "runtime/execute/run.hpp"

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;
using Pending = Broadcasts::Pending;
using Receiver = Broadcasts::Receiver;

constexpr std::int64_t turns = 256;
constexpr Duration spread = 500ms;
constexpr Duration step_interval = 10ms;
constexpr std::size_t few_receivers = 128;
constexpr std::size_t most_pending = 16;  // One more, and the oldest is finished at once.

// The same for a whole group, and through splits, so a later broadcast never overtakes an earlier one.
std::uint8_t turn_at(Point point) {
    return static_cast<std::uint8_t>(point % turns);
}

std::pair<std::uint8_t, std::string_view> order_of(const Receiver& receiver) {
    return {receiver.turn, receiver.name};
}

// Sorted, because the order of the table depends on what other groups have done.
std::vector<Receiver> receivers_of(const ProcessTable& processes, const letter::Broadcast& broadcast) {
    std::vector<Receiver> receivers;
    for (std::size_t place = 0; place < processes.size(); ++place) {
        const std::string_view name = processes.name_at(place);
        if (!name.starts_with(broadcast.prefix)) continue;
        if (stays_in_group(name, broadcast.from) != broadcast.is_for_own_group()) continue;
        const Point point = point_of(name);
        if (broadcast.is_for_own_group() || broadcast.points.range().contains(point))
            receivers.push_back({turn_at(point), std::string(name)});
    }
    std::ranges::sort(receivers, {}, order_of);
    return receivers;
}

void deliver_if_alive(Turn& turn, const letter::Message& message) {
    const Process* const process = turn.shard.processes.find_to_read(message.to);
    if (process != nullptr && process->is_alive()) receive_broadcast(turn, message);
}

void hand_to(Turn& turn, const Pending& broadcast, Receiver& receiver) {
    if (std::exchange(receiver.has_it, true)) return;
    begin_run(turn, hash64(receiver.name, static_cast<std::uint64_t>(broadcast.salt)), limits::steps_per_event,
              limits::send_bytes_per_timer_run);
    deliver_if_alive(turn, {receiver.name, broadcast.from, broadcast.message});
    finish_run(turn, receiver.name);
}

void hand_out(Turn& turn, Pending& broadcast, std::int64_t turns_due) {
    auto& receivers = broadcast.receivers;
    for (; broadcast.passed < receivers.size() && receivers[broadcast.passed].turn < turns_due; ++broadcast.passed)
        hand_to(turn, broadcast, receivers[broadcast.passed]);
}

void finish_oldest(Turn& turn) {
    std::deque<Pending>& pending = turn.shard.broadcasts->pending;
    hand_out(turn, pending.front(), turns);
    pending.pop_front();
    if (pending.empty()) turn.shard.broadcasts.reset();
}

}  // namespace

void send_broadcast(Turn& turn, Process& author, ByteView prefix, ByteView message) {
    const WallTime now = turn.shard.now;
    send_letter(turn, author, letter::Broadcast{author.name, author.name, {}, prefix, message, now});
    for (ShardId shard = 0; shard < turn.layout().size(); ++shard) {
        const auto points = letter::Points::of(turn.layout().range_of(shard));
        send_letter(turn, author, letter::Broadcast{{}, author.name, points, prefix, message, now});
    }
}

void on_broadcast(Turn& turn, const letter::Broadcast& broadcast) {
    ShardState& shard = turn.shard;
    std::vector<Receiver> receivers = receivers_of(shard.processes, broadcast);
    if (broadcast.is_for_own_group()) {  // The sender's run goes on.
        for (const Receiver& receiver : receivers)
            deliver_if_alive(turn, {receiver.name, broadcast.from, broadcast.message});
        return;
    }
    const wire::Fixed64 salt{static_cast<std::uint64_t>(shard.position.index) << 32U | turn.logged_runs};
    ensure(shard.broadcasts)
        .pending.push_back({std::string(broadcast.from), std::string(broadcast.prefix), std::string(broadcast.message),
                            broadcast.sent, shard.now, salt, std::move(receivers)});
    if (shard.broadcasts->pending.size() > most_pending) finish_oldest(turn);
    if (Cuts::awaits_backup_cut(shard)) finish_broadcasts(turn);
}

void finish_broadcasts(Turn& turn) {
    while (turn.shard.broadcasts) finish_oldest(turn);
}

WallTime handed_out_before(const ShardState& shard) {
    if (!shard.broadcasts) return WallTime::max();
    return std::ranges::min_element(shard.broadcasts->pending, {}, &Pending::sent)->sent;
}

void catch_up_on_broadcasts(Turn& turn, ByteView from, ByteView to) {
    for (Pending& broadcast : turn.shard.broadcasts->pending) {
        if (broadcast.from != from) continue;
        const auto found =
            std::ranges::lower_bound(broadcast.receivers, std::pair(turn_at(point_of(to)), to), {}, order_of);
        if (found != broadcast.receivers.end() && found->name == to) hand_to(turn, broadcast, *found);
    }
}

void step_broadcasts(Turn& turn, std::optional<WallTime> finish_through) {
    ShardState& shard = turn.shard;
    const WallTime through = std::max(finish_through.value_or(WallTime{}), shard.now - spread);
    while (shard.broadcasts && shard.broadcasts->pending.front().arrived <= through) finish_oldest(turn);
    if (!shard.broadcasts) return;
    for (Pending& broadcast : shard.broadcasts->pending)
        hand_out(turn, broadcast, turns * (shard.now - broadcast.arrived) / spread);
    shard.broadcasts->stepped = shard.now;
}

std::optional<WallTime> latest_small_broadcast(const ShardState& shard) {
    std::optional<WallTime> latest;
    for (const Pending& broadcast : shard.broadcasts->pending) {
        if (broadcast.receivers.size() > few_receivers) return latest == broadcast.arrived ? std::nullopt : latest;
        latest = broadcast.arrived;
    }
    return latest;
}

WallTime next_broadcast_step(const ShardState& shard) {
    return latest_small_broadcast(shard) ? shard.now : shard.broadcasts->stepped + step_interval;
}

void save_broadcasts(const ShardState& shard, Buffer& out) {
    shard.broadcasts ? wire::put(out, shard.broadcasts->pending) : wire::put(out, std::deque<Pending>());
}

void load_broadcasts(ShardState& shard, wire::Reader& in) {
    auto pending = in.get<std::deque<Pending>>();
    if (!pending.empty()) ensure(shard.broadcasts).pending = std::move(pending);
}

}  // namespace tandem::runtime
