#include "cluster/coordinator/coordinator.hpp"

#include <fmt/core.h>

#include "base/box_ids.hpp"
#include "base/multiples.hpp"
#include "base/rare.hpp"
#include "cluster/liveness/ring.hpp"
#include "cluster/map/map_codec.hpp"
#include "cluster/placement/box_planner.hpp"
#include "cluster/placement/shard_planner.hpp"
#include "cluster/placement/split_planner.hpp"

namespace tandem {
namespace {

constexpr std::size_t coordinator_count = faulty_at_once + 1;
constexpr std::size_t changes_per_swap = 8;
constexpr std::size_t changes_remembered = 64;
constexpr std::size_t tries_remembered = 64;
constexpr Duration swap_gap_for_each_box{500};
constexpr Duration plan_gap = std::chrono::milliseconds(2);

// Whether it takes a box down, or finds that none of the last run is left.
bool rests_on_silence(const Draft& draft) {
    const std::vector<Branch>& before = draft.base().since_11().branches;
    return draft.map().failovers != draft.base().failovers ||
           (!before.empty() && draft.map().since_11().branches.back().run != before.back().run);
}

}  // namespace

std::vector<BoxId> coordinators_of(const Map& map, const Roster& roster, Instant now) {
    std::vector<BoxId> coordinators;
    const std::vector<BoxId>& boxes = roster.boxes();
    // A box that has failed lately comes after those that have not. Every turn of every box asks, so nothing is sorted.
    const auto add = [&](const auto& suits) {
        while (coordinators.size() < coordinator_count) {
            std::optional<BoxId> best;
            for (const BoxId box : boxes) {
                if (!suits(map.boxes[box]) || !roster.hears_of(box, now) || std::ranges::count(coordinators, box) > 0)
                    continue;
                if (!best || map.boxes[box].strikes < map.boxes[*best].strikes) best = box;
                if (map.boxes[box].strikes == 0) break;
            }
            if (!best) return;
            coordinators.push_back(*best);
        }
    };
    // If they were all lost with one zone, nobody would judge it for a second.
    const auto zone_of = [&](BoxId box) -> const std::string& { return map.boxes[box].zone; };
    if (!boxes.empty() && !zone_of(boxes.front()).empty())
        add([&](const Box& box) { return box.serves() && std::ranges::count(coordinators, box.zone, zone_of) == 0; });
    add([](const Box& box) { return box.serves(); });
    add([](const Box& /*any*/) { return true; });
    return coordinators;
}

Coordinator::Coordinator(const AgentConfig& config, const Roster& roster, Post& post, AgentShell& shell, Instant now)
    : config_(config),
      roster_(roster),
      post_(post),
      shell_(shell),
      diagnosis_(config.tuning, roster),
      placement_(config.tuning.scatter_width),
      due_(now),
      in_touch_since_(now) {
    diagnosis_.start_afresh(now);
}

void Coordinator::on_report(BoxId from, agent_frame::Report report, Instant now) {
    if (diagnosis_.take(from, std::move(report), now) || awaits_roll_) due_ = std::min(due_, planned_ + plan_gap);
}

void Coordinator::on_request(BoxId from, const agent_frame::RequestChange& request, Instant now) {
    wire::Reader reader(request.change);
    wire::read_frame<change::Any>(reader, [&](const auto& change) {
        Request& known = requests_[request.id];
        if (request.map_version >= known.map_version) known = {from, request.map_version, change, now};
        due_ = now;
    });
}

void Coordinator::on_new_map(const Map* before, const Map& map, Instant now) {
    if (attempt_ && attempt_->notes.contains(map.proposal)) {
        for (const std::string& line : attempt_->notes[map.proposal]) shell_.note(line);
    }
    attempt_.reset();
    // A change that missed this map will be asked for again. Without a gap, a run of swaps would keep it out.
    if (!requests_.empty()) swapped_ = now;
    work_since_ = far_ahead;
    diagnosis_.on_new_map(before, map, now);
    due_ = now;
}

// What it reads first after a pause may be as old as the pause.
void Coordinator::on_own_stall(Instant now) {
    TANDEM_RARE("coordinator: wakes from a pause");
    diagnosis_.start_afresh(now);
    quiet_until_ = now + config_.tuning.silence / 2;
}

Instant Coordinator::tick(const Map& map, const std::vector<BoxId>& coordinators, Instant now, WallTime time) {
    if (now < std::max(due_, quiet_until_)) return std::max(due_, quiet_until_);
    planned_ = now;
    due_ = last_multiple(now + 2 * config_.tuning.heartbeat, config_.tuning.heartbeat);  // With the heartbeats.
    awaits_roll_ = false;
    if (!roster_.in_touch(now)) {
        in_touch_since_ = now;
        diagnosis_.start_afresh(now);
    }
    std::erase_if(requests_, [&](const auto& entry) {
        return now - entry.second.received > config_.tuning.out_of_touch || entry.second.map_version < map.version;
    });
    if (std::ranges::count(coordinators, config_.self) > 0) plan(map, coordinators, now, time);
    return due_;
}

void Coordinator::plan(const Map& map, const std::vector<BoxId>& coordinators, Instant now, WallTime time) {
    const std::vector<Condition> conditions = diagnosis_.judge(map, now);
    const auto sound = [&](BoxId box) { return conditions[box].fault == BoxFault::none; };
    const auto ahead = std::count_if(coordinators.begin(), std::ranges::find(coordinators, config_.self), sound);
    const std::size_t rank = sound(config_.self) ? static_cast<std::size_t>(ahead) : coordinator_count;

    Draft draft(map);
    if (roster_.in_touch(now)) {
        if (map.protocol < config_.equipment.protocol && !can_run(config_.equipment.protocol, map.protocol)) return;
        plan_boxes(draft, conditions, config_.tuning, time);
        plan_shards(draft, conditions, rank == 0, now, time);
    }
    plan_changes(draft, rank == 0, now, time);
    // An unanswered swap may have been made. Unless another settles that, it would spring on the next real failover.
    if (attempt_ && !draft.changed() && roster_.in_touch(now)) {
        TANDEM_RARE("coordinator: settles a swap that is no longer wanted");
        draft.edit();
    }
    if (!draft.changed()) {
        work_since_ = far_ahead;
        return;
    }
    if (const Instant earliest = earliest_swap(draft, rank, now); now < earliest) {
        due_ = std::min(due_, earliest);
    } else if (rests_on_silence(draft) && !diagnosis_.hears_majority(now)) {
        call_roll(now);
    } else {
        if (rank > 0) TANDEM_RARE("coordinator: the next in line stands in");
        propose(draft, now);
    }
}

void Coordinator::plan_shards(Draft& draft, const std::vector<Condition>& conditions, bool leads, Instant now,
                              WallTime time) {
    std::vector<bool> fit(conditions.size());
    for (const BoxId box : roster_.boxes()) {
        const Box& listed = draft.map().boxes[box];
        fit[box] = listed.serves() && conditions[box].well && conditions[box].report->incarnation == listed.incarnation;
    }
    // Placing a new cluster's shards before its last box is up would only mean moving them.
    const bool all_here = std::ranges::all_of(roster_.boxes(), [&](BoxId box) { return fit[box]; });
    const bool has_homes = placement_.follow(draft.map());
    if (!has_homes) due_ = now + plan_gap;
    ShardPlanner planner(draft, placement_, fit, config_.tuning, time);
    for (const BoxId box : roster_.boxes()) {
        if (usage_.lacks_room(box)) planner.note_lack_of_room(box);
    }
    planner.mend_all(has_homes && (all_here || now - in_touch_since_ > 2 * config_.tuning.out_of_touch));
    for (const BoxId box : roster_.boxes()) {
        const agent_frame::Report* report = conditions[box].report;
        if (report == nullptr || report->incarnation != draft.map().boxes[box].incarnation) continue;
        for (const Petition& petition : report->petitions) planner.grant(petition);
    }
    for (const ShardId shard : diagnosis_.stuck_shards()) planner.reinforce(shard);
    const bool may_move = leads && has_homes && now - moved_ >= config_.tuning.move_gap;
    if (may_move && draft.map().failovers == draft.base().failovers) planner.move_some();
    if (leads && has_homes) plan_splits(draft);
}

void Coordinator::plan_changes(Draft& draft, bool leads, Instant now, WallTime time) {
    std::size_t made = 0;
    for (auto entry = requests_.begin(); entry != requests_.end() && made < changes_per_swap;) {
        const auto& [id, request] = *entry;
        if (request.map_version > draft.base().version) {
            ++entry;
            continue;
        }
        Map trial = draft.map();
        trial.version = draft.base().version + 1;
        std::optional<std::string> refusal = objection_to(request.change, trial, now);
        // Another of the council may take the requests in another order, so only the map itself can refuse one.
        if (Map base = draft.base(); !refusal) refusal = apply_change(base, request.change);
        if (!refusal && apply_change(trial, request.change)) {
            TANDEM_RARE("coordinator: a change waits for the map of one that it conflicts with");
            ++entry;
            continue;
        }
        if (refusal) {
            if (leads) post_.send(request.from, agent_frame::RefuseChange{id, request.map_version, *refusal});
            entry = requests_.erase(entry);
            continue;
        }
        for (const BoxId box : box_ids(draft.map().boxes.size())) {
            if (trial.boxes[box].state != draft.map().boxes[box].state) trial.boxes[box].since = time;
        }
        if (trial.changes_made.size() >= changes_remembered) trial.changes_made.erase(trial.changes_made.begin());
        trial.changes_made.push_back(id);
        draft.edit() = std::move(trial);
        ++made;
        ++entry;
    }
}

// Without a majority, the only change allowed is one that names enough boxes as gone to make one.
// An objection is no refusal, since another of the council may hear other boxes, and make the change.
std::optional<std::string> Coordinator::objection_to(const change::Any& change, const Map& map, Instant now) const {
    std::vector<BoxId> left = roster_.counted();
    if (const auto* recover = std::get_if<change::Recover>(&change)) {
        for (const std::string& name : recover->gone) {
            const std::optional<BoxId> box = find_box(map, name);
            if (box && roster_.hears_of(*box, now)) return "unknown: box " + name + " is running, so it is not gone";
            if (box) std::erase(left, *box);
        }
    }
    const auto heard = std::ranges::count_if(left, [&](BoxId box) { return roster_.hears_of(box, now); });
    if (std::cmp_less_equal(2 * heard, left.size()))
        return "unknown: this box is out of touch with a majority of the boxes";
    return std::nullopt;
}

Instant Coordinator::earliest_swap(const Draft& draft, std::size_t rank, Instant now) {
    const ClusterTuning& tuning = config_.tuning;
    work_since_ = std::min(work_since_, now);
    const Instant turn = work_since_ + static_cast<int>(rank) * tuning.stand_in;
    if (draft.map().failovers > (attempt_ ? attempt_->failovers : draft.base().failovers)) return turn;
    // Every box must fetch, read and save each map, and a larger cluster has both a larger map and more to record.
    const Duration gap =
        std::clamp(swap_gap_for_each_box * std::ssize(roster_.boxes()), tuning.swap_gap, tuning.report);
    if (!attempt_) return std::max(turn, swapped_ + gap);
    // An election is over within a second. A store that takes longer is down, and need not be pressed.
    return attempt_->last + (now - attempt_->first < tuning.out_of_touch ? tuning.swap_retry : tuning.report);
}

void Coordinator::call_roll(Instant now) {
    awaits_roll_ = true;
    due_ = std::min(due_, now + config_.tuning.heartbeat);
    if (now - roll_called_ < config_.tuning.heartbeat) return;
    roll_called_ = now;
    for (const BoxId box : diagnosis_.roll(now)) post_.send(box, agent_frame::RollCall{});
}

void Coordinator::propose(Draft& draft, Instant now) {
    Map& next = draft.edit();
    next.proposal = mix(config_.incarnation, ++proposals_);
    if (!std::ranges::equal(next.shards, draft.base().shards, {}, &ShardPlan::epoch, &ShardPlan::epoch)) moved_ = now;
    swapped_ = now;
    if (!attempt_) attempt_ = Attempt{.first = now};
    attempt_->last = now;
    attempt_->failovers = next.failovers;
    if (attempt_->notes.size() == tries_remembered) attempt_->notes.clear();
    attempt_->notes[next.proposal] = draft.notes();
    due_ = std::min(due_, now + config_.tuning.swap_retry);
    shell_.try_swap(draft.base().version, next.version, std::make_shared<const std::string>(encode_map(next)));
}

}  // namespace tandem
