#include "io/etcd/steward.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/box_ids.hpp"
#include "base/rare.hpp"

namespace tandem::etcd {
namespace {

using namespace std::chrono_literals;

constexpr Duration round_length = 250ms;
constexpr Duration retry_gap = 30ms;
constexpr unsigned rounds_between_broadcasts = 4;  // Boxes without a seat are told less often.
constexpr unsigned rounds_of_silence = 3;
// Three of five can bear no restart, but two seats that are removed are missed for a moment when their boxes return.
constexpr unsigned rounds_until_shrinking = 240;
// A seat that is removed is lost for good, whereas one that only stalls, as on a busy disk, will vote again.
constexpr unsigned rounds_to_recover = 40;
constexpr unsigned rounds_to_catch_up = 40;
constexpr unsigned rounds_to_catch_up_if_down = 8;  // It may still be ill, and holds up the next learner.
constexpr unsigned most_rounds_of_rest = 8;
constexpr std::size_t fewest_voters_by_choice = 3;
constexpr std::size_t most_seats_in_a_zone = 2;
constexpr BoxId no_box = std::numeric_limits<BoxId>::max();

BoxId box_at(const std::string& url, const Map& map) {
    for (const BoxId box : box_ids(map.boxes.size())) {
        if (peer_url(box) == url) return box;
    }
    return no_box;
}

bool has_zones_to_spread_over(const Map& map) {
    std::set<std::string_view> zones;
    for (const Box& box : map.boxes) {
        if (box.counts() && !box.zone.empty()) zones.insert(box.zone);
    }
    return zones.size() * most_seats_in_a_zone >= most_seats;
}

bool is_leaving(const Box& box) {
    return box.state == BoxState::draining || box.state == BoxState::drained;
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
    note_unheard();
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

// So that no status calls the cluster healthy just before a seat is removed, and so that a new seat does not ask
// those for the members. True if the roster has changed.
bool Steward::note_unheard() {
    std::vector<BoxId> unheard;
    for (const Seat& seat : roster_.seats) {
        if (seat.box == no_box) continue;
        if (is_silent(seat) || peer(seat.box).unanswered >= rounds_of_silence) unheard.push_back(seat.box);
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
    for (const Seat& seat : roster_.seats) {
        if (has_ended(seat) && can_spare(seat)) return Step{.kind = Step::Kind::remove, .seat = seat};
    }
    // etcd refuses a promotion until the learner has caught up, and takes one learner at a time.
    for (const Seat& seat : roster_.seats) {
        if (seat.learner)
            return works(seat) ? std::optional(Step{.kind = Step::Kind::promote, .seat = seat}) : std::nullopt;
    }
    if (std::ranges::any_of(roster_.seats, [&](const Seat& seat) { return has_ended(seat); })) return std::nullopt;
    if (const auto step = invite()) return step;
    if (const auto step = retire()) return step;
    return hand_over();
}

// To an empty seat, or as the successor of the worst.
std::optional<Step> Steward::invite() const {
    if (roster_.seats.size() > most_seats) return std::nullopt;
    const Seat* outgoing = roster_.seats.size() == most_seats ? &worst_seat() : nullptr;
    if (outgoing != nullptr && drawbacks(*outgoing) == Drawbacks{}) return std::nullopt;
    const std::optional<BoxId> box = best_candidate(outgoing != nullptr ? outgoing->box : no_box);
    if (!box || (outgoing != nullptr && drawbacks(*box, outgoing->box) >= drawbacks(*outgoing))) return std::nullopt;
    return Step{
        .kind = Step::Kind::add_learner,
        .seat = {.box = *box, .learner = true, .invited = peer(*box).standing.value_or(Standing{}).incarnation}};
}

// An even number of voters bears no more losses than one fewer, so the worst of them can go at no cost.
std::optional<Step> Steward::retire() const {
    const std::vector<Seat>& seats = roster_.seats;
    const Seat& worst = worst_seat();
    const auto is_long_gone = [&](const Seat& seat) { return peer(seat.box).unanswered > rounds_until_shrinking; };
    const bool shrinks =
        seats.size() % 2 == 0 || round_ < hurries_until_round_ || std::ranges::count_if(seats, is_long_gone) > 1;
    const bool goes = seats.size() > most_seats || (shrinks && is_silent(worst));
    if (!goes || worst.box == roster_.steward || !can_spare(worst)) return std::nullopt;
    return Step{.kind = Step::Kind::remove, .seat = worst};
}

std::optional<Step> Steward::hand_over() const {
    const auto own = std::ranges::find(roster_.seats, roster_.steward, &Seat::box);
    if (own == roster_.seats.end()) return std::nullopt;
    // Every box must hear the steward, and one that is down may lie beyond a cut. That is graver than a crowded zone.
    const auto against_leading = [&](const Seat& seat) {
        const Drawbacks found = drawbacks(seat);
        return std::tuple(found.mute, found.leaving, found.lagging, found.crowded);
    };
    // A seat that is still starting can lead, but its host would not know, and there would be no steward.
    const auto is_better = [&](const Seat& seat) {
        return works(seat) && peer(seat.box).standing.value_or(Standing{}).seat == SeatState::serving &&
               against_leading(seat) < against_leading(*own);
    };
    const auto heir = std::ranges::find_if(roster_.seats, is_better);
    if (heir == roster_.seats.end()) return std::nullopt;
    return Step{.kind = Step::Kind::hand_over, .seat = *heir};
}

void Steward::take(const Step& step) {
    const Seat& seat = step.seat;
    if (step.kind == Step::Kind::add_learner) {
        // etcd names a member by its address and the second, and refuses a name that it has removed, so this may
        // repeat.
        if (seat != invitation_ || round_ != invited_in_round_)
            shell_.note(fmt::format("etcd: inviting {} to a seat", box_of(seat.box).name));
        invitation_ = seat;
        invited_in_round_ = round_;
    } else if (step.kind == Step::Kind::remove) {
        if (seat.learner && seat.box != no_box) {
            TANDEM_RARE("etcd learner given up");
            // The first is replaced at once: it may just have been killed, and the cluster is a seat short.
            Peer& host = peers_[seat.box];
            host.rests_until = round_ + std::min(2 * host.failures++, most_rounds_of_rest);
        }
        shell_.note(fmt::format("etcd: removing the seat of {}",
                                seat.box == no_box ? "an unknown box" : box_of(seat.box).name));
    }
    stepping_ = true;
    shell_.take_step(step);
}

std::vector<Seat> Steward::seats_of(const std::vector<ListedMember>& members) const {
    std::vector<Seat> seats;
    for (const ListedMember& listed : members) {
        Seat& seat = seats.emplace_back(
            Seat{.box = box_at(listed.peer_url, *shell_.newest()), .member = listed.member, .learner = listed.learner});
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
    return peer(seat.box).unanswered > (is_down(seat.box) ? 1 : rounds_of_silence);
}

// A drained box falls silent when it is stopped, and its seat ends with it.
bool Steward::has_ended(const Seat& seat) const {
    if (seat.box == no_box || box_of(seat.box).state == BoxState::removed) return true;
    if (is_silent(seat) && (seat.learner || box_of(seat.box).state == BoxState::drained)) return true;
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

bool Steward::is_down(BoxId box) const {
    return box_of(box).state == BoxState::down;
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
    if (box >= shell_.newest()->boxes.size() || is_seated(box) || !host.standing || host.unanswered > 1) return false;
    if (round_ < host.rests_until || host.standing->promised.founding > roster_.founding) return false;
    // With fewer voters, one more failure of such a box would end the quorum.
    if (is_down(box)) return seats_heard() >= fewest_voters_by_choice;
    // An answer from before a restart would get an invitation that nobody can use.
    return box_of(box).state == BoxState::up && host.standing->incarnation == box_of(box).incarnation;
}

bool Steward::is_crowded(BoxId box, BoxId without) const {
    const std::string& zone = box_of(box).zone;
    const auto is_neighbour = [&](const Seat& seat) {
        return seat.box != without && box_of(seat.box).zone == zone && !is_silent(seat) &&
               !is_leaving(box_of(seat.box));
    };
    return !zone.empty() &&
           std::cmp_greater_equal(std::ranges::count_if(roster_.seats, is_neighbour), most_seats_in_a_zone) &&
           has_zones_to_spread_over(*shell_.newest());
}

Steward::Drawbacks Steward::drawbacks(BoxId box, BoxId without) const {
    return {.leaving = is_leaving(box_of(box)), .crowded = is_crowded(box, without), .lagging = is_down(box)};
}

Steward::Drawbacks Steward::drawbacks(const Seat& seat) const {
    Drawbacks found = drawbacks(seat.box, seat.box);
    found.mute = is_silent(seat) || peer(seat.box).hung_for > 0;
    return found;
}

// Of equals, not the steward's own.
const Seat& Steward::worst_seat() const {
    return *std::ranges::max_element(roster_.seats, {}, [&](const Seat& seat) {
        return std::tuple(drawbacks(seat), peer(seat.box).unanswered, seat.box != roster_.steward);
    });
}

std::optional<BoxId> Steward::best_candidate(BoxId without) const {
    const auto rank = [&](BoxId box) { return std::pair(peer(box).failures, drawbacks(box, without)); };
    std::optional<BoxId> best;
    for (const auto& [box, host] : peers_) {
        if (may_invite(box) && (!best || rank(box) < rank(*best))) best = box;
    }
    return best;
}

}  // namespace tandem::etcd
