#include "replication/election/voter.hpp"

#include "base/check.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr int probes_missed = 4;
constexpr int free_changes = 2;  // A take-over, and the way back.
constexpr int most_doublings = 3;
constexpr Duration change_remembered = 5s;

}  // namespace

Voter::Voter(LaneContext& lane, ShardId shard, Epoch first_epoch)
    : lane_(lane),
      shard_(shard),
      first_epoch_(first_epoch),
      promised_(term_of(first_epoch, 0)),
      highest_seen_(promised_),
      leader_(lane.plan_of(shard).primary()),
      believed_until_(lane.now + probes_missed * lane.tuning.idle_probe_after),
      last_primary_(leader_) {}

Term Voter::draw_term() {
    const Epoch epoch = lane_.plan_of(shard_).epoch;
    note(lane_.plan_of(shard_).led);
    const Round last = epoch_of(highest_seen_) == epoch ? round_of(highest_seen_) : 0;
    TANDEM_CHECK(epoch_of(highest_seen_) <= epoch && last < std::numeric_limits<Round>::max());
    successor_.reset();
    return highest_seen_ = term_of(epoch, last + 1, lane_.self.box);
}

void Voter::follow(Term term) {
    if (term != renewed_) on_claim(term);
    believed_until_ = lane_.now + probes_missed * lane_.tuning.idle_probe_after;
    if (std::exchange(last_primary_, leader_) == leader_) return;
    changes_ = std::min(recent_changes() + 1, free_changes + most_doublings);
    changed_at_ = lane_.now;
}

void Voter::on_claim(Term term, std::optional<Term> renews) {
    TANDEM_CHECK(term >= promised_);
    // A rival that has had this box's promise meanwhile relies on it.
    const bool is_unfenced = renews == promised_ || renews == renewed_;
    renewed_ = is_unfenced ? renews : std::nullopt;
    promised_ = term;
    note(term);
    leader_ = box_of(term);
    successor_.reset();
    believed_until_ = lane_.now + lane_.tuning.idle_probe_after + 2 * lane_.peers.patience();
}

void Voter::refuse_below(Term term) {
    if (term > promised_) on_claim(term);
    if (renewed_ < term) renewed_.reset();
}

void Voter::on(const peer::Resign& resign) {
    if (leader_ != box_of(resign.term) || resign.term < promised_) return;
    leader_.reset();
    successor_ = resign.successor;
}

void Voter::take_first_turn() {
    successor_ = lane_.self.box;
    believed_until_ = {};
}

int Voter::recent_changes() const {
    return changes_ - static_cast<int>(std::min<std::int64_t>((lane_.now - changed_at_) / change_remembered, changes_));
}

int Voter::backoff() const {
    return 1 << std::max(0, recent_changes() - free_changes);
}

bool Voter::misses_primary(Duration patience) const {
    if (!leader_ || leader_ == lane_.self.box || lane_.plan_of(shard_).find(*leader_) == nullptr) return true;
    const bool has_lapsed = lane_.now >= std::max(believed_until_, lane_.awake_since + lane_.tuning.idle_probe_after);
    return has_lapsed || lane_.peers.misses(*leader_, lane_.now, patience);
}

}  // namespace tandem
