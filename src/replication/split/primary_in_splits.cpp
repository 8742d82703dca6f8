// What a primary logs of the cluster's splits, as a bystander, a parent or a child.
#include "replication/log/primary.hpp"

namespace tandem {

template <class Event>
void Primary::log_alone(const Event& event) {
    seal();
    wire::put_frame<event::Any>(events_, event);
    seal();
}

void Primary::own(Service& service, std::span<const from_node::Leading::Taken> taken, const Ownership& ownership) {
    for (const auto& [from, highest] : taken)
        service.highest_taken[from] = std::max(service.highest_taken[from], highest);
    service.ownership = ownership;
    service.inherited_by = replica_.log().last();
    service.channels.hold(ownership.held);
}

void Primary::on(const from_node::Inherited& inherited) {
    Service* serving = service();
    if (serving == nullptr || inherited.generation != lead_generation_) return;
    // What was sent for the new range has been turned away so far.
    if (serving->ownership.is_unborn) lane_.announce({replica_.shard(), term(), true});
    own(*serving, inherited.taken, inherited.ownership);
    follow_splits();
}

void Primary::follow_splits() {
    Service* serving = service();
    if (serving == nullptr) return;
    const Map& map = *lane_.map;
    const Ownership& ownership = serving->ownership;
    if (const ShardId child = ownership.edition; child < map.shards.size() && !map.is_being_born(child))
        release_from(child);
    if (!ownership.is_whole()) {
        const ShardId shard = replica_.shard();
        const ShardPlan& plan = lane_.plan_of(shard);
        // The letter that let its sends go may be among what was lost.
        const bool has_lost_a_tail = map.is_being_born(shard) && map.is_set_back(shard) && plan.forked != Epoch{};
        if (plan.birth == Birth::orphaned || (has_lost_a_tail && !ownership.is_unborn)) go_on_as_orphan();
    } else if (ownership.splits < map.splits.size()) {
        log_new_splits(*serving);
    }
}

std::optional<ShardId> Primary::child_in_place() const {
    const ShardId child = lane_.routes.layout().edition_of(replica_.shard());
    return child > replica_.shard() && lane_.map->is_born_in_place(child) ? std::optional(child) : std::nullopt;
}

void Primary::log_new_splits(Service& service) {
    Ownership& ownership = service.ownership;
    const Splits& all = lane_.map->splits;
    Splits news(all.begin() + ownership.splits, all.end());
    const std::uint32_t known = std::exchange(ownership.splits, static_cast<std::uint32_t>(all.size()));
    const Edition edition = lane_.routes.layout().edition_of(replica_.shard());
    const bool has_split = std::exchange(ownership.edition, edition) != edition;
    if (has_split && child_in_place()) {
        log_alone(event::SplitInPlace{edition, known, std::move(news)});
        ownership.is_child_dependent = true;
    } else {
        log_alone(event::NewSplits{known, std::move(news)});
    }
    service.split_at = replica_.log().last();
    if (!has_split) return;
    service.has_forked = true;
    lane_.announce({replica_.shard(), term(), true});  // To those whose map came sooner, and who were turned away.
    follow_splits();                                   // After a recovery the child may have been whole for long.
}

// Its node will report what it owns.
void Primary::go_on_as_orphan() {
    Service* serving = service();
    if (serving == nullptr) return;
    if (const std::optional<ShardId> child = child_in_place()) {
        log_alone(event::SplitInPlace{.child = *child, .splits = lane_.map->splits, .is_orphan = true});
    } else {
        log_alone(event::Split{lane_.map->splits, true});
    }
    serving->split_at = replica_.log().last();
    serving->is_birth_logged = true;
}

bool Primary::is_to_inherit() const {
    return is_serving() && service_->ownership.is_unborn && !service_->is_birth_logged;
}

void Primary::inherit(Position split) {
    log_alone(event::Inherit{split});
    service()->is_birth_logged = true;
}

bool Primary::has_released(ShardId child) const {
    return is_serving() && service_->ownership.edition == child && !service_->ownership.is_child_dependent;
}

void Primary::release_from(ShardId child) {
    Service* serving = service();
    if (serving == nullptr || serving->ownership.edition != child) return;
    if (std::exchange(serving->ownership.is_child_dependent, false)) log_alone(event::Release{});
}

void Primary::on(Endpoint from, const peer::SelfContained& report) {
    const Service* serving = service();
    if (serving == nullptr || serving->ownership.is_unborn) return;
    if (report.through.term != term() || report.through.index < serving->inherited_by) return;
    if (std::ranges::count(self_contained_, from.box) == 0) self_contained_.push_back(from.box);
}

bool Primary::has_saved_on_three() const {
    return self_contained_.size() >= copies_per_shard;
}

// A member that has not saved ceases to count once the parent has, or once the child has moved away from it.
bool Primary::has_saved_everywhere() const {
    const auto is_awaited = [&](BoxId box) { return std::ranges::count(self_contained_, box) == 0; };
    return has_saved_on_three() && !is_awaited(lane_.self.box) &&
           std::ranges::none_of(replicator_->followers(), [&](const Replicator::Follower& follower) {
               return is_awaited(follower.box) && !lane_.peers.misses(follower.box, lane_.now);
           });
}

void Primary::add_to(Petition& petition) const {
    petition.is_whole = service_ && service_->ownership.is_whole() &&
                        service_->inherited_by <= replica_.log().committed() &&
                        (has_saved_everywhere() || !lane_.map->is_being_born(replica_.shard()));
    if (wish_ && wish_->edition == lane_.routes.layout().edition_of(replica_.shard())) petition.wish = wish_;
}

}  // namespace tandem
