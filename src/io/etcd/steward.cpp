#include "io/etcd/steward.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/box_ids.hpp"
#include "base/rare.hpp"

namespace tandem::etcd {
namespace {

using namespace std::chrono_literals;

constexpr Duration round_length = 250ms;
constexpr Duration retry_gap = 30ms;
constexpr unsigned rounds_between_broadcasts = 4;  // Boxes without a seat are told less often.
constexpr unsigned rounds_of_silence = 3;
// After an outage TCP may pause for as long again, and etcd with it. Beyond this, a new seat votes sooner.
constexpr unsigned rounds_worth_awaiting = 6;
// A seat that is removed is lost for good, whereas one that only stalls, as on a busy disk, will vote again.
constexpr unsigned rounds_to_recover = 40;
constexpr unsigned rounds_to_catch_up = 40;
constexpr unsigned rounds_to_catch_up_if_down = 8;  // It may still be ill, and holds up the next learner.
constexpr unsigned most_rounds_of_rest = 8;
constexpr std::size_t fewest_voters_by_choice = 3;
constexpr BoxId no_box = std::numeric_limits<BoxId>::max();

// A removed box's address may have passed to a later one, so the latest match counts.
Seat seat_of(const ListedMember& listed, const Map& map) {
    Seat seat{.box = no_box, .member = listed.member, .learner = listed.learner};
    for (std::size_t box = 0; box < map.boxes.size(); ++box) {
        if (url_of(address_of(map.boxes[box]), etcd_peer_port) != listed.peer_url) continue;
        seat.box = static_cast<BoxId>(box);
        seat.address = address_of(map.boxes[box]);
    }
    return seat;
}

}  // namespace

void Steward::on_present(BoxId from, const Standing& standing) {
    Peer& sender = peers_[from];
    sender.standing = standing;
    sender.unanswered = 0;
}

void Steward::on_members(const std::optional<std::vector<ListedMember>>& members, Instant now) {
    stepping_ = false;
    listed_ = members.has_value();
    next_step_ = now + retry_gap;
    if (!members) return;
    std::vector<Seat> seats = seats_of(*members);
    if (seats == roster_.seats) return;
    roster_.seats = std::move(seats);
    for (const Seat& seat : roster_.seats) {
        if (!seat.learner && seat.box != no_box) peers_[seat.box].failures = 0;
    }
    ++roster_.serial;
    next_step_ = now;
    announce(true);
}

Instant Steward::tick(Instant now) {
    if (!shell_.newest()) return now + round_length;
    if (now >= next_round_) {
        next_round_ = now + round_length;
        if (++round_ % rounds_between_broadcasts == 0) listed_ = false;
        const bool to_all = !listed_ || seats_heard() < most_seats;
        for (auto& [box, known] : peers_) {
            known.unanswered += to_all || is_seated(box) ? 1 : 0;
            known.hung_for = known.standing && known.standing->seat == SeatState::hung ? known.hung_for + 1 : 0;
        }
        announce(note_unheard() || to_all);
    }
    if (stepping_) return next_round_;
    if (now < next_step_) return std::min(next_step_, next_round_);
    if (const auto step = next_step()) take(*step);
    return next_round_;
}

// So that no status calls the cluster healthy just before a seat is removed. True if the roster has changed.
bool Steward::note_unheard() {
    std::vector<BoxId> unheard;
    for (const Seat& seat : roster_.seats) {
        if (peer(seat.box).unanswered >= rounds_of_silence) unheard.push_back(seat.box);
    }
    if (unheard == roster_.unheard) return false;
    roster_.unheard = std::move(unheard);
    ++roster_.serial;
    return true;
}

void Steward::announce(bool to_all) {
    if (roster_.seats.empty()) return;
    const std::vector<Box>& boxes = shell_.newest()->boxes;
    for (const BoxId box : box_ids(boxes.size())) {
        if (!is_seated(box) && (!to_all || boxes[box].state == BoxState::removed)) continue;
        peers_.try_emplace(box);
        shell_.send(box, frame::Announce{roster_});
    }
}

std::optional<Step> Steward::next_step() const {
    if (!listed_) return Step{.kind = Step::Kind::list};
    // Dead seats go first: while one is listed, a new learner can hang for half a minute as it starts.
    for (const Seat& seat : roster_.seats) {
        const bool goes = has_ended(seat) || (is_silent(seat) && !is_worth_awaiting(seat));
        if (goes && can_spare(seat)) return Step{.kind = Step::Kind::remove, .seat = seat};
    }
    // etcd refuses this until the learner has caught up.
    for (const Seat& seat : roster_.seats) {
        if (seat.learner && works(seat)) return Step{.kind = Step::Kind::promote, .seat = seat};
    }
    const bool settled = std::ranges::all_of(roster_.seats, [&](const Seat& seat) { return works(seat); });
    return settled ? fill_or_retire() : std::nullopt;
}

// A seat that works stays until another has taken its place, unless its box is about to stop.
std::optional<Step> Steward::fill_or_retire() const {
    const std::vector<Seat>& seats = roster_.seats;
    const auto wanted = [&](const Seat& seat) { return is_wanted(seat.box); };
    const auto staying = static_cast<std::size_t>(std::ranges::count_if(seats, wanted));
    if (staying < most_seats && seats.size() <= most_seats) {
        if (const auto seat = candidate()) return Step{.kind = Step::Kind::add_learner, .seat = *seat};
    }
    if (seats.size() <= fewest_voters_by_choice || staying == 0) return std::nullopt;
    const auto retires = [&](BoxId box) { return !is_wanted(box) && (seats.size() > most_seats || !is_down(box)); };
    if (retires(roster_.steward)) {
        return Step{.kind = Step::Kind::hand_over, .seat = *std::ranges::find_if(seats, wanted)};
    }
    for (const Seat& seat : seats) {
        const bool surplus = staying > most_seats && seat.box != roster_.steward;
        if (surplus || retires(seat.box)) return Step{.kind = Step::Kind::remove, .seat = seat};
    }
    return std::nullopt;
}

void Steward::take(const Step& step) {
    const Seat& seat = step.seat;
    if (step.kind == Step::Kind::add_learner) {
        // etcd names a member by its address and the second, and refuses a name that it has removed, so this may
        // repeat.
        if (seat != invitation_ || round_ != invited_in_round_)
            shell_.note(fmt::format("etcd: inviting {} to a seat", seat.address.name));
        invitation_ = seat;
        invited_in_round_ = round_;
    } else if (step.kind == Step::Kind::remove) {
        if (seat.learner) {
            TANDEM_RARE("etcd learner given up");
            // The first is replaced at once: it may just have been killed, and the cluster is a seat short.
            Peer& host = peers_[seat.box];
            host.rests_until = round_ + std::min(2 * host.failures++, most_rounds_of_rest);
        }
        shell_.note(fmt::format("etcd: removing the seat of {}", seat.address.name));
    }
    stepping_ = true;
    shell_.take_step(step);
}

std::vector<Seat> Steward::seats_of(const std::vector<ListedMember>& members) const {
    std::vector<Seat> seats;
    for (const ListedMember& listed : members) {
        Seat& seat = seats.emplace_back(seat_of(listed, *shell_.newest()));
        if (seat.learner && seat.box == invitation_.box) seat.invited = invitation_.invited;
    }
    std::ranges::sort(seats, {}, &Seat::box);
    return seats;
}

const Steward::Peer& Steward::peer(BoxId box) const {
    static const Peer stranger;
    const auto found = peers_.find(box);
    return found == peers_.end() ? stranger : found->second;
}

bool Steward::works(const Seat& seat) const {
    const Peer& host = peer(seat.box);
    return host.standing && host.unanswered <= 1 && host.standing->member == seat.member &&
           is_alive(host.standing->seat);
}

// The map has the word of several observers, and the steward only that of its own link, which may be the fault.
bool Steward::is_silent(const Seat& seat) const {
    if (seat.box == no_box) return true;
    const unsigned patience = is_wanted(seat.box) && !seat.learner ? rounds_worth_awaiting : rounds_of_silence;
    return peer(seat.box).unanswered > (is_down(seat.box) ? 1 : patience);
}

// Four voters bear one more loss whether or not a silent fifth is listed, and a listed one may be back soon.
// So it goes early only if that makes the quorum smaller, or makes way for another step.
bool Steward::is_worth_awaiting(const Seat& silent) const {
    if (peer(silent.box).unanswered > rounds_worth_awaiting) return false;
    const auto is_lasting = [&](const Seat& seat) {
        return !seat.learner && !has_ended(seat) && (is_wanted(seat.box) || is_down(seat.box)) &&
               (seat == silent || !is_silent(seat));
    };
    return roster_.seats.size() % 2 == 1 && std::ranges::all_of(roster_.seats, is_lasting) && !candidate();
}

bool Steward::has_ended(const Seat& seat) const {
    if (seat.box == no_box) return true;
    const Peer& host = peer(seat.box);
    const unsigned catching_up = is_down(seat.box) ? rounds_to_catch_up_if_down : rounds_to_catch_up;
    if (seat.learner && round_ > invited_in_round_ + catching_up) return true;
    if (!host.standing) return false;
    const Standing& standing = *host.standing;
    if (standing.member != seat.member) return standing.incarnation != seat.invited;
    return standing.seat == SeatState::none || host.hung_for > rounds_to_recover;
}

std::size_t Steward::seats_heard() const {
    return static_cast<std::size_t>(
        std::ranges::count_if(roster_.seats, [&](const Seat& seat) { return !is_silent(seat); }));
}

bool Steward::is_wanted(BoxId box) const {
    return box != no_box && shell_.newest()->boxes[box].state == BoxState::up;
}

bool Steward::is_down(BoxId box) const {
    return shell_.newest()->boxes[box].state == BoxState::down;
}

bool Steward::is_seated(BoxId box) const {
    return std::ranges::find(roster_.seats, box, &Seat::box) != roster_.seats.end();
}

// etcd's own check is switched off, because it also forbids any replacement for five seconds.
bool Steward::can_spare(const Seat& seat) const {
    if (seat.learner) return true;
    std::size_t voters = 0;
    std::size_t working = 0;
    for (const Seat& other : roster_.seats) {
        if (other.learner || other.member == seat.member) continue;
        ++voters;
        working += works(other) ? 1 : 0;
    }
    return 2 * working > voters;
}

bool Steward::may_invite(BoxId box) const {
    const Peer& host = peer(box);
    if (is_seated(box) || !host.standing || host.unanswered > 1) return false;
    if (round_ < host.rests_until || host.standing->promised.founding > roster_.founding) return false;
    // With fewer voters, one more failure of such a box would end the quorum.
    if (is_down(box)) return seats_heard() >= fewest_voters_by_choice && seats_heard() < most_seats;
    // An answer from before a restart would get an invitation that nobody can use.
    return is_wanted(box) && host.standing->incarnation == shell_.newest()->boxes[box].incarnation;
}

std::optional<Seat> Steward::candidate() const {
    const auto rank = [&](BoxId box) { return std::pair(peer(box).failures, is_down(box)); };
    std::optional<Seat> best;
    for (const auto& [box, host] : peers_) {
        if (!host.standing || !may_invite(box) || (best && rank(best->box) <= rank(box))) continue;
        best = {.box = box,
                .address = address_of(shell_.newest()->boxes[box]),
                .learner = true,
                .invited = host.standing->incarnation};
    }
    return best;
}

}  // namespace tandem::etcd
