#include "replication/repair/mender.hpp"

namespace tandem {
namespace {

// The log stays in memory meanwhile, and a load would have ended by then.
constexpr std::chrono::seconds longest_mend{3};

}  // namespace

bool Mender::follow_replica() {
    const auto& mend = replica_.mend();
    const Generation generation = mend ? mend->generation : 0;
    if (std::exchange(generation_, generation) != generation) {
        download_.reset();
        patch_.reset();
    }
    return mend.has_value();
}

void Mender::tend(std::optional<BoxId> primary) {
    const auto& mend = replica_.mend();
    if (!follow_replica() || !mend) return;
    if (download_ && primary && download_->source() != *primary) download_.reset();
    if (lane_.now - mend->began > longest_mend || (download_ && download_->is_abandoned()))
        return replica_.give_up_mend();
    if (patch_) return apply_if_committed();
    if (download_) return download_->retry_if_overdue();
    if (primary && !mend->changes.empty())
        download_.emplace(lane_, replica_.shard(), *primary, mend->after, mend->changes);
}

void Mender::on(BoxId from, const peer::Chunk& chunk) {
    if (!follow_replica() || !download_ || chunk.ticket != download_->ticket()) return;
    if (chunk.upload != wire::Fixed64{} && chunk.extends == Position{}) {
        lane_.send(from, peer::Fetched{chunk.shard, chunk.ticket}, Traffic::bulk);
        return replica_.give_up_mend();  // The primary could only take a whole snapshot.
    }
    patch_ = download_->on(from, chunk);
    if (!patch_) return;
    download_.reset();
    apply_if_committed();
}

void Mender::apply_if_committed() {
    if (!patch_ || patch_->position.index > replica_.log().committed()) return;
    replica_.apply_patch(*patch_);
    patch_.reset();
}

}  // namespace tandem
