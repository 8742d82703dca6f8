#include "control/status_rounds.hpp"

#include "base/box_ids.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration round_patience = 250ms;
constexpr Duration gap_between_rounds = 30ms;  // While an earlier one is open.
constexpr Duration straggler_after = 30ms;
constexpr Duration own_lateness_that_counts = 30ms;
constexpr Duration grace_after_own_lateness = 100ms;
// A ping may open a link, and hundreds of handshakes would hold up the heartbeats.
constexpr std::size_t most_pinged_stragglers = 16;

}  // namespace

void StatusRounds::add(ClusterView view, std::function<void(std::string)> asker, Instant now) {
    if (rounds_.empty() || rounds_.back().number != 0) rounds_.emplace_back().deadline = now + round_patience;
    rounds_.back().view = std::move(view);
    rounds_.back().askers.push_back(std::move(asker));
}

void StatusRounds::on_figures(BoxId from, std::uint64_t round, const BoxFigures& figures) {
    for (OpenRound& open : rounds_) {
        if (open.number == round && open.awaited.erase(from) > 0) open.figures[from] = figures;
    }
}

void StatusRounds::on_load(BoxId from, std::uint64_t round, const LoadFigures& load) {
    for (OpenRound& open : rounds_) {
        if (open.number == round && open.awaited.contains(from)) open.view.loads[from] = load;
    }
}

void StatusRounds::on_work(BoxId from, std::uint64_t round, const std::string& json) {
    for (OpenRound& open : rounds_) {
        if (open.number == round && open.awaited.contains(from)) open.view.work[from] = json;
    }
}

void StatusRounds::on_refused(BoxId box) {
    for (OpenRound& open : rounds_) open.awaited.erase(box);
}

Instant StatusRounds::tick(Instant now) {
    const bool is_late = now > due_ && now - due_ >= own_lateness_that_counts;
    due_ = Instant::max();
    for (auto round = rounds_.begin(); round != rounds_.end();) {
        // The others are not to blame for the time in which this thread did not run.
        if (is_late && round->deadline < now + grace_after_own_lateness && !std::exchange(round->was_prolonged, true))
            round->deadline = now + grace_after_own_lateness;
        if (round->number == 0) {
            const Instant turn = last_asked_at_ + gap_between_rounds;
            if (rounds_.size() > 1 && now < turn) return due_ = std::min(due_, turn);
            ask(*round, now);
        }
        if (round->awaited.empty() || now >= round->deadline) {
            finish(*round);
            round = rounds_.erase(round);
        } else {
            due_ = std::min(due_, ping_stragglers(*round++, now));
        }
    }
    return due_;
}

// Without a quorum, the point of the status is to say exactly who is missing, so then every box is waited for.
void StatusRounds::ask(OpenRound& round, Instant now) {
    round.number = ++last_number_;
    round.asked_at = last_asked_at_ = now;
    const ClusterView& view = round.view;
    for (const BoxId box : box_ids(view.map->boxes.size())) {
        if (box == view.self || view.map->boxes[box].state == BoxState::removed) continue;
        if (view.quorum && !view.heard[box]) continue;
        round.awaited.insert(box);
        wiring_.ask(box, round.number);
    }
}

Instant StatusRounds::ping_stragglers(OpenRound& round, Instant now) const {
    if (const Instant due = round.asked_at + straggler_after; now < due) return std::min(due, round.deadline);
    if (round.awaited.size() <= most_pinged_stragglers && !std::exchange(round.has_pinged, true)) {
        for (const BoxId box : round.awaited) wiring_.ping(box, now);
    }
    return round.deadline;
}

void StatusRounds::finish(OpenRound& round) const {
    for (const BoxId box : round.awaited) {
        if (wiring_.answered_ping(box) >= round.asked_at) round.view.answered_only_ping.insert(box);
    }
    wiring_.finish(std::move(round));
}

}  // namespace tandem
