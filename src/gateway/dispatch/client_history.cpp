#include "gateway/dispatch/client_history.hpp"

#include "base/bounded_time.hpp"
#include "cluster/map/branching.hpp"
#include "gateway/dispatch/fan_out.hpp"

namespace tandem {
namespace {

// A box that has outlived the others may hear of their new run a little sooner or later than a shard does.
constexpr Duration time_for_a_map_to_spread = std::chrono::seconds(1);

// A mark's fields, from its highest bits down. It fits a signed 64-bit integer, and rises with the time.
struct MarkFields {
    static constexpr std::uint64_t times = std::uint64_t{1} << 42U;
    static constexpr std::uint64_t origins = 512;
    static constexpr std::uint64_t counts = Branch::runs;
    // Lower marks are the bare `Map::history` of protocol 8.
    static constexpr std::uint64_t earliest_time = std::uint64_t{1} << 32U;

    std::uint64_t milliseconds = 0;
    std::uint64_t origin = 0;
    std::uint64_t run = 0;  // Under protocol 10 it changes when an operator accepts a loss, and only then.
    std::uint64_t recoveries = 0;

    static std::uint64_t milliseconds_of(WallTime time) {
        const std::int64_t count = std::chrono::floor<std::chrono::milliseconds>(time.time_since_epoch()).count();
        return static_cast<std::uint64_t>(std::clamp<std::int64_t>(count, earliest_time, times - 1));
    }

    static MarkFields of(const Map& map) {
        return {0, map.origin % origins, present_branch(map).run, map.later.since_9.recoveries % counts};
    }

    static MarkFields in(HistoryMark mark) {
        return {mark / counts / counts / origins, mark / counts / counts % origins, mark / counts % counts,
                mark % counts};
    }

    [[nodiscard]] HistoryMark packed() const {
        return ((milliseconds * origins + origin) * counts + run) * counts + recoveries;
    }
};

}  // namespace

void ClientHistory::on_map(const Map& map) {
    const MarkFields fields = MarkFields::of(map);
    // A mark would claim that entry for the new run.
    if (fields.run != MarkFields::in(timeless_mark_).run) latest_committed_ = {};
    timeless_mark_ = fields.packed();
    if (std::exchange(branch_, present_branch(map).id) == present_branch(map).id) return;
    answered_.clear();
    spans_.clear();
}

void ClientHistory::on_committed(WallTime time) {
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
    if (time == MarkFields::earliest_time) return stands;
    if (theirs.run == own.run ? time >= MarkFields::milliseconds_of(first_committed_) : map.since_11().branches.empty())
        return stands;
    const auto has_it = [&](const Span& span) {
        return span.from <= time && time <= span.to && span.run.value_or(theirs.run) == theirs.run;
    };
    if (std::ranges::any_of(spans_, has_it)) return stands;
    return answered_.size() < calls_.shard_count() ? undecided : is_lost;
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
    std::erase_if(shards, [&](ShardId shard) { return answered_.contains(shard); });
    gateway::ask_shards(calls_, shards, request::ListBranches{}, std::bind_front(&ClientHistory::take, this),
                        [this](const auto& /*silent*/) {
                            is_asking_ = false;
                            end_inquiries();
                        });
}

void ClientHistory::take(ShardId shard, const answer::Any& answer) {
    if (const auto* const listed = std::get_if<answer::Branches>(&answer)) {
        if (listed->branches.empty()) return;
        add_spans(listed->branches);
        // Its word may prove a loss only if it knows of the same branches as this box.
        if (listed->branches.back().branch.id == branch_) answered_.insert(shard);
    } else if (const auto* const of_0_6 = std::get_if<answer::Pauses>(&answer)) {
        WallTime from;
        for (const LogPause& pause : of_0_6->pauses) add_span(std::exchange(from, pause.to), pause.from);
        add_span(from, WallTime::max());
        answered_.insert(shard);
    }
    end_inquiries();
}

void ClientHistory::add_spans(const LoggedBranches& branches) {
    bool is_first = true;
    for (const LoggedBranch& each : branches) {
        if (each.state != LoggedBranch::State::own) continue;
        // What came before the list is not known, and a loss that an operator has accepted turns nobody away.
        if (std::exchange(is_first, false) || each.branch.follows_loss) add_span({}, each.began);
        if (!each.has_entries()) continue;
        add_span(each.began, each.ended, each.branch.run);
        const WallTime began = bounded(each.began);
        add_span(began, std::min(each.ended, began + time_for_a_map_to_spread));
        if (each.ended != WallTime::max())
            add_span(std::max(began, bounded(each.ended) - time_for_a_map_to_spread), each.ended);
    }
}

// The shards' spans mostly overlap, so they take little room together.
void ClientHistory::add_span(WallTime from, WallTime to, std::optional<std::uint64_t> run) {
    Span added{MarkFields::milliseconds_of(from), MarkFields::milliseconds_of(to), run};
    std::erase_if(spans_, [&](const Span& known) {
        if (known.run != run || known.to < added.from || known.from > added.to) return false;
        added = {std::min(added.from, known.from), std::max(added.to, known.to), run};
        return true;
    });
    spans_.push_back(added);
}

void ClientHistory::end_inquiries() {
    const bool is_asking = is_asking_;
    for (Inquiry& inquiry : std::exchange(inquiries_, {})) {
        if (is_asking && judge(inquiry.seen) == Verdict::undecided) {
            inquiries_.push_back(std::move(inquiry));
        } else {
            inquiry.done();
        }
    }
}

}  // namespace tandem
