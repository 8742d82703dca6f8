#include "replication/repair/lost_entries.hpp"

namespace tandem {
namespace {

// Beyond every entry of earlier epochs, and short of every entry of this one.
Position start_of(Epoch epoch) {
    return {term_of(epoch, 0), LogIndex{}};
}

}  // namespace

void LostEntries::examine(const Holdings& holdings) {
    const Epoch marked = epoch_of(holdings.high_water.term);
    const bool is_empty = holdings.snapshot_position == Position{} && holdings.entries.empty();
    if (holdings.may_lack_entries && holdings.high_water == start_of(marked)) {
        lost_before_ = std::max(lost_before_, marked);  // An earlier run noted it, and has synced nothing later.
    } else if (holdings.may_lack_entries || (is_empty && has_held())) {
        note_loss();
    }
}

// No term of this run's epochs has an entry until a claim has found all that was committed before.
void LostEntries::note_loss() {
    lost_before_ = std::max(lost_before_, first_epoch_);
    lane_.store.doubt(shard_, start_of(first_epoch_));
}

bool LostEntries::matter() const {
    return std::ranges::any_of(lane_.plan_of(shard_).line_ups, [&](const LineUp& line_up) {
        return line_up.since < lost_before_ && line_up.find(lane_.self.box) != nullptr;
    });
}

bool LostEntries::has_held() const {
    const ShardPlan& plan = lane_.plan_of(shard_);
    const auto says_so = [&](const LineUp& line_up) {
        const Member* const member = line_up.find(lane_.self.box);
        return member != nullptr && member->has_held;
    };
    return std::ranges::count(plan.former, lane_.self.box) > 0 || std::ranges::any_of(plan.line_ups, says_so);
}

}  // namespace tandem
