#include "io/etcd/founder.hpp"

#include <algorithm>

#include "base/rare.hpp"

namespace tandem::etcd {
namespace {

using namespace std::chrono_literals;

constexpr Duration poll_gap = 100ms;
constexpr Duration fence_gap = 10ms;
constexpr Duration longest_round = 2s;  // Older answers are too stale to stop seats by.
constexpr Duration wait_for_stragglers = 1s;
constexpr std::size_t rounds_for_a_stand_in = 2;

}  // namespace

void Founder::on_vote(BoxId from, const frame::Vote& vote, bool is_in_other_folder) {
    if (vote.round != round_) return;
    votes_[from] = vote.standing;
    is_in_other_folder_[from] = is_in_other_folder;
}

std::optional<Founding> Founder::tick(const Survey& survey, Instant now) {
    if (is_fencing() && survey.latest >= ballot_) give_up();  // Another box has founded meanwhile.
    if (now >= round_end_) {
        note_unfinished_round(survey);
        begin_round(now);
    }
    excuse_absent(survey, now);
    if (missing(survey).empty()) {
        unfinished_rounds_ = 0;
        stand_in_.reset();
        std::erase_if(votes_,
                      [&](const auto& vote) { return std::ranges::count(survey.electorate.boxes(), vote.first) == 0; });
        if (!is_fencing()) {
            ballot_ = choose_ballot(survey);
            if (!is_fencing()) excused_.clear();
        } else if (check_fence(survey)) {
            const Founding founding = ballot_;
            has_founded_on_copies_ =
                std::ranges::all_of(votes_, [&](const auto& vote) { return is_in_other_folder_[vote.first]; });
            give_up();
            return founding;
        }
        begin_round(now);
        next_poll_ = now + (is_fencing() ? fence_gap : poll_gap);
    }
    if (now >= next_poll_) {
        next_poll_ = now + poll_gap;
        for (const BoxId box : missing(survey)) {
            shell_.send(box, frame::Poll{.round = round_, .founding = ballot_, .map = survey.map});
        }
    }
    return std::nullopt;
}

void Founder::give_up() {
    ballot_ = 0;
    votes_.clear();
    fenced_.clear();
    excused_.clear();
    unfinished_rounds_ = 0;
    stand_in_.reset();
    round_end_ = {};
}

void Founder::note_unfinished_round(const Survey& survey) {
    std::vector<BoxId> others = survey.electorate.boxes();
    std::erase_if(others, [&](BoxId box) { return box == self_ || !votes_.contains(box); });
    stand_in_.reset();
    if (!others.empty()) stand_in_ = others[unfinished_rounds_++ / rounds_for_a_stand_in % others.size()];
}

void Founder::begin_round(Instant now) {
    round_ = std::max(round_ + 1, round_starting(now));
    round_end_ = now + longest_round;
    votes_.clear();
}

void Founder::excuse_absent(const Survey& survey, Instant now) {
    if (!survey.electorate.can_do_without(excused_)) excused_.clear();
    if (now < round_end_ - longest_round + wait_for_stragglers) return;
    std::set<BoxId> absent = excused_;
    for (const BoxId box : missing(survey)) absent.insert(box);
    if (survey.electorate.can_do_without(absent)) excused_ = std::move(absent);
}

std::vector<BoxId> Founder::missing(const Survey& survey) const {
    std::vector<BoxId> boxes = survey.electorate.boxes();
    std::erase_if(boxes, [&](BoxId box) { return votes_.contains(box) || excused_.contains(box); });
    return boxes;
}

// Zero if things are better left as they are. This is a matter of speed only: the fence is what makes a founding safe.
Founding Founder::choose_ballot(const Survey& survey) const {
    const Founding latest = std::max(survey.latest, survey.map.founding);
    Founding promised = 0;
    bool led = false;
    for (const auto& [box, standing] : votes_) {
        // The newer map may name boxes that have not been asked.
        if (standing.map > survey.map) return 0;
        if (standing.had_map && survey.map == MapAge{}) return 0;
        promised = std::max(promised, standing.promised.founding);
        led = led || standing.led;
    }
    // A box that promised a founding which never came is deaf to the present etcd, and only a new one can free it.
    if (led && promised <= latest && !survey.ordered) return 0;
    return std::max(latest, promised) + 1;
}

bool Founder::check_fence(const Survey& survey) {
    const Ballot mine{.founding = ballot_, .founder = self_};
    bool fenced = true;
    bool steady = true;
    for (const auto& [box, standing] : votes_) {
        if (standing.promised != mine || standing.map.founding >= ballot_) {
            TANDEM_RARE("etcd founder outbid");
            give_up();
            return false;
        }
        fenced = fenced && standing.seat == SeatState::none && standing.map <= survey.map;
        const auto before = fenced_.find(box);
        steady = steady && before != fenced_.end() && before->second.incarnation == standing.incarnation;
    }
    fenced_ = fenced ? votes_ : Votes{};
    return fenced && steady;
}

}  // namespace tandem::etcd
