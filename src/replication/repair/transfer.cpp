#include "replication/repair/transfer.hpp"

#include "base/hash.hpp"
#include "base/rare.hpp"

namespace tandem {
namespace {

wire::Fixed64 checksum_of(peer::Chunk chunk) {
    chunk.checksum = wire::Fixed64{hash64(std::exchange(chunk.bytes, {}))};
    return wire::Fixed64{hash64(wire::encode(chunk))};
}

}  // namespace

void Download::fetch(Duration patience) {
    patience_ = std::min(patience, lane_.tuning.longest_retry);
    asked_at_ = lane_.now;
    asked_ = std::min(length_, lane_.copy_pace.bytes_on_order());
    lane_.send(source_, peer::Fetch{shard_, epoch_, received_, lane_.copy_pace.share_of(asked_)}, Traffic::bulk);
}

// Between overworked lanes every chunk is late, however small. Asking for ever less would starve the repair.
void Download::fetch_next(Duration last_took) {
    first_asked_at_ = lane_.now;
    fetch(std::max(lane_.tuning.fetch_retry_after, 3 * last_took));
}

void Download::retry_if_overdue() {
    if (lane_.now < asked_at_ + patience_) return;
    length_ = std::max(asked_ / 2, lane_.tuning.chunk_bytes / 32);
    fetch(2 * patience_);
}

bool Download::ends_within(Duration limit) const {
    if (received_ == 0) return false;
    const Duration patience = lane_.tuning.slow_copy_patience;
    const Duration spent = first_asked_at_ - began_;
    const auto time_for = [&](std::uint64_t bytes) { return Duration{spent * bytes / received_}; };
    const std::uint64_t total = whole_->view().size();
    const bool has_stopped = lane_.now - first_asked_at_ > patience + time_for(std::min(asked_, total - received_));
    // The limit grows with what has been spent, or an estimate near it would give up at the worst time.
    return !has_stopped && time_for(total) < std::max(limit, 2 * spent);
}

std::optional<ShardSnapshot> Download::on(BoxId from, const peer::Chunk& chunk) {
    if (from != source_ || chunk.epoch != epoch_) return std::nullopt;
    if (checksum_of(chunk) != chunk.checksum) {
        TANDEM_RARE("transfer failed its checksum");
        fetch(patience_);
        return std::nullopt;
    }
    if (!whole_ || upload_ != chunk.upload) {
        if (!whole_) whole_ = lane_.ports.shelf().take_bin();
        memory_ = whole_->open(chunk.total);
        upload_ = chunk.upload;
        received_ = 0;
    }
    if (chunk.offset != received_) return std::nullopt;
    if (asked_at_ == first_asked_at_) length_ = std::min(2 * length_, lane_.tuning.largest_chunk());
    const Duration took = lane_.now - first_asked_at_;
    if (received_ != 0) lane_.copy_pace.note_round_trip(took);  // The first chunk also waits for a snapshot.
    received_ += chunk.bytes.copy(memory_ + received_, whole_->view().size() - received_);
    lane_.figures.bytes_copied += chunk.bytes.size();
    lane_.copy_pace.on_chunk(source_, chunk.bytes.size(), received_ == chunk.total, lane_.now);
    if (received_ < chunk.total) {
        fetch_next(took);
        return std::nullopt;
    }
    lane_.send(source_, peer::Fetched{shard_, epoch_}, Traffic::bulk);
    return ShardSnapshot{chunk.position, std::move(whole_)};
}

void Uploads::on(BoxId from, const peer::Fetch& fetch, Replica* replica) {
    const Key key{fetch.shard, from};
    Upload& upload = uploads_[key];
    if (upload.epoch != fetch.epoch) upload = Upload{.epoch = fetch.epoch, .excused_at = lane_.now};
    upload.asked_at = lane_.now;
    upload.length = std::min(fetch.length, lane_.tuning.largest_chunk());
    if (upload.content.state) return send_chunk(key, upload, fetch.offset);
    if (replica != nullptr) return replica->request_snapshot(false);
    if (upload.read_ticket != 0) return;
    upload.read_ticket = ++lane_.last_ticket;
    lane_.store.read(fetch.shard, upload.read_ticket);
}

void Uploads::on(BoxId from, const peer::Fetched& fetched) {
    const auto found = uploads_.find({fetched.shard, from});
    if (found != uploads_.end() && found->second.epoch == fetched.epoch) uploads_.erase(found);
}

void Uploads::offer(ShardId shard, const ShardSnapshot& snapshot) {
    for (auto at = uploads_.lower_bound({shard, 0}); at != uploads_.end() && at->first.first == shard; ++at) {
        // A snapshot from an earlier epoch might end before the joiner's log begins.
        Upload& upload = at->second;
        if (!upload.content.state && upload.epoch == epoch_of(snapshot.position.term))
            begin(at->first, upload, snapshot);
    }
}

void Uploads::on_read(std::uint64_t ticket, const Holdings& holdings) {
    for (auto& [key, upload] : uploads_) {
        if (upload.read_ticket != ticket) continue;
        begin(key, upload, {Position{}, lane_.ports.shelf().shelve(wire::encode(holdings))});
    }
}

void Uploads::begin(Key key, Upload& upload, const ShardSnapshot& content) {
    upload.content = content;
    upload.id = wire::Fixed64{lane_.ports.random_seed()};
    send_chunk(key, upload, 0);
}

void Uploads::send_chunk(Key key, const Upload& upload, std::uint64_t offset) {
    const ByteView whole = upload.content.state->view();
    if (offset > whole.size()) offset = 0;
    peer::Chunk chunk{key.first, upload.epoch, upload.content.position, whole.size(), upload.id, offset};
    chunk.bytes = whole.substr(offset, upload.length);
    chunk.checksum = checksum_of(chunk);
    lane_.send(key.second, chunk, Traffic::bulk);
}

void Uploads::sweep(const std::function<bool(ShardId)>& has_taken_snapshot) {
    std::erase_if(uploads_, [&](const auto& item) {
        const auto& [key, upload] = item;
        return upload.epoch != lane_.map->shards[key.first].epoch ||
               lane_.now - upload.asked_at > lane_.tuning.upload_lifetime;
    });
    for (auto& [key, upload] : uploads_) {
        if (upload.content.state || lane_.now - upload.excused_at < lane_.tuning.slow_copy_patience / 4) continue;
        upload.excused_at = lane_.now;
        if (upload.read_ticket != 0) lane_.copy_pace.excuse_disk(lane_.now);  // Saves queue behind the read.
        if (!has_taken_snapshot(key.first)) lane_.send(key.second, peer::Preparing{}, Traffic::bulk);
    }
}

}  // namespace tandem
