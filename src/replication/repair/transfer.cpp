#include "replication/repair/transfer.hpp"

#include "base/hash.hpp"
#include "base/rare.hpp"

namespace tandem {
namespace {

// Few chunks keep each turn of the sender short, so a lane orders more only as far as the round trip calls for it.
constexpr std::uint64_t fewest_on_order = 8;
constexpr std::uint64_t most_on_order = 128;
constexpr std::chrono::seconds source_patience{1};
constexpr std::size_t most_held_fetches = 4096;  // Further ones count as lost.

bool is_awaited(const LaneContext& lane, ShardId shard, const std::optional<peer::SnapshotFrom>& snapshot_from) {
    return !snapshot_from || lane.awaits_copies_of(shard);
}

// A backup that loads or lags would have to catch up before it could take the snapshot.
bool would_keep_clients_waiting(const LaneContext& lane, const Replica& source) {
    return source.readiness() != peer::Readiness::ready && lane.routes[source.shard()] != lane.self &&
           lane.awaits_copies_of(source.shard()) && !lane.map->is_being_born(source.shard());
}

wire::Fixed64 checksum_of(peer::Chunk chunk) {
    chunk.checksum = wire::Fixed64{hash64(std::exchange(chunk.bytes, {}))};
    return wire::Fixed64{hash64(wire::encode(chunk))};
}

}  // namespace

Download::Download(LaneContext& lane, ShardId shard, BoxId source, std::optional<peer::SnapshotFrom> snapshot_from)
    : lane_(lane), shard_(shard), source_(source), snapshot_from_(snapshot_from), ticket_{lane.ports.random_seed()} {
    ++of_its_kind();
    fetch(0);
}

Download::Download(LaneContext& lane, ShardId shard, BoxId source, wire::Fixed64 checkpoint_ticket,
                   std::uint64_t expected_bytes)
    : lane_(lane),
      shard_(shard),
      source_(source),
      snapshot_from_(peer::only_the_checkpoint),
      ticket_(checkpoint_ticket),
      whole_(lane.take_bin(expected_bytes)) {
    ++of_its_kind();
    fetch(0);
}

Download::Download(LaneContext& lane, ShardId shard, BoxId source, LogIndex after, ByteView changes)
    : lane_(lane),
      shard_(shard),
      source_(source),
      snapshot_from_(peer::SnapshotFrom{after}),
      ticket_{lane.ports.random_seed() | 1U},
      changes_(changes) {
    ++of_its_kind();
    fetch(0);
}

void Download::fetch(std::uint64_t length) {
    const peer::Fetch fetch{shard_, ticket_, snapshot_from_, asked_, length, lane_.now};
    if (!changes_.empty() && upload_ == wire::Fixed64{}) {
        lane_.send(source_, peer::FetchPatch{fetch, changes_}, Traffic::bulk);
    } else {
        lane_.send(source_, fetch, Traffic::bulk);
    }
    if (length != 0) lane_.leeway.spend(Leeway::Use::fetching, std::min(length, whole_->view().size() - asked_));
    asked_ += length;
    probe_at_ = lane_.now + lane_.tuning.fetch_retry_after;
}

// A source that is missed may only have stalled, so it is given as long as its chunks have taken so far.
bool Download::is_abandoned() const {
    const Duration silence = lane_.now - std::max(heard_at_, lane_.awake_since);
    const Duration invested = received_ == 0 ? Duration{} : heard_at_ - began_at_;
    const bool is_partner = lane_.peers.is_partner({source_, lane_.self.lane});
    return silence > source_patience || (silence > invested && is_partner && lane_.takes_for_gone(source_));
}

void Download::fill_window() {
    const Tuning& tuning = lane_.tuning;
    const std::uint64_t for_the_lane =
        std::clamp<std::uint64_t>(tuning.copy_bytes_per_ms * round_trip_ / std::chrono::milliseconds(1),
                                  fewest_on_order * tuning.chunk_bytes, most_on_order * tuning.chunk_bytes);
    window_ = std::min(window_ + tuning.chunk_bytes, for_the_lane / (lane_.downloads + lane_.checkpoint_downloads) + 1);
    order_chunks();
}

void Download::order_chunks() {
    const bool is_paced = changes_.empty() && !is_awaited(lane_, shard_, snapshot_from_);
    while (has_more_to_order() && asked_ - received_ < window_) {
        if (is_paced && !lane_.leeway.allows(Leeway::Use::fetching)) return TANDEM_RARE("a copy is fetched at leisure");
        fetch(lane_.tuning.chunk_bytes);
    }
}

// The probe's answer follows every chunk that was on its way, so it shows whether any was lost. With none on its way a
// chunk does as well, and so no download starves beside the lane's others.
void Download::retry_if_overdue() {
    order_chunks();
    if (lane_.now >= probe_at_) fetch(has_more_to_order() && asked_ == received_ ? lane_.tuning.chunk_bytes : 0);
}

void Download::go_back() {
    asked_ = received_;
    window_ = 0;
    went_back_at_ = lane_.now;
    fill_window();
}

std::optional<ShardSnapshot> Download::on(BoxId from, const peer::Chunk& chunk) {
    if (from != source_ || chunk.ticket != ticket_) return std::nullopt;
    if (checksum_of(chunk) != chunk.checksum) {
        TANDEM_RARE("transfer failed its checksum");
        fetch(0);
        return std::nullopt;
    }
    heard_at_ = lane_.now;
    round_trip_ = std::min(round_trip_, lane_.now - chunk.stamp);
    if (chunk.upload == wire::Fixed64{}) return std::nullopt;
    if (std::exchange(upload_, chunk.upload) != chunk.upload) {
        if (!whole_) whole_ = lane_.ports.shelf().take_bin();
        memory_ = whole_->open(chunk.total);
        lane_.held_snapshots.note(whole_, chunk.total, lane_.now);
        received_ = 0;
        began_at_ = lane_.now;
        go_back();
    }
    if (chunk.offset > received_ && chunk.stamp >= went_back_at_ && went_back_at_ < lane_.now) go_back();
    if (chunk.offset != received_) return std::nullopt;
    received_ += chunk.bytes.copy(memory_ + received_, whole_->view().size() - received_);
    asked_ = std::max(asked_, received_);
    if (is_of_a_copy()) lane_.figures.bytes_copied += chunk.bytes.size();
    if (received_ < whole_->view().size()) {
        fill_window();
        return std::nullopt;
    }
    lane_.send(source_, peer::Fetched{shard_, ticket_}, Traffic::bulk);
    return ShardSnapshot{chunk.position, std::move(whole_), chunk.extends};
}

void Uploads::on(BoxId from, const peer::Fetch& fetch, Replica& replica, ByteView changes) {
    const Log& log = replica.log();
    const bool is_of_this_history = epoch_of(log.last_position().term) >= lane_.plan_of(fetch.shard).forked;
    const Key key{fetch.shard, from};
    const auto known = uploads_.find(key);
    if (known == uploads_.end() || known->second.fetch.ticket != fetch.ticket) {
        if (fetch.snapshot_from == peer::only_the_checkpoint) return;
        uploads_[key] = {.is_patch = !changes.empty()};
    }
    Upload& upload = uploads_[key];
    upload.fetch = fetch;
    upload.asked_at = lane_.now;
    if (!upload.is_ready() && upload.is_patch) {
        if (!fetch.snapshot_from || changes.empty() || !is_of_this_history ||
            !replica.request_patch(fetch.snapshot_from->index, fetch.ticket, changes))
            return static_cast<void>(uploads_.erase(key));
    } else if (!upload.is_ready() && fetch.snapshot_from) {
        // Silence sends the joiner to another source.
        if (!replica.has_state() || !replica.executes() || !is_of_this_history ||
            log.committed() < fetch.snapshot_from->index || would_keep_clients_waiting(lane_, replica))
            return static_cast<void>(uploads_.erase(key));
        upload.wants_snapshot = true;
        request_snapshot_if_due(upload);
    } else if (!upload.is_ready() && upload.read_ticket == 0) {
        upload.content.position = replica.reach().value_or(Position{});
        Buffer joined;
        upload.unsynced = log.between(log.base().index, log.last(), joined);
        lane_.store.read(fetch.shard, upload.read_ticket = ++lane_.last_ticket);
    }
    if (!upload.is_ready()) return answer(from, fetch, upload);
    if (held_.size() < most_held_fetches) held_.emplace_back(from, fetch);
    answer_held();
    // Its true answer must follow the chunks that are held. Meanwhile the box is not to take this one for gone.
    if (fetch.length == 0 && !held_.empty() && held_.back().second.ticket == fetch.ticket) answer(from, fetch, {});
}

bool Uploads::is_urgent(const Upload& upload) const {
    return upload.is_patch || is_awaited(lane_, upload.fetch.shard, upload.fetch.snapshot_from);
}

void Uploads::request_snapshot_if_due(Upload& upload) {
    if (!upload.wants_snapshot || upload.is_ready() || !upload.fetch.snapshot_from) return;
    Replica* const replica = lane_.find_replica(upload.fetch.shard);
    if (replica == nullptr) return;
    // A large one waits for a storm to pass. If each waited afresh, lasting pressure would allow only a shard in every
    // few seconds.
    const std::uint64_t bytes = replica->saved().base_bytes();
    const bool is_small = bytes != 0 && bytes <= lane_.tuning.load_bytes;
    if (!is_small && !is_urgent(upload) && !lane_.leeway.lets_begin(lane_.leeway.last_ample_at())) return;
    upload.wants_snapshot = false;
    replica->request_snapshot(false, upload.fetch.snapshot_from->extends);
}

// The leeway changes only in sweeps, so the fetches of one upload stay in their order.
void Uploads::answer_held() {
    std::erase_if(held_, [&](const auto& held) {
        const auto& [box, fetch] = held;
        const auto found = uploads_.find({fetch.shard, box});
        if (found == uploads_.end() || found->second.fetch.ticket != fetch.ticket) return true;
        if (!is_urgent(found->second) && !lane_.leeway.allows(Leeway::Use::sending)) {
            TANDEM_RARE("a source holds a chunk back");
            return false;
        }
        answer(box, fetch, found->second);
        return true;
    });
}

void Uploads::on(BoxId from, const peer::Fetched& fetched) {
    const auto found = uploads_.find({fetched.shard, from});
    if (found != uploads_.end() && found->second.fetch.ticket == fetched.ticket) uploads_.erase(found);
}

void Uploads::on(const peer::Checkpoint& checkpoint, Replica& replica) {
    if (replica.request_checkpoint(checkpoint.at, checkpoint.extends)) checkpoints_[checkpoint.shard] = checkpoint;
}

void Uploads::report_checkpoint(const peer::Checkpoint& checkpoint, const ShardSnapshot& snapshot) {
    for (const auto& [spare, source] : checkpoint.spares) {
        const Key key{checkpoint.shard, spare};
        // On a slow link, each checkpoint would otherwise cut off the one before.
        const auto earlier = uploads_.find(key);
        const bool is_fetching = earlier != uploads_.end() && earlier->second.fetch.stamp != Instant{} &&
                                 lane_.now - earlier->second.asked_at < source_patience;
        const bool is_source = source == lane_.self.box && !is_fetching;
        if (is_source) {
            uploads_[key] = {.fetch = {checkpoint.shard, checkpoint.ticket, peer::only_the_checkpoint},
                             .asked_at = lane_.now,
                             .content = snapshot,
                             .id = wire::Fixed64{lane_.ports.random_seed() | 1U}};
        }
        lane_.send(spare, peer::CheckpointTaken{checkpoint.shard, checkpoint.ticket, snapshot.position,
                                                snapshot.extends, snapshot.digest, is_source});
    }
}

void Uploads::drop(const Erasure& erasure) {
    std::erase_if(uploads_, [&](const auto& item) {
        const auto& [key, upload] = item;
        // A spare needs this one for the same erasure.
        const bool is_clean =
            upload.is_checkpoint() && upload.content.is_whole() && upload.content.position >= erasure.through;
        return key.first == erasure.shard && !is_clean;
    });
}

void Uploads::offer(ShardId shard, const ShardSnapshot& snapshot) {
    const bool is_patch = snapshot.patches != wire::Fixed64{};
    const auto checkpoint = checkpoints_.find(shard);
    if (checkpoint != checkpoints_.end() && !is_patch && snapshot.position.index >= checkpoint->second.at)
        report_checkpoint(checkpoints_.extract(checkpoint).mapped(), snapshot);
    for (auto at = uploads_.lower_bound({shard, 0}); at != uploads_.end() && at->first.first == shard; ++at) {
        Upload& upload = at->second;
        const std::optional<peer::SnapshotFrom> from = upload.fetch.snapshot_from;
        if (upload.is_ready() || !from || snapshot.position.index < from->index) continue;
        const bool suits = is_patch ? snapshot.patches == upload.fetch.ticket
                                    : !upload.is_patch && (snapshot.is_whole() || snapshot.extends == from->extends);
        if (suits) begin(at->first, upload, snapshot);
    }
}

void Uploads::on_read(std::uint64_t ticket, Holdings& holdings) {
    for (auto& [key, upload] : uploads_) {
        if (upload.read_ticket != ticket) continue;
        upload.entries = std::exchange(holdings.entries, {});
        upload.before_state = wire::encode(holdings.snapshot_position) + wire::encode(holdings.snapshot.size());
        upload.before_entries = wire::encode(upload.entries.size() + upload.unsynced.size());
        begin(key, upload, {upload.content.position, holdings.snapshot.empty() ? nullptr : holdings.bin});
    }
}

void Uploads::begin(Key key, Upload& upload, const ShardSnapshot& content) {
    upload.content = content;
    upload.id = wire::Fixed64{lane_.ports.random_seed() | 1U};
    upload.fetch.offset = upload.fetch.length = 0;
    answer(key.second, upload.fetch, upload);
}

std::array<ByteView, 5> Uploads::Upload::parts() const {
    if (!is_ready()) return {};
    return {before_state, content.state ? content.state->view() : ByteView{}, before_entries, entries, unsynced};
}

void Uploads::answer(BoxId to, const peer::Fetch& fetch, const Upload& upload) {
    const std::size_t length = std::min(fetch.length, lane_.tuning.chunk_bytes);
    std::uint64_t total = 0;
    ByteView bytes;
    std::string joined;  // For a chunk that spans parts.
    for (const ByteView part : upload.parts()) {
        const std::size_t skipped = std::min(fetch.offset - std::min(fetch.offset, total), part.size());
        const ByteView more = part.substr(skipped, length - bytes.size());
        total += part.size();
        if (more.empty()) continue;
        if (!bytes.empty()) joined = std::string(bytes).append(more);
        bytes = bytes.empty() ? more : ByteView(joined);
    }
    peer::Chunk chunk{fetch.shard, fetch.ticket, upload.id,  upload.content.position, upload.content.extends,
                      total,       fetch.offset, fetch.stamp};
    chunk.bytes = bytes;
    chunk.checksum = checksum_of(chunk);
    lane_.leeway.spend(Leeway::Use::sending, bytes.size());
    lane_.send(to, chunk, Traffic::bulk);
}

void Uploads::sweep() {
    // Clients may have begun to wait for a copy that was put off, and its box asks again only much later.
    for (auto& [key, upload] : uploads_) request_snapshot_if_due(upload);
    answer_held();
    std::erase_if(uploads_,
                  [&](const auto& item) { return lane_.now - item.second.asked_at > lane_.tuning.upload_lifetime; });
}

}  // namespace tandem
