#include "replication/channels/relays.hpp"

#include <numeric>

#include "base/rare.hpp"
#include "replication/context.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr std::uint8_t most_relays = 2;
constexpr int silent_factor = 4;  // A detour cures a cut, but only costs time if the box itself is slow.
constexpr Duration avoided_for = 1s;
constexpr Duration patience_with_most = 1s;

}  // namespace

std::vector<Endpoint> Relays::follow_map() {
    const Map& map = *lane_.map;
    senders_.resize(map.boxes.size() * map.lanes);
    grid_ = Grid(map, lane_.self.box);
    watched_.clear();
    if (grid_.boxes().size() <= lane_.tuning.most_direct_boxes) {
        next_hops_.clear();
        sent_.clear();
        return {};
    }
    if (!are_in_use()) {
        run_ = static_cast<std::uint32_t>(lane_.ports.random_seed());
        sent_.push_back({lane_.now});
    }
    neighbours_.resize(map.boxes.size());
    fitness_.assign(map.boxes.size(), Fitness::unusable);
    std::vector<Endpoint> lanes;
    for (const BoxId box : grid_.neighbours()) {
        if (!map.boxes[box].serves()) continue;
        watched_.push_back(box);
        lanes.push_back({box, lane_.self.lane});
        fitness_[box] = fitness_of(box);
    }
    choose_next_hops();
    return lanes;
}

void Relays::send_encoded(Endpoint to) {
    pass_on({lane_.self, to, run_, ++last_number_, 0, encoded_.view()});
}

void Relays::send_encoded_through(BoxId relay, Endpoint to) {
    if (last_number_ == 0 && !are_in_use()) run_ = static_cast<std::uint32_t>(lane_.ports.random_seed());
    lane_.send(relay, peer::Relayed{lane_.self, to, run_, ++last_number_, most_relays - 1, encoded_.view()});
}

bool Relays::take(const peer::Relayed& relayed) {
    const auto is_known = [&](Endpoint lane) {
        return lane.box < lane_.map->boxes.size() && lane.lane < lane_.map->lanes;
    };
    if (!is_known(relayed.from) || !is_known(relayed.to)) return false;
    if (relayed.to != lane_.self) {
        peer::Relayed onward = relayed;
        if (++onward.relays <= most_relays && relayed.to.box != lane_.self.box) pass_on(onward);
        return false;
    }
    Sender& sender = senders_[std::size_t{relayed.from.box} * lane_.map->lanes + relayed.from.lane];
    if (relayed.run == sender.run && relayed.number <= sender.highest) return false;
    sender = {relayed.run, relayed.number};
    return true;
}

void Relays::pass_on(const peer::Relayed& relayed) {
    Buffer& outbox = outbox_towards(relayed);
    const std::size_t start = outbox.size();
    lane_.put_counted(outbox, relayed);
    if (are_in_use()) sent_.back().frames.append(outbox.view().substr(start));
}

Buffer& Relays::outbox_towards(const peer::Relayed& relayed) {
    const Endpoint hop = next_hop(relayed);
    Buffer& outbox = lane_.outbox(hop, Traffic::log);
    lane_.peers.on_relaying(hop, lane_.now);  // The question follows at the end of the turn, behind the frames.
    return outbox;
}

Endpoint Relays::next_hop(const peer::Relayed& relayed) const {
    if (!are_in_use() || relayed.relays == most_relays) return relayed.to;
    const BoxId next = next_hops_[relayed.to.box];
    return next == relayed.to.box ? relayed.to : Endpoint{next, lane_.self.lane};
}

void Relays::sweep() {
    if (!are_in_use()) return;
    forget_old_frames();
    note_late_neighbours();
    bool has_changed = false;
    for (const BoxId box : watched_) has_changed |= std::exchange(fitness_[box], fitness_of(box)) != fitness_of(box);
    if (has_changed) choose_next_hops();
}

// Frames are kept for as long as it can take to find that a neighbour has fallen silent.
void Relays::forget_old_frames() {
    const Duration kept_for = 3 * lane_.tuning.idle_heartbeat + 2 * silent_factor * lane_.peers.patience();
    std::size_t bytes = 0;
    for (const Batch& batch : sent_) bytes += batch.frames.size();
    Buffer spare;
    while (!sent_.empty() && (lane_.now - sent_.front().began > kept_for || bytes > lane_.tuning.kept_bytes)) {
        bytes -= sent_.front().frames.size();
        spare.swap(sent_.front().frames);
        sent_.pop_front();
    }
    spare.clear_after_burst();
    sent_.push_back({lane_.now, std::move(spare)});
}

void Relays::note_late_neighbours() {
    Duration patience = lane_.peers.patience();
    const auto is_late = [&](BoxId box) { return lane_.peers.is_late(box, lane_.now, patience); };
    // If most seem late, the trouble is at this end, and no other way is better.
    if (2 * std::ranges::count_if(watched_, is_late) > std::ssize(watched_)) patience = patience_with_most;
    for (const BoxId box : watched_) {
        if (!is_late(box)) continue;
        neighbours_[box].late_until = lane_.now + avoided_for;
        if (lane_.peers.is_late(box, lane_.now, silent_factor * patience))
            neighbours_[box].silent_until = lane_.now + avoided_for;
    }
}

Relays::Fitness Relays::fitness_of(BoxId box) const {
    if (lane_.now < neighbours_[box].silent_until) return Fitness::unusable;
    return lane_.now < neighbours_[box].late_until ? Fitness::late : Fitness::sound;
}

BoxId Relays::choose_next_hop(BoxId to) const {
    const std::vector<BoxId> ways = grid_.ways_to(to);
    if (ways.empty()) return to;
    if (ways.front() == to && (fitness_[to] != Fitness::unusable || !lane_.map->boxes[to].serves())) return to;
    const BoxId best = std::ranges::min(ways, {}, [&](BoxId box) { return fitness_[box]; });
    return fitness_[best] == Fitness::unusable ? to : best;
}

void Relays::choose_next_hops() {
    std::vector<BoxId> before(lane_.map->boxes.size());
    std::iota(before.begin(), before.end(), BoxId{0});
    before.swap(next_hops_);
    for (const BoxId box : grid_.boxes()) next_hops_[box] = choose_next_hop(box);
    if (before == next_hops_) return;
    const auto send_again = [&](const peer::Relayed& relayed) {
        if (relayed.relays == most_relays || before[relayed.to.box] == next_hops_[relayed.to.box]) return;
        TANDEM_RARE("a frame is sent again by another relay");
        wire::put_frame<peer::Any>(outbox_towards(relayed), relayed);
    };
    for (const Batch& batch : sent_)
        wire::for_each_frame<peer::Any>(batch.frames.view(), wire::Overloaded{send_again, [](const auto&) {}});
}

}  // namespace tandem
