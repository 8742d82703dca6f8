#include "gateway/dispatch/bookmark.hpp"

namespace tandem {
namespace {

using State = LoggedBranch::State;

auto find_named(auto& branches, std::uint32_t name) {
    return std::ranges::find(branches, name, [](const LoggedBranch& each) { return short_name_of(each.branch.id); });
}

// The stamp up to which a reader of `ancestor`, or of a branch that left it at `left_at`, has had all that is here.
Stamp last_good_stamp(const LoggedBranch& ancestor, Stamp left_at) {
    // A restored cluster's own records follow every stamp of the one that was backed up.
    if (ancestor.state == State::cut) return left_at >= ancestor.next_after ? ~Stamp{0} : left_at;
    return std::min(left_at, ancestor.next_after);
}

}  // namespace

void Ancestry::add(const LoggedBranches& of_shard) {
    for (std::size_t next = 1; next < of_shard.size(); ++next) {
        const LoggedBranch& left = of_shard[next - 1];
        if (left.state != State::own) continue;
        last_before_present_ = std::max(last_before_present_, left.shared_through);
        if (of_shard[next].branch.follows_loss) last_before_loss_ = std::max(last_before_loss_, left.shared_through);
    }
    if (!shared_) {
        shared_ = of_shard;
        return;
    }
    std::erase_if(*shared_, [&](LoggedBranch& known) {
        const auto other = find_named(of_shard, short_name_of(known.branch.id));
        if (other == of_shard.end()) return true;
        known.join(*other);
        if (!other->has_entries()) known.ended = WallTime::min();
        return false;
    });
}

std::optional<Ancestry::Found> Ancestry::find(std::uint32_t name) const {
    if (!shared_) return std::nullopt;
    const auto found = find_named(*shared_, name);
    if (found == shared_->end()) return std::nullopt;
    const auto follows_loss = [](const LoggedBranch& each) { return each.branch.follows_loss; };
    return Found{*found, std::any_of(std::next(found), shared_->end(), follows_loss)};
}

std::optional<Provenance> Ancestry::provenance() const {
    if (!shared_ || shared_->empty()) return std::nullopt;
    Provenance provenance{short_name_of(shared_->back().branch.id)};
    // No backup can have been made in a branch in which some shard logged nothing.
    const auto parent =
        std::find_if(std::next(shared_->rbegin()), shared_->rend(), std::mem_fn(&LoggedBranch::has_entries));
    if (parent == shared_->rend() || parent->state != State::own) return provenance;
    provenance.parent = short_name_of(parent->branch.id);
    const WallTime until{Duration(parent->shared_through % stamps_per_restore)};
    provenance.shared_until = std::chrono::floor<std::chrono::milliseconds>(until);
    return provenance;
}

Standing standing_of(const Bookmark& bookmark, const ConsumerHistory& here) {
    if (!bookmark.provenance) return standing_by_rules_of_0_6(bookmark, here);
    if (!bookmark.issuer || !here.issuer) return {false, true};
    const Provenance& provenance = *bookmark.provenance;
    const Stamp stamp = bookmark.position.stamp;
    std::optional<Ancestry::Found> ancestor = here.ancestry.find(provenance.branch);
    const bool is_stranger = !ancestor;
    if (is_stranger && provenance.parent != 0) ancestor = here.ancestry.find(provenance.parent);
    if (!ancestor) return {false, true};

    const LoggedBranch& logged = ancestor->logged;
    const bool is_reset = is_stranger || ancestor->precedes_loss || stamp > logged.shared_through;
    const bool was_restored = logged.state != State::own;
    const std::uint32_t birth = was_restored ? static_cast<std::uint32_t>(here.restored_birth) : here.issuer->birth;
    if (bookmark.issuer->birth != birth) return {false, is_reset || was_restored};

    const Stamp left_at =
        is_stranger ? stamp_like(bookmark.restores * stamps_per_restore, provenance.shared_until) : ~Stamp{0};
    const Stamp good = last_good_stamp(logged, left_at);
    if (stamp > good) return {false, true, StreamPosition::last_at(good)};
    // No shard can be behind a position that its own branch has given out, unless a running machine was set back.
    if (stamp > here.reached) return {false, true};
    return {true, is_reset};
}

}  // namespace tandem
