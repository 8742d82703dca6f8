#include "runtime/all/broadcasts.hpp"

#include <algorithm>

#include "runtime/all/broadcast_mail.hpp"
#include "runtime/execute/letters.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/protocol_10/tick_part.hpp"

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;
using Pending = Broadcasts::Pending;
using protocol_10::EarlyBroadcasts;
using protocol_10::TickPart;

constexpr Duration spread = 500ms;
constexpr Duration step_interval = 10ms;
constexpr std::size_t most_pending = 16;  // One more, and the oldest is finished at once.
constexpr std::size_t most_pending_if_slow = 256;

Receivers receivers_of(ShardState& shard, const letter::Broadcast& broadcast) {
    std::vector<Receivers::Receiver> receivers;
    for (const std::string_view name :
         shard.processes.names_under(broadcast.prefix, shard.protocol >= since::buried_names)) {
        if (stays_in_group(name, broadcast.from) != broadcast.is_for_own_group()) continue;
        const Point point = point_of(name);
        if (broadcast.is_for_own_group() || broadcast.points.range().contains(point))
            receivers.push_back({Receivers::turn_at(point), name});
    }
    return Receivers(receivers);
}

// If nothing but the time held them back.
std::size_t receivers_due(const Pending& broadcast, WallTime now) {
    return broadcast.receivers.count_before(std::int64_t{Receivers::turns} *
                                            std::clamp(now - broadcast.arrived, Duration{}, spread) / spread);
}

void deliver_if_alive(Turn& turn, const letter::Message& message) {
    const Process* const process = turn.shard.processes.find_to_read(message.to);
    if (process != nullptr && process->is_alive()) receive_broadcast(turn, message);
}

void hand_within_run(Turn& turn, Pending& broadcast, std::size_t place) {
    if (broadcast.receivers.note_delivery(place))
        deliver_if_alive(turn, {broadcast.receivers.name_at(place), broadcast.from, broadcast.message});
}

void run_for(Turn& turn, const Pending& broadcast, std::string_view name) {
    begin_run(turn, hash64(name, static_cast<std::uint64_t>(broadcast.salt)), limits::steps_per_event,
              limits::send_bytes_per_timer_run);
    deliver_if_alive(turn, {name, broadcast.from, broadcast.message});
    finish_run(turn, name);
}

void hand_to(Turn& turn, Pending& broadcast, std::size_t place) {
    if (broadcast.receivers.note_delivery(place)) run_for(turn, broadcast, broadcast.receivers.name_at(place));
}

// For protocol 10.
void hand_as_mail(Turn& turn, Pending& broadcast, std::size_t place) {
    if (!broadcast.receivers.note_delivery(place)) return;
    const std::string_view name = broadcast.receivers.name_at(place);
    Process* const process = turn.shard.processes.find(name);
    if (process != nullptr && process->instance) protocol_10::begin_trial(turn, *process);
    run_for(turn, broadcast, name);
}

// Gives the process the broadcasts before `later`, or all of them.
void catch_up(Turn& turn, ByteView to, const Pending* later, decltype(hand_to)& hand = hand_to) {
    for (Pending& broadcast : turn.shard.broadcasts->pending) {
        if (&broadcast == later) return;
        if (!has_prefix(to, broadcast.prefix)) continue;
        if (const auto place = broadcast.receivers.find(to, broadcast.passed)) hand(turn, broadcast, *place);
    }
}

void catch_up_early(Turn& turn, ByteView process, std::uint32_t EarlyBroadcasts::*count) {
    const bool has_room = !turn.has_old_rules || protocol_10::may_run_broadcasts_early(turn.shard, process, count);
    catch_up(turn, process, nullptr, has_room ? hand_to : hand_as_mail);
}

// Many at once, so that those on disk cost only one wait. Returns the place after the last.
std::size_t fetch_next_receivers(const ProcessTable& processes, const Pending& broadcast, std::size_t count) {
    std::array<std::uint64_t, 256> hashes{};
    const std::size_t fetched = std::min(hashes.size(), count - broadcast.passed);
    for (std::size_t each = 0; each < fetched; ++each)
        hashes[each] = hash64(broadcast.receivers.name_at(broadcast.passed + each));
    processes.prefetch_all(std::span(hashes).first(fetched));
    return broadcast.passed + fetched;
}

// False if `ends_before(name)` has held for one of them.
bool hand_out(Turn& turn, Pending& broadcast, std::size_t count, const auto& ends_before) {
    for (std::size_t fetched = 0; broadcast.passed < count; ++broadcast.passed) {
        if (broadcast.passed >= fetched) fetched = fetch_next_receivers(turn.shard.processes, broadcast, count);
        const std::string_view name = broadcast.receivers.name_at(broadcast.passed);
        if (ends_before(name)) return false;
        catch_up(turn, name, &broadcast);
        hand_to(turn, broadcast, broadcast.passed);
    }
    return true;
}

void forget_broadcast(ShardState& shard, const std::deque<Pending>::iterator& broadcast) {
    shard.broadcasts->pending.erase(broadcast);
    if (!shard.broadcasts->pending.empty()) return;
    shard.broadcasts.reset();
    shard.early_broadcasts = {};
}

// For protocol 10. Each receiver needs ties, and a copy of the message.
bool can_keep_rest_as_mail(const Pending& broadcast) {
    constexpr std::size_t most_bytes = 256 * limits::mib;
    constexpr std::size_t bytes_of_ties = 840;  // In 0.6.1. A replay depends on it.
    return (broadcast.receivers.size() - broadcast.passed) * (bytes_of_ties + broadcast.message.size()) <= most_bytes;
}

// Ticks serve the receivers in turn, so a few of those that have had no time for it can press the sender for all.
constexpr std::size_t pressing_receivers = 16;

// Null unless it has a broadcast in its mail. It then presses the senders of further ones.
Process* press_if_kept(Turn& turn, std::string_view receiver) {
    Process* const process = turn.shard.processes.find(receiver);
    if (process == nullptr || !has_broadcast_to_handle(*process)) return nullptr;
    process->ties->presses_broadcasters = true;
    reconsider(turn, *process);
    return process;
}

// Through those that have last been given the oldest.
void press_latest_sender(Turn& turn, const Pending& oldest) {
    const Event latest{Cause::broadcast, turn.shard.broadcasts->pending.back().from};
    if (oldest.is_small()) return;
    for (std::size_t place = oldest.passed - std::min(oldest.passed, pressing_receivers); place < oldest.passed;
         ++place) {
        if (Process* const process = press_if_kept(turn, oldest.receivers.name_at(place)))
            press_feeder(turn, *process, latest);
    }
}

bool may_finish_all_but(Turn& turn, std::size_t latest) {
    constexpr std::size_t enough_to_tell = 64;
    if (turn.has_old_rules || !turn.shard.broadcasts) return true;
    const std::deque<Pending>& pending = turn.shard.broadcasts->pending;
    for (std::size_t nth = 0; nth + latest < pending.size(); ++nth) {
        const Pending& each = pending[nth];
        const std::size_t left = each.receivers.size() - each.passed;
        if (must_broadcast_wait(turn, each.prefix, {Cause::broadcast, each.from, each.message}, left,
                                each.passed >= enough_to_tell || left == 0))
            return false;
    }
    return true;
}

// For protocol 10.
void keep_rest_as_mail(Turn& turn, Pending& broadcast, bool presses) {
    for (; broadcast.passed < broadcast.receivers.size(); ++broadcast.passed) {
        hand_as_mail(turn, broadcast, broadcast.passed);
        if (presses && broadcast.passed + pressing_receivers >= broadcast.receivers.size())
            press_if_kept(turn, broadcast.receivers.name_at(broadcast.passed));
    }
}

void finish_all_but(Turn& turn, std::size_t latest) {
    const auto has_more = [&] { return turn.shard.broadcasts && turn.shard.broadcasts->pending.size() > latest; };
    if (!has_more()) return;
    TickPart part(turn, TickWork::overdue_broadcasts);
    bool has_time = true;
    for (std::int64_t nth = 0; has_more(); ++nth) {
        const auto oldest = turn.shard.broadcasts->pending.begin();
        const auto ends_before = [&](std::string_view name) {
            const auto place = [&] { return line::PlaceInTick{nth, Receivers::turn_at(point_of(name)), name}; };
            return can_keep_rest_as_mail(*oldest) && (!has_time || part.ends_before(place));
        };
        has_time &= hand_out(turn, *oldest, oldest->receivers.size(), ends_before);
        const bool presses = latest != 0;  // A backup is no sign of a flood.
        keep_rest_as_mail(turn, *oldest, presses);
        if (presses && !turn.has_old_rules) press_latest_sender(turn, *oldest);
        forget_broadcast(turn.shard, oldest);
    }
}

}  // namespace

void send_broadcast(Turn& turn, Process& author, ByteView prefix, ByteView message) {
    const WallTime now = turn.shard.now;
    send_letter(turn, author, letter::Broadcast{author.name(), author.name(), {}, prefix, message, now});
    for (ShardId shard = 0; shard < turn.layout().size(); ++shard) {
        const auto points = letter::Points::of(turn.layout().range_of(shard));
        send_letter(turn, author, letter::Broadcast{{}, author.name(), points, prefix, message, now});
    }
}

void on_broadcast(Turn& turn, const letter::Broadcast& broadcast) {
    ShardState& shard = turn.shard;
    Receivers receivers = receivers_of(shard, broadcast);
    if (broadcast.is_for_own_group()) {  // The sender's run goes on.
        for (std::size_t place = 0; place < receivers.size(); ++place) {
            if (shard.broadcasts) catch_up_within_run(turn, receivers.name_at(place));
            deliver_if_alive(turn, {receivers.name_at(place), broadcast.from, broadcast.message});
        }
        return;
    }
    const wire::Fixed64 salt{static_cast<std::uint64_t>(shard.position.index) << 32U | turn.logged_runs};
    ensure(shard.broadcasts)
        .pending.push_back({std::string(broadcast.from), std::string(broadcast.prefix), std::string(broadcast.message),
                            broadcast.sent, shard.now, salt, std::move(receivers)});
    if (turn.has_old_rules && protocol_10::has_untried_broadcast(shard)) shard.early_broadcasts.allowed = 0;
    if (Cuts::awaits_backup_cut(shard)) return finish_all_but(turn, 0);
    const bool may_finish =
        shard.broadcasts->pending.size() > most_pending_if_slow || may_finish_all_but(turn, most_pending);
    may_finish ? finish_all_but(turn, most_pending) : press_latest_sender(turn, shard.broadcasts->pending.front());
}

bool may_finish_broadcasts(Turn& turn) {
    return may_finish_all_but(turn, 0);
}

void finish_broadcasts(Turn& turn) {
    finish_all_but(turn, 0);
}

// Several might overlap without end.
bool is_amid_one_broadcast(const ShardState& shard) {
    constexpr Duration longest_wait = 5s;
    if (!shard.broadcasts || shard.broadcasts->pending.size() != 1) return false;
    const Pending& broadcast = shard.broadcasts->pending.front();
    return broadcast.passed != 0 && shard.now - broadcast.arrived < longest_wait;
}

WallTime handed_out_before(const ShardState& shard) {
    if (!shard.broadcasts) return WallTime::max();
    return std::ranges::min_element(shard.broadcasts->pending, {}, &Pending::sent)->sent;
}

void catch_up_before_letter(Turn& turn, ByteView to) {
    catch_up_early(turn, to, &EarlyBroadcasts::by_letters);
}

void catch_up_before_input(Turn& turn, ByteView process) {
    if (!turn.shard.hold) catch_up_early(turn, process, &EarlyBroadcasts::by_inputs);
}

void catch_up_before_run(Turn& turn, ByteView process) {
    if (!turn.shard.hold) catch_up(turn, process, nullptr);
}

void catch_up_within_run(Turn& turn, ByteView process) {
    catch_up(turn, process, nullptr, hand_within_run);
}

void step_broadcasts(Turn& turn, std::span<const Broadcasts::Share> shares) {
    turn.shard.broadcasts->stepped = turn.shard.now;
    TickPart part(turn, TickWork::broadcasts);
    for (const Broadcasts::Share& share : shares) {
        if (!turn.shard.broadcasts) return;
        std::deque<Pending>& pending = turn.shard.broadcasts->pending;
        const auto broadcast = std::ranges::find(pending, share.salt, &Pending::salt);
        if (broadcast == pending.end()) continue;  // It has been finished since the Tick was planned.
        const auto ends_before = [&](std::string_view name) {
            return part.ends_before([&] {
                return line::PlaceInTick{&share - shares.data(), Receivers::turn_at(point_of(name)), name};
            });
        };
        const bool finishes = share.last_receiver.empty();
        const Receivers& receivers = broadcast->receivers;
        const std::size_t count = finishes ? receivers.size() : receivers.count_through(share.last_receiver);
        if (!hand_out(turn, *broadcast, count, ends_before)) return;
        if (finishes) forget_broadcast(turn.shard, broadcast);
    }
}

bool share_out_broadcasts(const ShardState& shard, WallTime at, const std::function<std::size_t(ByteView)>& most,
                          std::size_t affordable, std::vector<Broadcasts::Share>& shares) {
    const std::deque<Pending>& pending = shard.broadcasts->pending;
    bool is_held_back = false;
    for (const Pending& broadcast : pending) {
        const std::size_t due = broadcast.is_small() ? broadcast.receivers.size() : receivers_due(broadcast, at);
        const std::size_t runs = broadcast.is_small() ? affordable : std::min(most(broadcast.prefix), affordable);
        const std::size_t count = std::min(due, broadcast.passed + 1 + runs / pending.size());
        if (count == broadcast.receivers.size()) {
            shares.push_back({broadcast.salt});
        } else if (count > broadcast.passed) {
            shares.push_back({broadcast.salt, broadcast.receivers.name_at(count - 1)});
            is_held_back |= count < due;
        }
    }
    return is_held_back;
}

WallTime next_broadcast_step(const ShardState& shard) {
    const bool has_small = std::ranges::any_of(shard.broadcasts->pending, &Pending::is_small);
    return has_small ? shard.now : shard.broadcasts->stepped + step_interval;
}

void save_broadcasts(const ShardState& shard, Buffer& out) {
    wire::put(out, shard.broadcasts ? shard.broadcasts->pending.size() : 0);
    if (!shard.broadcasts) return;
    for (const Pending& each : shard.broadcasts->pending) {
        wire::put(out, each.from, each.prefix, each.message, each.sent, each.arrived, each.salt);
        each.receivers.save(out);
        wire::put(out, each.passed);
    }
}

void load_broadcasts(ShardState& shard, wire::Reader& in) {
    for (auto count = in.get<std::uint64_t>(); count != 0 && in.ok(); --count) {
        ensure(shard.broadcasts)
            .pending.push_back({in.get<std::string>(), in.get<std::string>(), in.get<std::string>(), in.get<WallTime>(),
                                in.get<WallTime>(), in.get<wire::Fixed64>(),
                                Receivers(in.get<std::vector<Receivers::Receiver>>()), in.get<std::uint64_t>()});
    }
}

}  // namespace tandem::runtime
