#include "io/storage/shard_reads.hpp"

namespace tandem::storage {
namespace {

// Of snapshots and entries that are read together. After a blackout every shard is asked for, and they must not all be
// in memory.
constexpr std::uint64_t most_bytes_in_batch = std::uint64_t{16} << 20U;
// Later reads may have to scan the journal, so more of them share one scan.
constexpr std::uint64_t most_bytes_in_scan = std::uint64_t{256} << 20U;
// Further reads wait while the lane holds so much of the snapshots that it has lately been given.
constexpr std::uint64_t most_bytes_handed_out = std::uint64_t{128} << 20U;
constexpr std::chrono::seconds longest_wait_for_room{2};
constexpr std::chrono::milliseconds between_looks_for_room{5};
// It serves the reads that follow a start, and goes this long after the last of them. After 30 s the kernel would write
// it back, in front of the journal.
constexpr std::chrono::seconds life_of_sorted_copy{10};

}  // namespace

ShardReads::ShardReads(Parts parts) : parts_(parts), sorted_until_(steady_now() + life_of_sorted_copy) {}

void ShardReads::add(ShardId shard, std::uint64_t ticket, WriteNumber first_write) {
    dispatch_read_of(shard);
    Read& read = reads_.emplace_back(shard, ticket, first_write, parts_.high_water.of(shard));
    for (const auto& [serial, lease] : parts_.segments) {
        if ((lease->inherited && !surveyed_) || parts_.retention.needs(shard, serial)) read.leases.push_back(lease);
    }
    parts_.completions.doorbell().ring();  // Those asked for until the next `advance` go together.
}

void ShardReads::advance() {
    if (batches_in_flight_ == 0 && surveyed_ && !reads_.empty()) dispatch_reads_if_there_is_room();
    if (has_sorted_copy_ && batches_in_flight_ == 0 && steady_now() >= sorted_until_) forget_sorted_copy();
}

void ShardReads::dispatch_read_of(ShardId shard) {
    const auto read = std::ranges::find(reads_, shard, &Read::shard);
    if (read == reads_.end()) return;
    std::rotate(reads_.begin(), read, std::next(read));
    dispatch_reads(surveyed_ && has_room_for_reads() ? bytes_of_a_batch() : 1);
}

std::uint64_t ShardReads::bytes_of_a_batch() const {
    return has_sorted_copy_ && parts_.finder.has_sorted_all() ? most_bytes_in_batch : most_bytes_in_scan;
}

bool ShardReads::has_room_for_reads() const {
    return handed_out_.bytes_since(steady_now() - longest_wait_for_room) < most_bytes_handed_out;
}

void ShardReads::dispatch_reads_if_there_is_room() {
    if (has_room_for_reads()) return dispatch_reads(bytes_of_a_batch());
    if (std::exchange(awaits_room_, true)) return;
    parts_.keeper.post_after(between_looks_for_room,
                             [this] { parts_.completions.post([this](StoreListener&) { awaits_room_ = false; }); });
}

void ShardReads::dispatch_reads(std::uint64_t most_bytes) {
    const auto batch = std::make_shared<ReadBatch>();
    std::map<Serial, Extent> extents;
    std::uint64_t journal_bytes = 0;
    for (const auto& [serial, lease] : parts_.segments) journal_bytes += lease->bytes;
    const std::uint64_t usual_entry_bytes = journal_bytes / std::max<std::size_t>(1, parts_.retention.shard_count());
    for (std::uint64_t bytes = 0; !reads_.empty() && bytes < most_bytes; reads_.pop_front()) {
        const Read& read = batch->reads.emplace_back(std::move(reads_.front()));
        bytes += parts_.tips.of(read.shard).outline.bytes + usual_entry_bytes + 1;
        batch->selection.shards[read.shard].first_write = read.first_write;
        for (const Lease& lease : read.leases) extents[lease->serial] = *lease;
    }
    for (const auto& [serial, extent] : extents) {
        const auto index = indexes_.find(serial);
        batch->sources.push_back(
            {extent, index == indexes_.end() ? std::nullopt : index->second.find(batch->selection)});
    }
    ++batches_in_flight_;
    parts_.keeper.post([this, batch] {
        for (const Read& read : batch->reads)
            batch->holdings[read.shard] = parts_.snapshots.load(read.shard, parts_.shelf);
        parts_.reader.post([this, batch] {
            batch->furthest = parts_.finder.find(batch->holdings, batch->sources, batch->selection);
            parts_.completions.post([this, batch](StoreListener& listener) { finish_reads(*batch, listener); });
        });
    });
}

void ShardReads::finish_reads(ReadBatch& batch, StoreListener& listener) {
    --batches_in_flight_;
    sorted_until_ = steady_now() + life_of_sorted_copy;
    for (const Read& read : std::exchange(batch.reads, {})) {
        Holdings& holdings = batch.holdings[read.shard];
        holdings.high_water = std::max(read.high_water, parts_.high_water.inherited(read.shard));
        holdings.may_lack_entries = batch.furthest[read.shard] < holdings.high_water;
        holdings.committed = parts_.high_water.committed(read.shard);
        if (holdings.bin) handed_out_.note(holdings.bin, holdings.snapshot.size(), steady_now());
        listener.on_read(read.shard, read.ticket, std::move(holdings));
    }
}

void ShardReads::forget_sorted_copy() {
    if (surveyed_ && std::exchange(has_sorted_copy_, false))
        parts_.reader.post([this] { parts_.finder.forget_sorted(); });
}

}  // namespace tandem::storage
