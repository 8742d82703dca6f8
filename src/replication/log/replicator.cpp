#include "replication/log/replicator.hpp"

#include <algorithm>
#include <array>

#include "base/planted.hpp"
#include "base/protocol_11.hpp"
#include "base/rare.hpp"
#include "cluster/map/shard_edits.hpp"
#include "protocol/compact/lz4.hpp"

namespace tandem {
namespace {

// A member that is still reading its disk is spared a copy, unless commits have waited for it this long.
constexpr std::chrono::seconds wait_for_opening{1};
constexpr std::chrono::milliseconds spare_stands_in_for{250};
constexpr std::chrono::milliseconds vanguard_may_trail_for{500};
// For so long all followers share a jam, which shows whether one's own link is the narrow place.
constexpr std::chrono::milliseconds race_in_a_jam{100};
constexpr std::chrono::milliseconds link_counts_as_full_for{250};

LogIndex third_highest(std::array<LogIndex, most_members> indexes) {
    std::ranges::sort(indexes, std::greater<>{});
    return indexes[TANDEM_PLANTED("commit-on-two") ? 1 : copies_per_shard - 1];
}

std::size_t full_batch_bytes(const Tuning& tuning) {
    return std::min(tuning.kept_bytes, tuning.window_bytes) / 8;
}

// All primaries send a box its batches at the same moment, so that it needs one write for them. The boxes take turns.
std::int64_t batch_at(const LaneContext& lane, BoxId box) {
    constexpr int turns = 16;
    const Duration period = lane.tuning.spare_batch;
    const int turn = (7 * box + 4 * lane.self.lane) % turns;
    return (lane.wall.time_since_epoch() + period * turn / turns) / period;
}

// Long entries are compressed already.
bool are_worth_packing_together(ByteView entries, std::uint64_t count) {
    constexpr std::size_t fewest = 32;
    constexpr std::size_t longest_on_average = 512;
    return count >= fewest && entries.size() <= count * longest_on_average &&
           entries.size() <= peer::PackedAppend::most_plain_bytes;
}

}  // namespace

Replicator::Replicator(LaneContext& lane, Replica& replica, Term term, std::span<const Vote> votes,
                       const Replicator* renewed)
    : lane_(lane), replica_(replica), term_(term), first_of_term_(replica.log().last() + 1) {
    const Log& log = replica.log();
    // A wrong guess costs a round trip, since the first probe goes with the first entry.
    const LogIndex guess = log.unsettled_bytes() < lane.tuning.window_bytes ? log.committed() : log.last();
    const bool has_kept_a_burst = log.bytes_between(replica.kept_after(), log.committed()) > lane.tuning.kept_bytes;
    for (const Member& member : lane.plan_of(replica.shard()).members()) {
        if (member.box == lane.self.box) continue;
        const auto vote = std::ranges::find(votes, member.box, &Vote::box);
        const LogIndex start = vote == votes.end() ? guess : log.last_that_may_lead_to(vote->reach);
        followers_.push_back({.box = member.box, .sent = start, .window_start = start, .steady_since = lane.now});
        followers_.back().is_owed_a_burst = has_kept_a_burst;
        if (renewed == nullptr || (vote != votes.end() && vote->first_epoch > epoch_of(renewed->term_))) continue;
        const auto before = std::ranges::find(renewed->followers_, member.box, &Follower::box);
        if (before == renewed->followers_.end() || !before->has_matched) continue;
        followers_.back().sent = before->sent;
        followers_.back().window_start = before->window_start;
    }
    if (renewed == nullptr) return;
    renewed_ = {renewed->term_, renewed->first_of_term_, renewed->followers_};
    saved_ = renewed->saved_;
}

void Replicator::ship() {
    if (replica_.log().last() > replica_.log().committed()) stuck_since_ = std::min(stuck_since_, lane_.now);
    for (Follower& follower : followers_) {
        ship(follower);
        if (follower.probed_at == Instant{}) probe(follower);
    }
    const LogIndex last = replica_.log().last();
    if (std::exchange(watched_through_, last) != last && understudy() != nullptr)
        lane_.watched_commits.push_back({lane_.now, replica_.shard(), last});
}

Replicator::Follower* Replicator::understudy() {
    const auto batched = static_cast<std::size_t>(std::ranges::count_if(followers_, &Follower::is_batched));
    if (batched == 0 || followers_.size() - batched >= copies_per_shard) return nullptr;
    return &*std::ranges::find_if(followers_, &Follower::is_batched);
}

void Replicator::call_on_spare(LogIndex entry) {
    Follower* const spare = understudy();
    if (spare == nullptr || replica_.log().committed() >= entry) return;
    TANDEM_RARE("a spare is sent an entry whose commit is late");
    ship_through(*spare, replica_.log().last());
}

bool Replicator::waits_for_its_batch(const Follower& follower) const {
    const Log& log = replica_.log();
    if (!follower.is_batched || follower.window_start < log.base().index) return false;
    const bool commits_wait = stuck_since_ != Instant::max() && lane_.now - stuck_since_ > lane_.tuning.heartbeat;
    return !commits_wait && log.bytes_between(follower.sent, log.last()) < 2 * full_batch_bytes(lane_.tuning);
}

void Replicator::ship_batches() {
    const Log& log = replica_.log();
    for (Follower& follower : followers_) {
        if (!waits_for_its_batch(follower)) continue;
        const std::int64_t batch = batch_at(lane_, follower.box);
        const bool is_due = std::exchange(follower.batch, batch) != batch;
        if (is_due || log.bytes_between(follower.sent, log.last()) > full_batch_bytes(lane_.tuning))
            ship_through(follower, log.committed());
    }
}

void Replicator::choose_batched() {
    const auto is_prompt = [&](const Follower& follower) {
        const bool keeps_up = follower.held >= std::min(follower.sent, replica_.log().committed()) ||
                              lane_.now - follower.waiting_since < lane_.tuning.probe_after;
        return keeps_up && follower.unbroken && follower.held >= first_of_term_ &&
               !lane_.peers.misses(follower.box, lane_.now);
    };
    // Among zones the spare may be nearer than the members that would have to stand in for it.
    const auto is_near = [&](const Follower& follower) {
        return lane_.map->boxes[follower.box].zone == lane_.map->boxes[lane_.self.box].zone;
    };
    const bool can_batch = std::ranges::all_of(followers_, is_near) && std::ranges::all_of(followers_, is_prompt);
    const bool do_three_suffice = lane_.now >= spare_needed_until_ &&
                                  (lane_.peers.keeps_a_beat() || lane_.tuning.batches_every_spare_off_the_beat);
    const std::size_t least_prompt = copies_per_shard - (do_three_suffice ? 1 : 0);
    std::size_t prompt = followers_.size();
    for (auto follower = followers_.rbegin(); follower != followers_.rend(); ++follower) {
        follower->is_batched = can_batch && follower->only_logs() && prompt > least_prompt;
        prompt -= follower->is_batched ? 1 : 0;
    }
}

void Replicator::choose_who_gives_way() {
    const Log& log = replica_.log();
    const Tuning& tuning = lane_.tuning;
    const auto bytes_after = [&](LogIndex index) {
        return log.bytes_between(std::max(index, log.base().index), log.last());
    };
    const auto trails = [&](const Follower& one) {
        return bytes_after(one.sent) > bytes_after(log.committed()) + full_batch_bytes(tuning);
    };
    // In the members' order, so that those which execute are the ones that stay fit to take over.
    boost::container::static_vector<const Follower*, copies_per_shard - 1> first;
    for (const Follower& follower : followers_) {
        const bool keeps_up =
            !trails(follower) && bytes_after(follower.window_start) - bytes_after(follower.sent) < tuning.window_bytes;
        if (first.size() < first.capacity() && keeps_up && follower.unbroken &&
            !lane_.peers.misses(follower.box, lane_.now))
            first.push_back(&follower);
    }
    const auto has_full_link = [&](const Follower* one) {
        return one->link_full_at > lane_.now - link_counts_as_full_for;
    };
    const auto waits = [&](const Follower* one) { return one->sent < log.last(); };
    const bool is_jammed = first.size() == first.capacity() && std::ranges::all_of(first, has_full_link) &&
                           std::ranges::any_of(first, waits) && replica_.is_unbroken() &&
                           stuck_since_ > lane_.now - tuning.commit_patience;
    jammed_since_ = is_jammed ? std::min(jammed_since_, lane_.now) : Instant::max();
    for (Follower& follower : followers_) {
        // A link that is idle for a while must not keep the share which the others have taken meanwhile.
        if (has_full_link(&follower)) lane_.look_at_link_to(follower.box);
        const std::size_t lacks = bytes_after(follower.held);
        const bool has_lost = jammed_since_ <= lane_.now - race_in_a_jam || (is_jammed && trails(follower));
        follower.gives_way =
            has_lost && std::ranges::count(first, &follower) == 0 && lacks < tuning.most_kept_bytes() / 4 * 3;
        const bool catches_up =
            lacks > tuning.kept_bytes / 2 && !lane_.peers.misses(follower.box, lane_.now, tuning.settle);
        follower.is_owed_a_burst = follower.gives_way || (follower.is_owed_a_burst && catches_up);
    }
}

void Replicator::ship(Follower& follower) {
    if (!waits_for_its_batch(follower)) ship_through(follower, replica_.log().last());
}

void Replicator::ship_through(Follower& follower, LogIndex last) {
    const Log& log = replica_.log();
    if (follower.window_start < log.base().index) return;  // It must first say where it stands.
    if (follower.gives_way) return TANDEM_RARE("a follower gives way on full links");
    LogIndex through = follower.sent;
    const std::size_t unpaced = lane_.unpaced_bytes_to(follower.box);
    const auto has_room = [&] {
        const std::size_t unanswered = log.bytes_between(follower.window_start, through);
        if (unanswered >= lane_.tuning.window_bytes) return false;
        if (unanswered < unpaced || lane_.look_at_link_to(follower.box).has_room()) return true;
        follower.link_full_at = lane_.now;
        return false;
    };
    if (through >= last || !has_room()) return;
    // After a blackout every shard has a full window to send. What waits now goes with the next sweep.
    if (lane_.ports.is_congested({follower.box, lane_.self.lane}))
        return TANDEM_RARE("entries wait for a congested link");
    for (; through < last && has_room(); through = through + 1)
        lane_.link_paces[follower.box].on_given(log.bytes_between(through, through + 1));
    send_entries(follower, through);
}

void Replicator::ship_rest_to(BoxId successor) {
    const Log& log = replica_.log();
    const auto follower = std::ranges::find(followers_, successor, &Follower::box);
    if (follower == followers_.end() || follower->sent < log.base().index || follower->sent >= log.last()) return;
    TANDEM_RARE("a successor is sent the rest of the log");
    send_entries(*follower, log.last());
}

void Replicator::send_entries(Follower& follower, LogIndex through) {
    const Log& log = replica_.log();
    if (follower.window_start == follower.sent) follower.waiting_since = lane_.now;
    Buffer joined;
    const ByteView entries = log.between(follower.sent, through, joined);
    peer::Append append{replica_.shard(), term_, log.committed(), kept(), hold_back(follower), entries};
    const bool catches_up = !follower.is_batched && follower.sent < log.committed();
    if (Buffer block; catches_up && lane_.map->protocol >= since::packed_frames &&
                      are_worth_packing_together(entries, through - follower.sent) &&
                      compact::put_lz4(entries, block)) {
        TANDEM_RARE("missed entries are compressed together");
        append.entries = block.view();
        lane_.send(follower.box, peer::PackedAppend{append, entries.size()});
        lane_.link_paces[follower.box].on_spared(entries.size() - block.size());
    } else {
        lane_.send(follower.box, append);
    }
    follower.sent = through;
    follower.appended_since_sweep = true;
}

Replicator::Follower* Replicator::heed(BoxId from, Term term, LogIndex held, bool unbroken) {
    const auto follower = std::ranges::find(followers_, from, &Follower::box);
    // A backup may answer long after the term has ended. That answer proves nothing now.
    if (term != term_ || follower == followers_.end() || held > replica_.log().last()) {
        ++lane_.figures.frames_dropped;
        return nullptr;
    }
    if (held < follower->held) return &*follower;
    if (held > follower->held) follower->waiting_since = lane_.now;
    lane_.new_petition |= std::exchange(follower->unbroken, unbroken) != unbroken;
    follower->has_matched = follower->has_matched || held != LogIndex{};
    follower->held = held;
    follower->window_start = std::max(follower->window_start, held);
    follower->sent = std::max(follower->sent, held);
    const LogIndex committed_before = replica_.log().committed();
    advance_commit();
    if (follower->is_batched && replica_.log().committed() > committed_before) {
        spare_needed_until_ = lane_.now + spare_stands_in_for;
        choose_batched();
    }
    return &*follower;
}

void Replicator::take_late(BoxId from, const peer::Ack& ack) {
    const auto follower = std::ranges::find(renewed_->followers, from, &Follower::box);
    if (follower == renewed_->followers.end() || ack.held < follower->held || ack.held >= first_of_term_) return;
    TANDEM_RARE("an answer to a renewed term counts");
    follower->held = ack.held;
    follower->unbroken = ack.unbroken;
    advance_commit();
}

void Replicator::on(BoxId from, const peer::Ack& ack) {
    if (renewed_ && ack.term == renewed_->term) return take_late(from, ack);
    if (Follower* follower = heed(from, ack.term, ack.held, ack.unbroken)) ship(*follower);
}

void Replicator::on(BoxId from, const peer::Status& status, bool is_hurried) {
    Follower* follower = heed(from, status.term, status.held, status.unbroken);
    if (follower == nullptr) return;
    follower->readiness = status.readiness;
    follower->lacks_room = status.lacks_room;
    if (status.lacks_room) follower->steady_since = lane_.now;
    follower->knows_committed = status.committed;
    follower->executed = status.executed;
    follower->is_hurried = is_hurried;
    follower->fault = status.fault;
    follower->differs = status.difference.has_value();
    if (status.difference) follower->difference = *status.difference;
    choose_vanguard();
    lane_.has_election |= replica_.state() == Replica::State::reading;  // This backup may now be fit to take over.
    if (status.missed && *status.missed >= follower->resent_at) rewind(*follower, status);
    ship(*follower);
}

void Replicator::rewind(Follower& follower, const peer::Status& status) {
    const Log& log = replica_.log();
    const bool is_opening = status.readiness == peer::Readiness::opening;
    if (is_opening && (stuck_since_ == Instant::max() || lane_.now - stuck_since_ < wait_for_opening)) return;
    const LogIndex common = log.last_that_may_lead_to(status.candidate);
    const bool is_out_of_reach =
        is_opening || log.position_at(common) > status.candidate || common > status.candidate.index;
    // One whose disk has yet to take what it was sent would only pile up more.
    if (is_out_of_reach && follower.has_matched && status.held < status.candidate.index) return;
    TANDEM_RARE("entries resent after a probe");
    follower.sent = is_out_of_reach ? log.committed() : std::max(common, follower.held);
    follower.window_start = std::clamp(follower.window_start, log.base().index, follower.sent);
    if (is_out_of_reach || !follower.has_matched) follower.window_start = follower.sent;
    follower.resent_at = lane_.now + Duration{1};
    if (is_out_of_reach) probe(follower, true);
}

void Replicator::keep_what_members_lack(LogIndex held_by_all) {
    const Log& log = replica_.log();
    LogIndex after = replica_.kept_after();
    // What a dropped member lacks is not known, so all is kept from when it left until a term has it again.
    const ShardPlan& plan = lane_.plan_of(replica_.shard());
    if (!lacks_a_former_member(*lane_.map, plan) && plan.epoch == epoch_of(term_)) after = std::max(after, held_by_all);
    // While acknowledgements wait for a member, dropping what it lacks would make it begin its copy again.
    if (std::ranges::none_of(followers_, &Follower::is_owed_a_burst))
        after = std::max(after, std::min(log.first_within(lane_.tuning.kept_bytes, after), saved_));
    replica_.keep_after(after);
}

// Older entries count only behind one of this term. A claim trusts the latest term that it finds, and without this an
// abandoned branch on some disk could outrank them.
Replicator::OnThree Replicator::on_three(const Followers& followers, LogIndex first) const {
    const Log& log = replica_.log();
    std::array<LogIndex, most_members> held{TANDEM_PLANTED("no-sync") ? log.last() : log.durable()};
    std::array<LogIndex, most_members> unbroken{replica_.is_unbroken() ? log.durable() : LogIndex{}};
    for (std::size_t place = 0; place < followers.size(); ++place) {
        held[place + 1] = followers[place].held;
        unbroken[place + 1] = followers[place].unbroken ? followers[place].held : LogIndex{};
    }
    const auto if_of_the_term = [&](LogIndex index) { return index >= first ? index : LogIndex{}; };
    return {if_of_the_term(third_highest(held)), if_of_the_term(third_highest(unbroken))};
}

void Replicator::advance_commit() {
    const Log& log = replica_.log();
    const OnThree own = on_three(followers_, first_of_term_);
    const OnThree earlier = renewed_ ? on_three(renewed_->followers, renewed_->first) : OnThree{};
    lane_.new_petition |= !is_settled() && own.unbroken != LogIndex{};
    saved_ = std::max({saved_, own.unbroken, earlier.unbroken});
    if (is_settled()) renewed_.reset();
    LogIndex held_by_all = log.durable();
    for (const Follower& follower : followers_) held_by_all = std::min(held_by_all, follower.held);
    keep_what_members_lack(held_by_all);
    const LogIndex committed = std::max(own.held, earlier.held);
    if (committed <= log.committed()) return;
    if (stuck_since_ != Instant::max())
        lane_.figures.longest_commit = std::max(lane_.figures.longest_commit, lane_.now - stuck_since_);
    stuck_since_ = committed < log.last() ? lane_.now : Instant::max();
    lane_.new_petition |= !term_has_committed();
    const LogIndex verdict = replica_.latest_verdict();
    const bool has_fault_committed = replica_.fault() && replica_.fault()->step.index > log.committed();
    replica_.commit_through(committed);
    if (has_fault_committed || replica_.latest_verdict() != verdict) probe_all();
}

bool Replicator::waits_for_links(LogIndex entry) const {
    const auto is_clear = [&](const Follower& follower) {
        return follower.sent >= entry && lane_.look_at_link_to(follower.box).has_room();
    };
    return std::cmp_less(std::ranges::count_if(followers_, is_clear), copies_per_shard - 1);
}

// If no disk has the entry, they are all slow, and a copy would only add to their work.
bool Replicator::wants_another_member() const {
    const Map& map = *lane_.map;
    if (followers_.size() + 1 >= map.members_per_shard()) return false;
    if (lane_.lacks_disk_room_for(replica_.shard())) return true;
    // Where boxes often stall and go on, a copy would only lengthen their stalls.
    Duration patience{};
    for (const Follower& follower : followers_) patience = std::max(patience, lane_.peers.patience_with(follower.box));
    const Duration least = lane_.tuning.commit_patience;
    if (stuck_since_ > lane_.now - std::clamp(4 * patience, least, 4 * least)) return false;
    const Log& log = replica_.log();
    const auto has_it = [&](const Follower& follower) { return follower.held > log.committed(); };
    return log.durable() > log.committed() || std::ranges::any_of(followers_, has_it);
}

// Not one that is still catching up, since a failed primary waits for its word. Nor the shard's home, which is the best
// box to take over.
void Replicator::choose_vanguard() {
    const auto drawbacks = [&](const Follower& follower) {
        // Only after a fault, since a vanguard runs ahead of the transcripts, and each backup would in turn.
        const bool delays_verdict = replica_.fault() && follower.readiness == peer::Readiness::behind;
        return std::pair(delays_verdict || follower.behind_since < lane_.now - vanguard_may_trail_for,
                         follower.box == lane_.plan_of(replica_.shard()).home);
    };
    const Follower* best = nullptr;
    for (const Follower& follower : followers_) {
        if (lane_.peers.misses(follower.box, lane_.now)) continue;
        if (follower.fault && follower.knows_committed >= replica_.latest_verdict()) return vanguard_.reset();
        if (follower.is_live() && (best == nullptr || drawbacks(follower) < drawbacks(*best))) best = &follower;
    }
    vanguard_ = best == nullptr ? std::nullopt : std::optional(best->box);
}

// Entries of earlier terms are not held back, or after a blackout most copies would replay at the pace of the probes.
LogIndex Replicator::replayable_by(const Follower& follower) const {
    LogIndex committed = replica_.log().committed();
    // A backup that ran ahead of the transcripts would be loaded again if it then differed. It may, if none are coming.
    // Beside slow handlers it would nearly always differ, and a late node is then no sign that none are.
    const Tuning& tuning = lane_.tuning;
    const Duration patience = lane_.now < goes_by_clock_until_ ? 2 * tuning.lag_that_unseats : tuning.lag_of_many;
    if (replica_.state() == Replica::State::live && replica_.lag() < patience)
        committed = std::min({committed, replica_.executed(), replica_.transcripts().settled_through()});
    if (follower.box == vanguard_) return committed;
    // What only the primary has run waits a moment for its transcript, which may say where a process overran.
    LogIndex survived =
        std::max(std::min(replica_.executed(), replica_.transcripts().settled_through()), first_of_term_);
    for (const Follower& other : followers_) survived = std::max(survived, other.executed);
    return std::min(survived, committed);
}

std::uint64_t Replicator::hold_back(Follower& follower) const {
    follower.may_replay = replayable_by(follower);
    return replica_.log().committed() - follower.may_replay;
}

void Replicator::probe_all() {
    for (Follower& follower : followers_) probe(follower);
}

void Replicator::repair(BoxId box) {
    probe(*std::ranges::find(followers_, box, &Follower::box), false, true);
}

void Replicator::probe(Follower& follower, bool skips, bool repairs) {
    const Log& log = replica_.log();
    const bool ran_well = follower.fault &&
                          follower.knows_committed >= std::max(replica_.latest_verdict(), first_of_term_) &&
                          (replica_.executed() >= follower.fault->index ||
                           (replica_.fault() && replica_.fault()->step.index > follower.fault->index));
    const LogIndex sent = std::max(follower.sent, log.base().index);
    follower.probed_at = lane_.now;
    lane_.send(follower.box, peer::Probe{.shard = replica_.shard(),
                                         .term = term_,
                                         .committed = log.committed(),
                                         .kept = kept(),
                                         .held_back = hold_back(follower),
                                         .sent = log.position_at(sent),
                                         .skips = skips,
                                         .ran_well = ran_well ? follower.fault : std::nullopt,
                                         .repairs = repairs ? std::optional(follower.difference.index) : std::nullopt,
                                         .stamp = lane_.now});
}

// Such a box is failing, as a dead one is. Inputs that waited for it would wait for longer than the take-over which
// they are to shorten, and which would be the shard's third fault (journal/order-of-work.md).
bool Replicator::is_far_slower(const Follower& follower) const {
    const Room* const theirs = lane_.rooms.of(follower.box);
    return theirs != nullptr && theirs->share.is_slowed &&
           3 * theirs->share.capacity_percent < 2 * lane_.rooms.own().share.capacity_percent;
}

void Replicator::sweep() {
    const Tuning& tuning = lane_.tuning;
    const Log& log = replica_.log();
    std::size_t behind = 0;
    std::size_t ready = 0;
    const bool one_differs = std::ranges::any_of(followers_, &Follower::differs);
    if (const LogIndex latest = replica_.transcripts().went_by_clock(); std::exchange(went_by_clock_, latest) < latest)
        goes_by_clock_until_ = lane_.now + 3 * tuning.lag_that_unseats;
    choose_vanguard();
    choose_batched();
    choose_who_gives_way();
    for (Follower& follower : followers_) {
        const bool is_missed = lane_.peers.misses(follower.box, lane_.now);
        const LogIndex due = waits_for_its_batch(follower) ? follower.sent : log.last();
        const bool quiet = !std::exchange(follower.appended_since_sweep, false) && due == log.last();
        const bool owes = follower.held < due && lane_.now - follower.waiting_since >= tuning.probe_after;
        follower.behind_since =
            follower.held < log.committed() ? std::min(follower.behind_since, lane_.now) : Instant::max();
        // Some member is always the last, so one sweep alone shows nothing.
        const Instant lagging_since = std::max(follower.behind_since, follower.waiting_since);
        const bool is_late = owes && lagging_since < lane_.now - lane_.peers.distance_to(follower.box);
        if (is_missed || is_late || follower.differs || follower.readiness != peer::Readiness::ready)
            follower.steady_since = lane_.now;
        behind += !is_missed && follower.readiness == peer::Readiness::behind && !is_far_slower(follower) ? 1 : 0;
        ready += !is_missed && follower.readiness == peer::Readiness::ready ? 1 : 0;

        const bool has_news =
            quiet && (follower.knows_committed < log.committed() || follower.may_replay < replayable_by(follower));
        const bool in_doubt = replica_.fault() || one_differs || replica_.is_node_silent() ||
                              replica_.lag() > tuning.lag_that_unseats / 2;
        // A probe has a backup replay at once. A take-over would wait for the slow work that it had put off.
        const bool has_slow_work = lane_.now < goes_by_clock_until_ && !follower.only_logs();
        const bool wanted = !is_missed && (owes || has_news || in_doubt || has_slow_work);
        if (lane_.now - follower.probed_at >= (wanted ? tuning.probe_after : tuning.idle_probe_after)) probe(follower);
    }
    every_backup_is_behind_ = behind > 0 && ready == 0;
    if (stuck_since_ != Instant::max())
        lane_.figures.longest_commit = std::max(lane_.figures.longest_commit, lane_.now - stuck_since_);
}

}  // namespace tandem
