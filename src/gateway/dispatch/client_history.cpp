#include "gateway/dispatch/client_history.hpp"

#include "gateway/dispatch/bookmark.hpp"
#include "gateway/dispatch/fan_out.hpp"

namespace tandem {
namespace {

// Only a mark that is further ahead is worth a question to every shard.
constexpr Duration usual_lead_of_a_mark = std::chrono::seconds(1);
constexpr std::size_t most_unreached_marks = 4096;

// A mark's fields, from its highest bits down. It fits a signed 64-bit integer, and rises with the time.
struct MarkFields {
    static constexpr std::uint64_t times = std::uint64_t{1} << 42U;
    static constexpr std::uint64_t origins = 512;
    static constexpr std::uint64_t counts = 64;
    // Lower marks are the bare `Map::history` of protocol 8.
    static constexpr std::uint64_t earliest_time = std::uint64_t{1} << 32U;

    std::uint64_t milliseconds = 0;
    std::uint64_t origin = 0;
    std::uint64_t forks = 0;  // It changes when an operator accepts a loss.
    std::uint64_t recoveries = 0;

    static std::uint64_t milliseconds_of(WallTime time) {
        const std::int64_t count = std::chrono::floor<std::chrono::milliseconds>(time.time_since_epoch()).count();
        return static_cast<std::uint64_t>(std::clamp<std::int64_t>(count, earliest_time, times - 1));
    }

    static MarkFields of(const Map& map) {
        return {0, map.origin % origins, accepted_losses_in(map) % counts, map.later.since_9.recoveries % counts};
    }

    static MarkFields in(HistoryMark mark) {
        return {mark / counts / counts / origins, mark / counts / counts % origins, mark / counts % counts,
                mark % counts};
    }

    [[nodiscard]] HistoryMark packed() const {
        return ((milliseconds * origins + origin) * counts + forks) * counts + recoveries;
    }
};

}  // namespace

void ClientHistory::on_map(const Map& map) {
    const MarkFields fields = MarkFields::of(map);
    // That entry may be among the lost ones, and a mark with the new count would claim that the logs still have it.
    if (fields.forks != MarkFields::in(timeless_mark_).forks) latest_committed_ = {};
    timeless_mark_ = fields.packed();
}

void ClientHistory::on_committed(WallTime time) {
    if (time > latest_committed_) latest_heard_at_ = calls_.now();
    latest_committed_ = std::max(latest_committed_, time);
    first_committed_ = std::min(first_committed_, time);
}

HistoryMark ClientHistory::mark() const {
    if (!calls_.map()) return 0;
    return timeless_mark_ + MarkFields{MarkFields::milliseconds_of(latest_committed_)}.packed();
}

ClientHistory::Verdict ClientHistory::judge(HistoryMark seen) const {
    using enum Verdict;
    if (seen == 0) return stands;
    if (!calls_.map()) return undecided;
    const Map& map = *calls_.map();
    const MarkFields theirs = MarkFields::in(seen);
    if (theirs.milliseconds < MarkFields::earliest_time) return seen <= map.history ? stands : box_is_behind;
    // Clients go on with a restored cluster, and after a loss that an operator has accepted. Their streams are reset.
    const MarkFields own = MarkFields::in(timeless_mark_);
    if (theirs.origin != own.origin) return stands;
    const std::uint64_t recoveries_since = (own.recoveries - theirs.recoveries) % MarkFields::counts;
    if (recoveries_since >= MarkFields::counts / 2) return box_is_behind;
    if (map.parting().recovery != 0 && recoveries_since > map.later.since_9.recoveries - map.parting().recovery)
        return of_former_cluster;
    const std::uint64_t time = theirs.milliseconds;
    if (theirs.forks != own.forks || time == MarkFields::earliest_time) return stands;
    if (is_ahead(seen)) return unreached_.contains(seen) ? is_lost : undecided;
    if (time >= MarkFields::milliseconds_of(first_committed_)) return stands;
    const auto is_around = [&](const LogPause& pause) {
        return MarkFields::milliseconds_of(pause.from) < time && time < MarkFields::milliseconds_of(pause.to);
    };
    if (!answered_.empty() && std::ranges::none_of(shared_pauses_, is_around)) return stands;
    return answered_.size() < calls_.shard_count() ? undecided : is_lost;
}

bool ClientHistory::is_ahead(HistoryMark seen) const {
    if (latest_committed_ == WallTime{}) return false;
    const WallTime expected = latest_committed_ + (calls_.now() - latest_heard_at_);
    return MarkFields::in(seen).milliseconds > MarkFields::milliseconds_of(expected + usual_lead_of_a_mark);
}

void ClientHistory::inquire(HistoryMark seen, std::function<void()> done) {
    inquiries_.push_back({seen, std::move(done)});
    ask_remaining_shards();
}

void ClientHistory::prepare() {
    if (calls_.map() && first_committed_ == WallTime::max() && answered_.empty()) ask_remaining_shards();
}

void ClientHistory::ask_remaining_shards() {
    if (std::exchange(is_asking_, true)) return;
    std::vector<ShardId> shards = gateway::every_shard(calls_);
    const bool asks_all = std::ranges::any_of(inquiries_, [&](const Inquiry& each) { return is_ahead(each.seen); });
    if (!asks_all) std::erase_if(shards, [&](ShardId shard) { return answered_.contains(shard); });
    for (Inquiry& inquiry : inquiries_) inquiry.awaits_round = !asks_all;
    const auto on_answer = [this](ShardId shard, const answer::Any& answer) {
        if (const auto* const listed = std::get_if<answer::Pauses>(&answer)) on_pauses(shard, listed->pauses);
    };
    gateway::ask_shards(calls_, shards, request::ListPauses{}, on_answer,
                        [this, asks_all](const auto& silent) { end_round(asks_all && silent.empty()); });
}

void ClientHistory::end_round(bool have_all_answered) {
    is_asking_ = false;
    if (unreached_.size() >= most_unreached_marks) unreached_.clear();
    for (const Inquiry& inquiry : inquiries_) {
        if (have_all_answered && !inquiry.awaits_round && is_ahead(inquiry.seen)) unreached_.insert(inquiry.seen);
    }
    end_inquiries();
    if (!inquiries_.empty()) ask_remaining_shards();
}

void ClientHistory::on_pauses(ShardId shard, const std::vector<LogPause>& pauses) {
    std::vector<LogPause> shared = answered_.empty() ? pauses : std::vector<LogPause>();
    for (const LogPause& known : shared_pauses_) {
        for (const LogPause& pause : pauses) {
            const LogPause both{std::max(known.from, pause.from), std::min(known.to, pause.to)};
            if (both.from < both.to) shared.push_back(both);
        }
    }
    shared_pauses_ = std::move(shared);
    answered_.insert(shard);
    end_inquiries();
}

void ClientHistory::end_inquiries() {
    const bool is_asking = is_asking_;
    for (Inquiry& inquiry : std::exchange(inquiries_, {})) {
        const bool can_wait = is_asking || (inquiry.awaits_round && is_ahead(inquiry.seen));
        if (can_wait && judge(inquiry.seen) == Verdict::undecided) {
            inquiries_.push_back(std::move(inquiry));
        } else {
            inquiry.done();
        }
    }
}

}  // namespace tandem
