#include "io/storage/disk_store.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "io/storage/entry_finder.hpp"
#include "io/storage/journal.hpp"
#include "io/storage/retention.hpp"

namespace tandem::storage {
namespace {

constexpr std::uint64_t smallest_segment = std::uint64_t{64} << 10U;
constexpr std::uint64_t largest_segment = std::uint64_t{16} << 20U;
constexpr std::uint64_t segments_in_journal = 16;

os::File open_folder(const Folder& folder) {
    os::create_folder(folder.path);
    os::File lock = os::lock_folder(folder.path);
    folder.claim();
    return lock;
}

// A segment is not recycled while anyone besides the store holds its extent.
using Lease = std::shared_ptr<Extent>;

// Reads of different shards, which share one scan.
struct ReadBatch {
    std::map<ShardId, std::uint64_t> tickets;
    Selection selection;
    std::map<Serial, Lease> leases;
    std::vector<Extent> extents;
    std::map<ShardId, Holdings> holdings;
};

}  // namespace

// Three threads take part. The lane's decides everything; `keeper_` does what changes files, in the order of the calls;
// `reader_` scans the journal. What goes to the reader goes by way of the keeper, so that it sees that order too.
class DiskStore::Parts {
public:
    explicit Parts(const StoreOptions& options)
        : folder_{options.folder, options.cluster_id}, retention_(options.journal_bytes) {
        survey();
        begin_segment();
    }

    WriteNumber append(ShardId shard, Position position, ByteView entry) {
        journal_.append(entry);
        retention_.note_entry(shard, position);
        return journal_.next_write();
    }

    void save_snapshot(ShardId shard, Position position, BinPtr state) {
        if (reads_.tickets.contains(shard)) dispatch_reads();
        const std::uint64_t bytes = state->view().size();
        const auto report = [=, this, stamp = retention_.begin_save(shard)](StoreListener& listener) {
            retention_.end_save(shard, stamp, position, bytes);
            listener.on_snapshot_saved(shard, position);
        };
        keeper_.post([=, this, state = std::move(state)] {
            snapshots_.begin_save(shard, position, state->view(), [this, report] { completions_.post(report); });
            keeper_.post([this] { snapshots_.finish_saves(); });  // Behind the saves that are waiting already.
        });
    }

    void read(ShardId shard, std::uint64_t ticket) {
        if (reads_.tickets.contains(shard)) dispatch_reads();
        reads_.tickets[shard] = ticket;
        reads_.selection.shards[shard].first_write = first_write_[shard];
        for (const auto& [serial, lease] : segments_) {
            if ((lease->inherited && !surveyed_) || retention_.needs(shard, serial)) reads_.leases[serial] = lease;
        }
        completions_.doorbell().ring();  // Those asked for until the next `poll` go together.
    }

    void drop(ShardId shard) {
        if (reads_.tickets.contains(shard)) dispatch_reads();
        if (retention_.needs(shard, journal_.segment())) journal_.withdraw(shard);
        first_write_[shard] = journal_.next_write();
        retention_.drop(shard);
        keeper_.post([this, shard] { snapshots_.drop(shard); });
    }

    void flush() {
        if (failure_) return;
        try {
            start_write();
        } catch (const std::system_error&) {
            failure_ = std::current_exception();
            completions_.doorbell().ring();
        }
    }

    void poll(StoreListener& listener) {
        if (failure_) std::rethrow_exception(failure_);
        try {
            deliver(listener);
        } catch (const std::system_error&) {
            failure_ = std::current_exception();
            throw;
        }
    }

    [[nodiscard]] int fd() const { return completions_.doorbell().fd(); }
    [[nodiscard]] Duration unsynced_age(Instant now) const { return journal_.unsynced_age(now); }
    [[nodiscard]] bool is_writing() const { return journal_.is_writing(); }

    [[nodiscard]] StoreCounters counters() const {
        StoreCounters counters = counters_;
        for (const auto& [serial, lease] : segments_) counters.journal_bytes += lease->bytes;
        return counters;
    }

private:
    struct Copy {
        Retention::Overdue from;
        std::optional<WriteNumber> write;  // Known once the entries have been read and appended again.
    };

    void start_write() {
        const Serial segment = journal_.segment();
        const std::size_t bytes = journal_.flush();
        if (bytes == 0) return;
        counters_.journal_bytes_written += bytes;
        // Copies do not age the journal, or they could keep each other going for ever.
        retention_.note_written(bytes - std::min(bytes, std::exchange(copied_into_next_write_, 0)));
        if (journal_.segment() != segment) begin_segment();
    }

    void begin_segment() {
        const Serial serial = journal_.segment();
        segments_[serial] = std::make_shared<Extent>(Extent{serial, 0, false});
        retention_.begin_segment(serial);
        // Segments grow with the journal, so a small cluster starts fast and stays small.
        const std::uint64_t wanted =
            std::min(retention_.target_bytes() / segments_in_journal, counters().journal_bytes);
        keeper_.post([this, bytes = std::clamp(wanted, smallest_segment, largest_segment)] {
            completions_.post([this, next = segment_files_.prepare(bytes)](StoreListener&) { journal_.supply(next); });
        });
    }

    void deliver(StoreListener& listener) {
        const auto completions = completions_.take();
        if (const auto written = journal_.reap()) {
            segments_.at(written->segment)->bytes = written->end;
            synced_ = written->write;
            listener.on_synced(synced_);
        }
        for (const auto& completion : completions) completion(listener);
        while (const auto shard = retention_.next_to_ask()) listener.on_snapshot_wanted(*shard);
        if (batches_in_flight_ == 0) dispatch_reads();
        advance_copy();
        retire_segments();
    }

    // Until it ends, nobody knows which shards need the inherited segments, and they all stay.
    void survey() {
        std::vector<Extent> extents;
        for (const Serial serial : found_.segments) {
            extents.push_back({serial, file_size(folder_.segment(serial))});
            segments_[serial] = std::make_shared<Extent>(extents.back());
        }
        keeper_.post([this, extents] {
            reader_.post([this, extents, snapshots = snapshots_.summarise()] {
                completions_.post([this, snapshots, survey = finder_.inherit(extents, snapshots)](StoreListener&) {
                    retention_.inherit(survey, snapshots);
                    surveyed_ = true;
                });
            });
        });
    }

    void dispatch_reads() {
        if (reads_.tickets.empty()) return;
        const auto batch = std::make_shared<ReadBatch>(std::exchange(reads_, {}));
        for (const auto& [serial, lease] : batch->leases) batch->extents.push_back(*lease);
        ++batches_in_flight_;
        keeper_.post([this, batch] {
            for (const auto& [shard, ticket] : batch->tickets) batch->holdings[shard] = snapshots_.load(shard);
            reader_.post([this, batch] {
                finder_.find(batch->holdings, batch->extents, batch->selection);
                completions_.post([this, batch](StoreListener& listener) { finish_reads(*batch, listener); });
            });
        });
    }

    void finish_reads(ReadBatch& batch, StoreListener& listener) {
        --batches_in_flight_;
        batch.leases.clear();
        for (const auto& [shard, ticket] : batch.tickets) {
            listener.on_read(shard, ticket, std::move(batch.holdings[shard]));
        }
    }

    void advance_copy() {
        if (copy_) {
            if (!copy_->write || *copy_->write > synced_) return;
            retention_.note_copied(copy_->from);
            copy_.reset();
        } else if (auto overdue = retention_.overdue()) {
            Selection selection;
            for (const ShardId shard : overdue->shards) selection.shards[shard].first_write = first_write_[shard];
            reader_.post([this, selection, lease = segments_.at(overdue->segment)] {
                auto found = scan_segment(folder_, *lease, selection);
                completions_.post([this, found = std::move(found)](StoreListener&) { append_copies(found); });
            });
            copy_ = {std::move(*overdue)};
        }
    }

    void append_copies(const ByShard<Found>& copies) {
        if (!copy_) return;
        copy_->write = synced_;
        for (const auto& [shard, found] : copies) {
            if (!retention_.needs(shard, copy_->from.segment)) continue;
            copy_->write = append(shard, found.highest, found.entries);
            copied_into_next_write_ += found.entries.size();
            counters_.bytes_copied_forward += found.entries.size();
        }
    }

    void retire_segments() {
        std::erase_if(segments_, [&](const auto& kept) {
            const auto& [serial, lease] = kept;
            if (lease.use_count() > 1 || serial >= journal_.oldest_open_segment()) return false;
            if (!retention_.release(serial)) return false;
            keeper_.post([this, serial = serial] { segment_files_.retire(serial); });
            if (lease->inherited) reader_.post([this, serial = serial] { finder_.forget(serial); });
            return true;
        });
    }

    // Shared by the threads.
    const Folder folder_;
    const os::File lock_ = open_folder(folder_);
    const Listing found_ = folder_.list();
    Completions completions_;

    // The keeper's, then the reader's.
    SegmentFiles segment_files_{folder_, found_.segments.empty() ? 0 : *found_.segments.rbegin()};
    SnapshotFiles snapshots_{folder_, found_};
    EntryFinder finder_{folder_};

    // The lane's.
    Journal journal_{folder_.cluster, segment_files_.prepare(smallest_segment), completions_};
    WriteNumber synced_ = 0;
    Retention retention_;
    std::map<Serial, Lease> segments_;
    bool surveyed_ = false;
    ByShard<WriteNumber> first_write_;  // Since the shard was last dropped.
    ReadBatch reads_;
    unsigned batches_in_flight_ = 0;
    std::optional<Copy> copy_;
    std::size_t copied_into_next_write_ = 0;
    StoreCounters counters_;
    std::exception_ptr failure_;

    // Last, so that they stop first, and the keeper before the reader to which it posts.
    os::Worker reader_{"journal-reader", completions_.passing_on_failure()};
    os::Worker keeper_{"snapshots", completions_.passing_on_failure()};
};

std::filesystem::path lane_folder(const std::filesystem::path& data, LaneId lane) {
    return data / fmt::format("lane-{}", lane);
}

DiskStore::DiskStore(const StoreOptions& options) : parts_(std::make_unique<Parts>(options)) {}

DiskStore::~DiskStore() = default;

WriteNumber DiskStore::append(ShardId shard, Position position, ByteView entry) {
    return parts_->append(shard, position, entry);
}

void DiskStore::save_snapshot(ShardId shard, Position position, BinPtr state) {
    parts_->save_snapshot(shard, position, std::move(state));
}

void DiskStore::read(ShardId shard, std::uint64_t ticket) {
    parts_->read(shard, ticket);
}

void DiskStore::drop(ShardId shard) {
    parts_->drop(shard);
}

void DiskStore::flush() {
    parts_->flush();
}

int DiskStore::fd() const {
    return parts_->fd();
}

void DiskStore::poll(StoreListener& listener) {
    parts_->poll(listener);
}

Duration DiskStore::unsynced_age(Instant now) const {
    return parts_->unsynced_age(now);
}

bool DiskStore::is_writing() const {
    return parts_->is_writing();
}

StoreCounters DiskStore::counters() const {
    return parts_->counters();
}

}  // namespace tandem::storage
