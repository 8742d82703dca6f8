#include "control/history/historian.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "control/history/incidents.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration near_failover = 3s;    // A box is taken out well after its shards have been taken over.
constexpr Duration longest_silence = 2s;  // A box whose gateways say nothing for longer was frozen.
constexpr Duration rate_lifetime = 2500ms;

// The step that `now` lies in, as far as it is known.
ChartSample sample_at(const std::vector<ChartSample>& samples, WallTime now, Duration step) {
    const WallTime at = now - now.time_since_epoch() % step;
    const auto found = std::ranges::lower_bound(samples, at, {}, &ChartSample::at);
    return found != samples.end() && found->at == at ? *found : ChartSample{at};
}

ClusterHistory samples_at(const ClusterHistory& history, WallTime now) {
    return {.fine = {sample_at(history.fine, now, ClusterHistory::fine_step)},
            .coarse = {sample_at(history.coarse, now, ClusterHistory::coarse_step)}};
}

}  // namespace

void Historian::add(const ClusterHistory& news) {
    take(news);
    untold_.merge(news);
}

void Historian::on_milestones(std::vector<Milestone> milestones, Moment now) {
    ClusterHistory news;
    if (std::ranges::count(milestones, "failover", &Milestone::kind) > 0) {
        keeps_every_wait_until_ = now.steady + near_failover;
        // As one period that reaches the failover, so that they are one incident. A short wait may be an ordinary one
        // from before the box failed, so it must not say when the incident began.
        for (const Period& wait : recent_waits_) {
            const WallTime from = wait.longest_wait >= long_wait ? wait.from : now.wall;
            if (wait.to > now.wall - near_failover) news.waits.push_back({from, now.wall, wait.longest_wait});
        }
        if (!news.waits.empty()) news.waits = {std::ranges::max(news.waits, {}, &Period::longest_wait)};
    }
    news.milestones = std::move(milestones);
    add(news);
}

void Historian::on_waits(const ClientWaits& waits, Moment now) {
    if (waits.refusing_since || now.steady - last_served_ > longest_silence) serving_since_.reset();
    if (waits.refusing_since) return;
    if (!serving_since_) serving_since_ = now;
    last_served_ = now.steady;
    add({.served = {{std::min(serving_since_->wall, now.wall), now.wall}}});

    Instant oldest = waits.oldest_request.value_or(now.steady);
    for (const auto& [shard, since] : waits.unanswered_since) oldest = std::min(oldest, since);
    note_wait(oldest, now.steady, now);
    note_wait(waits.longest_ended.made, waits.longest_ended.ended, now);
}

// While this box did not serve, its clients went to others. If none served, that is an outage, and is counted so.
void Historian::note_wait(Instant since, Instant until, Moment now) {
    const auto length =
        std::chrono::duration_cast<Duration>(until - std::max(since, serving_since_.value_or(now).steady));
    if (length <= 0s) return;
    const WallTime end = now.wall - std::chrono::duration_cast<Duration>(now.steady - until);
    const Period wait{end - length, end, length};
    while (!recent_waits_.empty() && recent_waits_.front().to < now.wall - near_failover) recent_waits_.pop_front();
    recent_waits_.push_back(wait);

    ClusterHistory news = samples_at(history_, now.wall);
    const bool is_longest = length > news.fine.front().longest_wait;
    news.fine.front().longest_wait = news.coarse.front().longest_wait = length;
    const bool is_kept = length >= long_wait || (is_longest && now.steady < keeps_every_wait_until_);
    if (is_kept) news.waits = {wait};
    if (is_longest || is_kept) add(news);
}

errand::TellHistory Historian::tell(std::uint64_t events_per_second) {
    const bool is_whole = disagreements_ >= most_disagreements;
    if (is_whole) {
        disagreements_ = 0;
        untold_ = history_;
    }
    return {++round_, std::exchange(untold_, {}), is_whole, events_per_second};
}

void Historian::on_answer(const errand::HistoryNews& answer) {
    take(answer.news);
    if (answer.round != round_ || untold_ != ClusterHistory{}) return;
    disagreements_ = answer.digest == digest() ? 0 : disagreements_ + 1;
}

errand::HistoryNews Historian::answer(BoxId from, const errand::TellHistory& told, Instant now) {
    rates_[from] = {now, told.events_per_second};
    take(told.news);
    // The others find by the digest that they lack what a whole copy brought.
    if (told.is_whole) return {told.round, history_, digest()};
    news_.front().merge(told.news);
    errand::HistoryNews answer{told.round, untold_, digest()};
    for (const ClusterHistory& news : news_) answer.news.merge(news);
    return answer;
}

void Historian::chart_throughput(Moment now) {
    std::erase_if(rates_, [&](const auto& rate) { return now.steady - rate.second.told > rate_lifetime; });
    ClusterHistory news = samples_at(history_, now.wall);
    for (ChartSample* const sample : {&news.fine.front(), &news.coarse.front()}) {
        ++sample->readings;
        for (const auto& [box, rate] : rates_) sample->rates += rate.events_per_second;
    }
    std::shift_right(news_.begin(), news_.end(), 1);
    news_.front() = {};
    add(news);
}

void Historian::take(const ClusterHistory& news) {
    history_.merge(news);
    digest_.reset();
}

wire::Fixed64 Historian::digest() {
    if (!digest_) digest_ = wire::Fixed64{hash64(wire::encode(history_))};
    return *digest_;
}

}  // namespace tandem
