#include "replication/beat_vote.hpp"

#include <algorithm>

namespace tandem {
namespace {

// A reading crosses about three shards. With fewer late commits than the first of these, hardly any meets two.
constexpr std::uint64_t tolerable_percent = 6;
constexpr std::uint64_t calm_percent = 2;
constexpr std::uint64_t far_too_many_percent = 40;
constexpr std::uint64_t rounds_for_each_shortening = 2;

}  // namespace

void BeatVote::watch(ShardId shard, LogIndex index, Instant now) {
    if (!watched_) watched_ = Watched{shard, index, now};
}

void BeatVote::look(bool is_committed, Instant now) {
    if (!watched_) return;
    const bool is_beyond_any_beat = now - watched_->closed_at > longest_beat;
    if (!is_committed && !is_beyond_any_beat) return;
    ++own_.commits;
    own_.late_commits += watched_->has_missed_its_beat && !is_beyond_any_beat ? 1 : 0;
    watched_.reset();
}

std::optional<peer::BeatReport> BeatVote::end_beat(WallTime wall) {
    if (watched_) watched_->has_missed_its_beat = true;
    if (own_.round == round_at(wall)) return std::nullopt;
    peer::BeatReport report = std::exchange(own_, {.round = round_at(wall)});
    // Otherwise the lane has only now joined the beat, and what it has counted says nothing about that.
    if (++report.round != own_.round) return std::nullopt;
    report.beat = beat_;
    return report;
}

void BeatVote::on(const peer::BeatReport& report) {
    constexpr std::size_t most_reports = 1024;
    if (!heard_.empty() && heard_.front().round != report.round) heard_.clear();
    if (heard_.size() < most_reports) heard_.push_back(report);
}

Duration BeatVote::beat(Duration shortest, WallTime wall) {
    if (!heard_.empty() && round_at(wall - round / 2) >= heard_.front().round) count_reports(shortest);
    return beat_ = std::clamp(beat_, shortest, std::max(shortest, longest_beat));
}

// It starts from the median of the lanes' beats and not from its own, which brings a stray lane back into step.
void BeatVote::count_reports(Duration shortest) {
    const auto middle = heard_.begin() + std::ssize(heard_) / 2;
    std::ranges::nth_element(heard_, middle, {}, &peer::BeatReport::beat);
    beat_ = std::clamp(middle->beat, shortest, std::max(shortest, longest_beat));
    std::uint64_t commits = 0;
    std::uint64_t late = 0;
    for (const peer::BeatReport& report : heard_) {
        commits += report.commits;
        late += report.late_commits;
    }
    if (100 * late > far_too_many_percent * commits) {
        beat_ += beat_ / 8;
    } else if (100 * late > tolerable_percent * commits) {
        beat_ += beat_ / 32;
    } else if (100 * late <= calm_percent * commits && heard_.front().round % rounds_for_each_shortening == 0) {
        beat_ -= beat_ / (late == 0 ? 16 : 32);
    }
    heard_.clear();
}

}  // namespace tandem
