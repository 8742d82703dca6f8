#include "io/etcd/seats.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/rare.hpp"
#include "cluster/coordinator/changes.hpp"
#include "cluster/map/map_codec.hpp"

namespace tandem::etcd {
namespace {

using namespace std::chrono_literals;

constexpr Duration steward_patience = 2500ms;
constexpr Duration leader_patience = 1500ms;  // Several elections.
constexpr Duration founding_patience = 20s;
constexpr Duration listening_time = 750ms;  // Long enough for a running box to dial again.
constexpr Duration hello_gap = 200ms;
constexpr Duration alarm_length = 1s;
constexpr Duration hearsay_length = 3s;  // Longer than a round of hellos.
constexpr Duration idle_gap = 250ms;
constexpr Duration rest_when_unfit = 10s;

}  // namespace

void Seats::on_frame(BoxId from, ByteView frame, Instant now) {
    const auto on_present = [&](const frame::Present& present) {
        if (steward_) steward_->on_present(from, present.standing);
    };
    const auto on_stopping = [&](frame::Stopping /*stopping*/) {
        if (steward_) steward_->on_stopping();
    };
    wire::for_each_frame<frame::Any>(
        frame, wire::Overloaded{[&](const frame::Announce& announce) { on_announce(from, announce.roster, now); },
                                [&](const frame::Hello& hello) { on_hello(from, hello.standing, now); },
                                [&](const frame::News& news) { on_roster(news.roster, now); },
                                [&](const frame::MapCopy& copy) { on_map_copy(copy.bytes); },
                                [&](const frame::Poll& poll) { on_poll(from, poll, now); },
                                [&](const frame::Vote& vote) { on_vote(from, vote, now); },
                                [&](const frame::Gone& gone) { on_gone(gone, now); },
                                [&](const frame::Deputize& deputize) { on_deputize(deputize, now); },
                                [&](const frame::VoteFromOtherFolder& other) {
                                    on_vote(from, other.vote, now, /*is_in_other_folder=*/true);
                                },
                                on_present, on_stopping});
}

void Seats::on_seat_status(const SeatStatus& status, Instant now) {
    if (knows_leader(now)) led_until_ = now + leader_patience;
    const MemberId started = seat_.member;
    seat_ = status;
    if (seat_.member == 0) seat_.member = started;
    if (!status.trouble.empty()) {
        trouble_ = status.trouble;
        unfit_until_ = now + rest_when_unfit;
    }
    if (status.state == SeatState::serving) unfit_until_ = {};
    if (!is_seated()) stopping_ = false;
    if (!roster_.seats.empty()) shell_.send(roster_.steward, frame::Present{standing(now)});
}

void Seats::on_members(const std::optional<std::vector<ListedMember>>& members, Instant now) {
    stepping_ = false;
    if (steward_ && !step_is_stale_) steward_->on_members(members, now);
    step_is_stale_ = false;
}

void Seats::on_reading(const StoreReading& reading, Instant now) {
    trust_.on_reading(reading, newest(), now);
}

bool Seats::permit_swap(Instant now) {
    swap_wanted_until_ = now + alarm_length;
    return !config_.site_etcd || trusts_site_etcd(now);
}

void Seats::name_gone(const std::vector<BoxId>& boxes, Instant now) {
    const frame::Gone gone{boxes};
    on_gone(gone, now);
    if (const Electorate rest = electorate(); !rest.boxes().empty()) shell_.send(rest.boxes().front(), gone);
}

Instant Seats::tick(Instant now) {
    const auto is_removed = [&](BoxId box) { return box >= boxes().size() || boxes()[box].state == BoxState::removed; };
    if (now >= gone_until_ || std::ranges::all_of(gone_, is_removed)) gone_.clear();
    if (fenced_ && age_of(shell_.newest()).founding >= promised_.founding) {
        fenced_ = false;
        shell_.fence(0);
        trust_.on_founding(now);
    }
    keep_seat(now);
    keep_office();
    Instant due = std::min({now + idle_gap, seek_steward(now), act_as_founder(now), seek_trust(now)});
    if (steward_ && !step_is_stale_) {
        due = std::min(due, steward_->tick(now));
        stepping_ = steward_->is_stepping();
    }
    return due;
}

bool Seats::has_quorum(Instant now) const {
    if (config_.site_etcd) return !trust_.is_away(now) && trusts_site_etcd(now);
    const bool leaderless = seat_.state == SeatState::serving && !standing(now).led;
    return now < steward_heard_until_ && roster_.founding >= latest_founding() && !leaderless;
}

bool Seats::can_pass_seat_on() const {
    const auto is_up = [&](const Seat& seat) {
        return !seat.learner && seat.box < boxes().size() && boxes()[seat.box].state == BoxState::up;
    };
    const bool has_successor =
        std::ranges::count_if(roster_.seats, is_up) < std::ranges::count(boxes(), BoxState::up, &Box::state);
    return is_seated() && (steward_ || has_successor || roster_.seats.size() > most_seats);
}

bool Seats::is_needed_beside_silent_seats() const {
    const auto voters = std::ranges::count(roster_.seats, false, &Seat::learner);
    const auto heard = std::ranges::count_if(roster_.seats, [&](const Seat& seat) {
        return !seat.learner && std::ranges::count(roster_.unheard, seat.box) == 0;
    });
    return is_seated() && heard > 2 && 2 * (heard - 1) <= voters;
}

std::vector<BoxId> Seats::cut_off_seats() const {
    std::vector<BoxId> cut_off = roster_.unheard;
    // The map knows of a cut before the steward does.
    for (const Seat& seat : roster_.seats) {
        if (seat.box != roster_.steward && seat.box < boxes().size() &&
            boxes()[seat.box].fault == BoxFault::unreachable)
            cut_off.push_back(seat.box);
    }
    return cut_off;
}

// After an outage a seat can go on answering its host, even as the leader, while it hears no other seat.
MemberId Seats::live_member() const {
    const bool is_behind = seat_.state == SeatState::serving && seat_.term < roster_.term;
    return is_alive(seat_.state) && !is_behind ? seat_.member : 0;
}

const std::vector<Box>& Seats::boxes() const {
    return newest() ? newest()->boxes : config_.first_map.boxes;
}

void Seats::on_roster(const Roster& roster, Instant now) {
    if (roster.founding < latest_founding() || roster.age() <= roster_.age()) return;
    roster_ = roster;
    shell_.use_roster(roster_);
    const bool listed = std::ranges::find(roster_.seats, seat_.member, &Seat::member) != roster_.seats.end();
    if (!listed) stop_seat();
    keep_seat(now);
}

void Seats::on_announce(BoxId from, const Roster& roster, Instant now) {
    on_roster(roster, now);
    if (roster.age() == roster_.age()) steward_heard_until_ = now + steward_patience;
    if (roster.founding < roster_.founding) {
        TANDEM_RARE("steward of an earlier etcd");
        shell_.send(from, frame::News{roster_});
    }
    shell_.send(from, frame::Present{standing(now)});
    if (departs_ && is_needed_beside_silent_seats()) shell_.send(from, frame::Stopping{});
}

void Seats::on_hello(BoxId from, const Standing& other, Instant now) {
    offer_map(from, other.map);
    if (other.had_map) told_of_past_until_ = now + hearsay_length;
    if (!roster_.seats.empty()) shell_.send(from, frame::News{roster_});
    if (other.map > age_of(newest())) shell_.send(from, frame::Hello{standing(now)});
    const bool leaderless = other.seat != SeatState::none && !other.led;
    if (leaderless || other.promised.founding > roster_.founding) alarmed_until_ = now + alarm_length;
}

void Seats::on_poll(BoxId from, const frame::Poll& poll, Instant now) {
    const bool from_removed = from < boxes().size() && boxes()[from].state == BoxState::removed;
    if (poll.founding > latest_founding() && !from_removed) {
        promised_ = {.founding = poll.founding, .founder = from};
        fenced_ = true;
        shell_.fence(poll.founding);
        stop_seat();
    }
    offer_map(from, poll.map);
    const frame::Vote vote{.round = poll.round, .standing = standing(now)};
    const bool is_in_other_folder =
        config_.is_in_other_folder && newest() && !newest()->has_admitted(config_.self, config_.incarnation);
    is_in_other_folder ? shell_.send(from, frame::VoteFromOtherFolder{vote}) : shell_.send(from, vote);
}

void Seats::on_vote(BoxId from, const frame::Vote& vote, Instant now, bool is_in_other_folder) {
    founder_.on_vote(from, vote, is_in_other_folder);
    if (config_.site_etcd) trust_.on_standing(from, vote.standing, start_of_round(vote.round), newest(), now);
}

void Seats::on_gone(const frame::Gone& gone, Instant now) {
    gone_ = {gone.boxes.begin(), gone.boxes.end()};
    gone_until_ = now + alarm_length;
}

void Seats::on_deputize(const frame::Deputize& deputize, Instant now) {
    if (!deputize.gone.boxes.empty()) on_gone(deputize.gone, now);
    deputy_until_ = alarmed_until_ = now + alarm_length;
}

void Seats::on_map_copy(ByteView bytes) {
    MapPtr map = decode_map(bytes);
    if (map && map->is_foreign_to(config_.self, newest().get())) return;
    if (age_of(map) > age_of(newest())) copy_ = std::move(map);
    shell_.on_map(bytes);
}

void Seats::offer_map(BoxId to, MapAge theirs) {
    if (age_of(newest()) > theirs && !newest()->has_removed(to)) shell_.send(to, frame::MapCopy{encode_map(*newest())});
}

void Seats::keep_seat(Instant now) {
    const bool founds_in_vain = seat_.member == 0 && now >= founding_until_;
    const bool is_removed = config_.self < boxes().size() && boxes()[config_.self].state == BoxState::removed;
    if (seat_founding_ < latest_founding() || founds_in_vain || is_removed) stop_seat();
    if (is_seated() || roster_.founding < latest_founding()) return;
    const auto mine = std::ranges::find(roster_.seats, config_.self, &Seat::box);
    if (mine == roster_.seats.end() || mine->invited != config_.incarnation || mine->member == seat_.member) return;
    start_seat({.founding = roster_.founding, .seats = roster_.seats, .cut_off = cut_off_seats()}, mine->member, now);
}

void Seats::start_seat(const SeatStart& start, MemberId member, Instant now) {
    seat_ = {.state = SeatState::starting, .member = member};
    seat_founding_ = start.founding;
    led_until_ = now + leader_patience;
    shell_.start_seat(start);
}

void Seats::stop_seat() {
    if (!is_seated() || stopping_) return;
    stopping_ = true;
    shell_.stop_seat();
}

void Seats::keep_office() {
    const bool leads = !stopping_ && seat_.state == SeatState::serving && seat_.leader == seat_.member;
    if (steward_ && (!leads || steward_->term() != seat_.term)) {
        steward_.reset();
        step_is_stale_ = stepping_;
    }
    if (leads && !steward_) {
        steward_.emplace(Roster{.founding = seat_founding_, .term = seat_.term, .steward = config_.self}, shell_);
    }
}

// Few, so that a large cluster without etcd does not open a link between every two boxes. The second goes round,
// because this box's idea of the first box may come from an old disk.
std::vector<BoxId> Seats::few_boxes(std::size_t turn) const {
    const std::vector<BoxId> all = electorate().boxes();
    if (all.empty()) return {};
    return {all.front(), all[(config_.self + 1 + turn % (2 * most_seats)) % all.size()]};
}

Instant Seats::seek_steward(Instant now) {
    if (has_quorum(now)) return Instant::max();
    if (now < next_hello_) return next_hello_;
    next_hello_ = now + hello_gap;
    for (const BoxId box : few_boxes(hellos_++)) shell_.send(box, frame::Hello{standing(now)});
    return next_hello_;
}

// The founder and the coordinator ask every box. The others learn from those two.
Instant Seats::seek_trust(Instant now) {
    if (!config_.site_etcd || !newest() || fenced_ || founder_.is_fencing() || trusts_site_etcd(now))
        return Instant::max();
    if (now < next_inquiry_) return next_inquiry_;
    next_inquiry_ = now + hello_gap;
    for (const BoxId box : now < swap_wanted_until_ ? electorate().boxes() : few_boxes(inquiries_++))
        shell_.send(box, frame::Poll{.round = round_starting(now), .map = age_of(newest())});
    return next_inquiry_;
}

Instant Seats::act_as_founder(Instant now) {
    const bool needed = !has_quorum(now) || now < alarmed_until_ || !gone_.empty() || founder_.is_fencing();
    const bool founding = is_seated() && seat_founding_ > roster_.founding && now < founding_until_;
    listening_until_ = std::min(listening_until_, now + listening_time);
    const bool is_wanted = needed && !founding && (newest() || now >= listening_until_);
    if (!is_wanted) {
        founder_.give_up();
        return Instant::max();
    }
    const Founder::Survey survey{
        .electorate = electorate(), .map = age_of(newest()), .latest = roster_.founding, .ordered = !gone_.empty()};
    const std::vector<BoxId>& line = survey.electorate.boxes();
    const bool is_called =
        std::ranges::count(line, config_.self) > 0 && (line.front() == config_.self || now < deputy_until_);
    if (!is_called || now < unfit_until_ || site_etcd_is_away(now)) {
        founder_.give_up();
        const bool awaits_first_reading = config_.site_etcd && now < listening_until_;
        if (!is_called || awaits_first_reading || line.back() == config_.self) return Instant::max();
        return deputize(*std::next(std::ranges::find(line, config_.self)), now);
    }
    if (const auto ballot = founder_.tick(survey, now); ballot && *ballot == latest_founding()) found(*ballot, now);
    // A deputy calls no further one, or every box would soon be polling every other for one that is really absent.
    if (const auto stand_in = founder_.stand_in(); stand_in && line.front() == config_.self) deputize(*stand_in, now);
    return std::max(founder_.due(), now + 1ms);
}

Instant Seats::deputize(BoxId deputy, Instant now) {
    if (now >= next_deputizing_) {
        next_deputizing_ = now + hello_gap;
        shell_.send(deputy, frame::Deputize{{{gone_.begin(), gone_.end()}}});
    }
    return next_deputizing_;
}

void Seats::found(Founding founding, Instant now) {
    Map map = newest() ? *newest() : config_.first_map;
    if (!newest()) map.origin = config_.incarnation;
    // Ballots that came to nothing leave gaps, and the map's version must follow its founding.
    map.founding = founding - 1;
    if (founding > 1) map = refounded(std::move(map));
    map.founding = founding;
    if (founding > 1) map.since_10().founding_id = config_.incarnation + founding;
    if (founder_.has_founded_on_copies()) {
        shell_.note("every box has a copy of its data folder, which may be old, so plain ids jump ahead");
        map.since_10().start_on_copies = config_.incarnation;
        map.since_10().epochs_on_copies.clear();
        for (const ShardPlan& plan : map.shards) map.since_10().epochs_on_copies.push_back(plan.epoch);
    }
    if (!gone_.empty()) {
        change::Recover recover;
        for (const BoxId box : gone_) {
            if (box < map.boxes.size() && map.boxes[box].state != BoxState::removed) {
                recover.gone.push_back(map.boxes[box].name);
            }
        }
        if (const auto refusal = apply_change(map, recover)) return shell_.note("etcd: cannot recover: " + *refusal);
    }
    shell_.note(fmt::format("etcd: founding number {}, with map {}", founding, map.version));
    founding_until_ = now + founding_patience;
    start_seat({.founding = founding,
                .seats = {{.box = config_.self}},
                .first_map = std::make_shared<const std::string>(encode_map(map))},
               0, now);
}

const MapPtr& Seats::newest() const {
    return age_of(copy_) > age_of(shell_.newest()) ? copy_ : shell_.newest();
}

Founding Seats::latest_founding() const {
    return std::max({promised_.founding, roster_.founding, age_of(newest()).founding});
}

// A learner never campaigns, so it names its last leader for ever. Only a leader, which steps down by itself, or a
// steward that is still heard, shows that there is one.
bool Seats::knows_leader(Instant now) const {
    return seat_.leader != 0 && (seat_.leader == seat_.member || now < steward_heard_until_);
}

Standing Seats::standing(Instant now) const {
    return {.incarnation = config_.incarnation,
            .promised = promised_,
            .map = age_of(newest()),
            .had_map = config_.had_map,
            .member = seat_.member,
            .seat = seat_.state,
            .led = config_.site_etcd ? has_quorum(now) : is_seated() && (knows_leader(now) || now < led_until_)};
}

}  // namespace tandem::etcd
