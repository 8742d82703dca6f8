// A copy's part in a mend (repair/mender.hpp): as the one that is mended, and as the one that makes the patch.
#include "base/protocol_11.hpp"
#include "base/rare.hpp"
#include "replication/log/replica.hpp"

namespace tandem {

void Replica::mend_or_reload(LogIndex sound_through, work::LoadCause cause) {
    // The node's transcripts of the entries that it has yet to report have not been compared.
    const LogIndex after = std::min(sound_through, executed_);
    // A split's half is made only by running its entry.
    const bool is_in_a_split = lineage_.birth() || lineage_.division();
    if (lane_.map->protocol < since::mended_copies || state_ != State::live || ahead_ || difference_ || stored_ ||
        is_in_a_split || patched_for_ || after == LogIndex{})
        return reload(cause);
    state_ = State::reading;
    forget_node();
    read_ticket_ = ++lane_.last_ticket;  // No read has it.
    mend_ = {load_generation_, after, cause, lane_.now};
    lane_.order(node_, to_node::ListChanges{shard_, load_generation_, after});
}

void Replica::on(const from_node::Changes& changes) {
    if (!mend_ || changes.generation != mend_->generation) return;
    if (changes.list.empty()) return give_up_mend();
    mend_->changes = changes.list;
}

void Replica::apply_patch(const ShardSnapshot& patch) {
    TANDEM_CHECK(mend_ && patch.position.index <= log_.committed());
    if (!mend_ || !log_.contains(patch.position) || lineage_.birth() || lineage_.division()) return give_up_mend();
    TANDEM_RARE("a copy is mended from its primary");
    ++lane_.counts.mends;
    const Mend mend = *std::exchange(mend_, std::nullopt);
    load(patch.position, patch.state, {}, mend.after);
    patched_for_ = mend.cause;
    feed();
    trim();
}

void Replica::give_up_mend() {
    if (!mend_) return;
    TANDEM_RARE("a mend is given up");
    reload(mend_->cause);
}

bool Replica::take_back_patch() {
    if (!patched_for_) return false;
    reload(*patched_for_);
    return true;
}

bool Replica::request_patch(LogIndex after, wire::Fixed64 ticket, ByteView changes) {
    if (state_ != State::live || difference_ || loaded_at_ > after) return false;
    if (fed_ < after) return true;  // It is asked again.
    orders_.want_patch(ticket, changes);
    order_snapshot();
    return true;
}

}  // namespace tandem
