#include "replication/spares/checkpoints.hpp"

#include <fmt/core.h>

#include "base/rare.hpp"

namespace tandem {
namespace {

constexpr unsigned tries_for_an_increment = 2;
constexpr unsigned most_doublings = 4;
constexpr unsigned tries_of_every_pair = 5;
constexpr unsigned most_tries = 30;  // Minutes, in which the journal cannot be trimmed.
constexpr std::size_t most_unmatched = 4;
constexpr std::size_t most_awaited = 3;
constexpr std::chrono::seconds between_wakes{5};

// A parent takes no snapshot until its child has saved, and its acknowledgements may be waiting for one.
bool holds_up_a_repair(const Map& map, ShardId shard) {
    return map.is_being_born(shard) && map.shards[map.parent_of(shard)].complete_count() < copies_per_shard;
}

}  // namespace

void Checkpoints::follow(std::optional<Term> term) {
    if (std::exchange(term_, term) == term) return;
    unmatched_.clear();
    download_.reset();
    fetched_.reset();
}

void Checkpoints::sweep() {
    if (download_ && (download_->is_abandoned() || !only_logs())) download_.reset();
    if (download_) return download_->retry_if_overdue();
    save_if_committed();
    if (!replica_.saved().wanted() || !only_logs()) {
        start_afresh();
        return replica_.take_wanted_snapshot();
    }
    if (fetched_ || is_about_to_execute()) return;
    if (!must_take_its_own() || lane_.now < lane_.wake_for_snapshot_at) {
        const ShardId shard = replica_.shard();
        const bool has_turn = lane_.leeway.lets_begin(content_at_) && lane_.checkpoint_downloads < most_awaited;
        if ((has_turn || lane_.awaits_copies_of(shard)) && lane_.now >= ask_at_ &&
            lane_.has_room_for_snapshot_of(shard))
            ask();
        return;
    }
    lane_.wake_for_snapshot_at = lane_.now + between_wakes;
    TANDEM_RARE("a spare executes to take its own snapshot");
    replica_.wake();
}

// One that the map has moved up, as after its box's return, usually wakes within a moment. It then takes its own
// snapshot, which costs no link anything.
bool Checkpoints::is_about_to_execute() const {
    return tries_ == 0 && replica_.is_unbroken() && lane_.now - content_at_ < lane_.tuning.settle &&
           lane_.map->executes(replica_.shard(), lane_.self.box);
}

void Checkpoints::start_afresh() {
    tries_ = 0;
    have_members_differed_ = false;
    ask_at_ = {};
    content_at_ = lane_.now;
}

// Checkpoints that are merely late come of overload, which a replay would make worse.
bool Checkpoints::must_take_its_own() const {
    if (tries_ > 1 && holds_up_a_repair(*lane_.map, replica_.shard())) return true;
    if (lane_.now < ask_at_ || !lane_.has_room_for_snapshot_of(replica_.shard())) return false;
    // An erasure, which wants a whole snapshot, must end even if no two members can take one.
    const bool may_never_come = have_members_differed_ || replica_.saved().wanted()->is_whole;
    return tries_ >= (may_never_come ? tries_of_every_pair : most_tries);
}

// A lane's spares take turns. Checkpoints that come all at once find no room, here or with their takers, and are
// wasted.
void Checkpoints::ask() {
    std::map<ShardId, Instant>& awaited = lane_.awaited_checkpoints;
    std::erase_if(awaited,
                  [&](const auto& each) { return lane_.now - each.second >= lane_.tuning.checkpoint_patience; });
    if (awaited.size() >= most_awaited) return;
    awaited[replica_.shard()] = lane_.now;
    ask_at_ = lane_.now + lane_.tuning.checkpoint_patience * (1U << std::min(tries_, most_doublings));
    const auto pair = static_cast<std::uint8_t>(tries_ - std::min(tries_, tries_for_an_increment));
    if (term_) lane_.send(box_of(*term_), peer::AskForCheckpoint{replica_.shard(), *term_, snapshot_to_extend(), pair});
    ++tries_;
}

// Two members may differ in what they take to have changed, but never in the whole.
Position Checkpoints::snapshot_to_extend() const {
    const SavedSnapshot& saved = replica_.saved();
    const bool will_do = tries_ < tries_for_an_increment && saved.has_room_for(expected_increment_bytes_) &&
                         !saved.wanted().value_or(SavedSnapshot::Wanted{}).is_whole;
    return will_do ? saved.for_others_to_extend() : Position{};
}

// The disk has no log that leads on from a snapshot before its own.
bool Checkpoints::can_use(Position position, Position extends) const {
    if (!only_logs() || position.term != term_) return false;
    const SavedSnapshot& saved = replica_.saved();
    if (position < saved.position()) return false;
    return extends == Position{} ||
           (extends < position && extends == saved.for_others_to_extend() && saved.has_room_for(0));
}

void Checkpoints::decline(const Report& report) {
    if (report.taken.is_source)
        lane_.send(report.from, peer::Fetched{replica_.shard(), report.taken.ticket}, Traffic::bulk);
}

void Checkpoints::note_disagreement(const Report& one, const Report& other) {
    TANDEM_RARE("two members disagree at a checkpoint");
    if (one.taken.position != other.taken.position) return;  // One was busy with another snapshot.
    if (one.taken.extends != Position{} || other.taken.extends != Position{}) {
        tries_ = std::max(tries_, tries_for_an_increment);
        ask_at_ = {};
    } else {
        have_members_differed_ = true;
        if (std::exchange(has_alerted_, true)) return;
        lane_.alert(fmt::format("the copies of shard {} on {} and {} have different states after the same entries",
                                replica_.shard(), lane_.map->boxes[one.from].name, lane_.map->boxes[other.from].name));
    }
}

void Checkpoints::on(BoxId from, const peer::CheckpointTaken& taken) {
    const Report report{from, taken};
    if (download_ && download_->ticket() == taken.ticket) return;
    if (download_ || fetched_ || !can_use(taken.position, taken.extends)) return decline(report);
    const auto found =
        std::ranges::find(unmatched_, taken.ticket, [](const Report& each) { return each.taken.ticket; });
    if (found == unmatched_.end()) {
        if (unmatched_.size() == most_unmatched) unmatched_.erase(unmatched_.begin());
        return unmatched_.push_back(report);
    }
    if (found->from == from) return;
    const Report other = *found;
    unmatched_.erase(found);
    lane_.awaited_checkpoints.erase(replica_.shard());
    const Report& source = taken.is_source ? report : other;
    const auto content = [](const peer::CheckpointTaken& each) {
        return std::tuple(each.position, each.extends, each.digest);
    };
    if (content(taken) != content(other.taken)) {
        note_disagreement(report, other);
        return decline(source);
    }
    // It may be the other spare that has asked.
    const ShardId shard = replica_.shard();
    const bool is_of_use = replica_.saved().wanted() || lane_.store.is_worth_saving(shard);
    if (!is_of_use || is_about_to_execute() || !lane_.has_room_for_snapshot_of(shard)) return decline(source);
    if (source.taken.is_source)
        download_.emplace(lane_, shard, source.from, taken.ticket, replica_.saved().base_bytes());
}

void Checkpoints::on(BoxId from, const peer::Chunk& chunk) {
    if (!download_) return;
    fetched_ = download_->on(from, chunk);
    if (!fetched_) return;
    download_.reset();
    save_if_committed();
}

// It waits for its own log to get there, which a spare's may do late.
void Checkpoints::save_if_committed() {
    if (fetched_ && !can_use(fetched_->position, fetched_->extends)) fetched_.reset();
    if (!fetched_ || fetched_->position.index > replica_.log().committed()) return;
    const ShardSnapshot snapshot = *std::exchange(fetched_, std::nullopt);
    if (snapshot.is_whole()) {
        expected_increment_bytes_ -= expected_increment_bytes_ / 8;  // So that an increment is tried now and then.
    } else {
        TANDEM_RARE("a spare saves an increment");
        expected_increment_bytes_ = snapshot.state->view().size();
    }
    replica_.save_agreed(snapshot);
    start_afresh();
}

}  // namespace tandem
