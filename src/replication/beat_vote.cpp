#include "replication/beat_vote.hpp"

#include <algorithm>

namespace tandem {
namespace {

// A longer beat delays every message, and has more to run and to write, so it saves few commits from being late.
// It shortens the wait only where many are (journal/the-wait.md).
constexpr std::uint64_t tolerable_percent = 30;
constexpr std::uint64_t calm_percent = 22;
constexpr std::uint64_t far_too_many_percent = 60;
constexpr std::uint64_t hopeless_percent = 80;
constexpr std::uint64_t rounds_between_hopeless_tries = 240;

// Beyond this, a commit is better served by two short beats.
Duration longest_beat(Duration shortest) {
    return std::clamp(Duration{13'500}, shortest, 2 * shortest);
}

}  // namespace

void BeatVote::watch(ShardId shard, LogIndex index, Instant now) {
    if (!watched_) watched_ = Watched{shard, index, now};
}

std::optional<Duration> BeatVote::look(bool is_committed, Instant now) {
    if (!watched_ || (!is_committed && now - watched_->closed_at < round / 4)) return std::nullopt;
    ++own_.commits;
    own_.late_commits += watched_->has_missed_its_beat ? 1 : 0;
    const Duration time = now - std::exchange(watched_, std::nullopt)->closed_at;
    return is_committed ? time : std::chrono::hours(1);
}

std::optional<peer::BeatReport> BeatVote::end_beat(WallTime wall) {
    if (watched_) watched_->has_missed_its_beat = true;
    if (own_.round == round_at(wall)) return std::nullopt;
    peer::BeatReport report = std::exchange(own_, {.round = round_at(wall)});
    // Otherwise the lane has only now joined the beat, and what it has counted says nothing about that.
    if (++report.round != own_.round) return std::nullopt;
    report.beat = beat_;
    report.grows_from = grows_from_;
    return report;
}

void BeatVote::on(const peer::BeatReport& report) {
    constexpr std::size_t most_reports = 1024;
    if (!heard_.empty() && heard_.front().round != report.round) heard_.clear();
    if (heard_.size() < most_reports) heard_.push_back(report);
}

Duration BeatVote::beat(Duration shortest, WallTime wall) {
    if (!heard_.empty() && round_at(wall - round / 2) >= heard_.front().round) count_reports(shortest);
    return beat_ = std::clamp(beat_, shortest, longest_beat(shortest));
}

// It starts from the median of the lanes' beats and not from its own, which brings a stray lane back into step.
void BeatVote::count_reports(Duration shortest) {
    const auto middle = heard_.begin() + std::ssize(heard_) / 2;
    std::ranges::nth_element(heard_, middle, {}, &peer::BeatReport::beat);
    beat_ = std::clamp(middle->beat, shortest, longest_beat(shortest));
    std::uint64_t commits = 0;
    std::uint64_t late = 0;
    for (const peer::BeatReport& report : heard_) {
        commits += report.commits;
        late += report.late_commits;
        grows_from_ = std::max(grows_from_, report.grows_from);
    }
    const std::uint64_t this_round = heard_.front().round;
    grows_from_ = std::min(grows_from_, this_round + rounds_between_hopeless_tries);  // The clock may have gone back.
    if (100 * late > hopeless_percent * commits && (this_round < grows_from_ || beat_ == longest_beat(shortest))) {
        if (this_round >= grows_from_) grows_from_ = this_round + rounds_between_hopeless_tries;
        beat_ = shortest;
    } else if (100 * late > far_too_many_percent * commits) {
        beat_ += beat_ / 8;
    } else if (100 * late > tolerable_percent * commits) {
        beat_ += beat_ / 32;
    } else if (100 * late <= calm_percent * commits) {
        beat_ -= beat_ / (200 * late <= calm_percent * commits ? 16 : 32);
    }
    heard_.clear();
}

}  // namespace tandem
