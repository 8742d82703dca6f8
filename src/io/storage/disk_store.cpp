#include "io/storage/disk_store.hpp"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/storage/commit_marks.hpp"
#include "io/storage/due_snapshots.hpp"
#include "io/storage/entry_finder.hpp"
#include "io/storage/forward_copies.hpp"
#include "io/storage/journal.hpp"
#include "io/storage/paced_saves.hpp"
#include "io/storage/purge.hpp"
#include "io/storage/retention.hpp"
#include "io/storage/scrub_rounds.hpp"
#include "io/storage/shard_reads.hpp"
#include "io/storage/snapshot_tips.hpp"
#include "io/storage/space_watch.hpp"

namespace tandem::storage {
namespace {

constexpr std::uint64_t smallest_segment = std::uint64_t{64} << 10U;
constexpr std::uint64_t largest_segment = std::uint64_t{16} << 20U;
constexpr std::uint64_t segments_in_journal = 16;
// No snapshot is asked for while so much waits for the disk. This is how a slow disk slows the nodes and the links too.
constexpr std::uint64_t most_unsaved_bytes = std::uint64_t{8} << 20U;
constexpr std::uint32_t first_format_with_high_water = 3;

os::File open_folder(const Folder& folder) {
    os::create_folder(folder.path);
    return os::lock_folder(folder.path);
}

bool expects_high_water(const Folder& folder, const Listing& found) {
    const std::optional<std::uint32_t> format = folder.format();
    return format ? *format >= first_format_with_high_water : !found.segments.empty();
}

}  // namespace

// The lane's thread decides everything; `keeper_` does what changes files, in the order of the calls; `reader_` scans
// the journal. What goes to the reader goes by way of the keeper, so that it sees that order too.
class DiskStore::Parts {
public:
    Parts(const StoreOptions& options, Shelf& shelf)
        : shelf_(shelf),
          folder_{options.folder, options.cluster_id},
          past_(folder_, options.past),
          retention_(options.journal_bytes),
          space_({std::bind_front(options.measure, options.folder), [this](FreeSpace space) { note_space(space); },
                  completions_, keeper_, past_}),
          scrubber_(folder_, options.scrubbing) {
        // After the first high-water mark, which the format promises. Before any entry, which an earlier version would
        // take for damage if it did not refuse the folder.
        folder_.claim();
        keeper_.post(os::give_way);
        reader_.post(os::give_way);
        survey();
        space_.start();
        begin_segment();
    }

    WriteNumber append(ShardId shard, Position position, ByteView entry) {
        journal_.append({shard, position}, entry);
        retention_.note_entry(shard, position);
        purge_.note_stored(shard);
        return journal_.next_write();
    }

    void save_snapshot(ShardId shard, Position position, BinPtr state) {
        reads_.dispatch_read_of(shard);
        purge_.note_stored(shard);
        tips_.replace(shard, position, state->view().size());
        save({shard, position, std::move(state), false});
    }

    [[nodiscard]] Position snapshot_to_extend(ShardId shard) const { return tips_.to_extend(shard); }

    void extend_snapshot(ShardId shard, Position position, BinPtr increment) {
        TANDEM_CHECK(snapshot_to_extend(shard) != Position{});
        reads_.dispatch_read_of(shard);
        tips_.extend(shard, position, increment->view().size());
        save({shard, position, std::move(increment), true});
    }

    void note_snapshot_due(ShardId shard) { due_.add(shard, steady_now()); }

    [[nodiscard]] bool is_worth_saving(ShardId shard) const {
        return saves_.unsaved_bytes() < 4 * most_unsaved_bytes && !retention_.is_saving(shard) &&
               (retention_.is_ripe(shard) || due_.has(shard));
    }

    void read(ShardId shard, std::uint64_t ticket) { reads_.add(shard, ticket, first_write_[shard]); }

    void drop(ShardId shard) {
        reads_.dispatch_read_of(shard);
        journal_.withdraw(shard);
        first_write_[shard] = journal_.next_write();
        retention_.drop(shard);
        tips_.drop(shard);
        high_water_.drop(shard);
        marker_.end(shard, {});
        purge_.save_stored_shards();
        keeper_.post([this, shard] { snapshots_.drop(shard); });
    }

    HighWater& high_water() { return high_water_; }
    CommitMarker& marker() { return marker_; }
    Purge& purge() { return purge_; }
    SpaceWatch& space() { return space_; }
    PacedSaves& saves() { return saves_; }
    EntryFinder& finder() { return finder_; }

    void flush() {
        if (failure_) return;
        if (!due_.empty() && keeps_up_with_saves() && due_.is_turn(steady_now())) completions_.doorbell().ring();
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
    [[nodiscard]] SyncTimes recent_syncs() const { return journal_.recent_syncs(); }

    [[nodiscard]] StoreCounters counters() const {
        StoreCounters counters = counters_;
        counters.bytes_copied_forward = copies_.total_bytes();
        counters.replay_since = past_.since();
        for (const auto& [serial, lease] : segments_) counters.journal_bytes += lease->bytes;
        return counters;
    }

private:
    [[nodiscard]] bool keeps_up_with_saves() const { return saves_.unsaved_bytes() < most_unsaved_bytes; }

    void save(SnapshotFiles::Save save) {
        const ShardId shard = save.shard;
        const Position position = save.position;
        const std::uint64_t size = save.bytes->view().size();
        const auto report = [=, this, stamp = retention_.begin_save(shard, size)](StoreListener& listener) {
            if (retention_.end_save(shard, stamp, position)) high_water_.note_saved(shard, position);
            due_.on_saved(shard, size, steady_now());
            listener.on_snapshot_saved(shard, position);
        };
        save.on_saved = [this, report] { completions_.post(report); };
        saves_.add(std::move(save));
    }

    void ask_for_snapshots(StoreListener& listener) {
        if (!keeps_up_with_saves()) return;
        while (const auto shard = retention_.next_to_ask()) listener.on_snapshot_wanted(*shard);
        if (const auto shard = due_.empty() ? std::nullopt : due_.take_turn(steady_now()))
            listener.on_snapshot_wanted(*shard);
    }

    void start_write() {
        if (purge_.holds_back_journal()) return;
        const Serial segment = journal_.segment();
        const std::size_t bytes = journal_.flush();
        if (bytes == 0) return;
        counters_.journal_bytes_written += bytes;
        // Copies do not age the journal, or they could keep each other going for ever.
        retention_.note_written(bytes - std::min(bytes, copies_.take_unwritten_bytes()));
        if (journal_.segment() != segment) begin_segment();
        slack_.set_least_share(retention_.least_share());
    }

    void begin_segment() {
        const Serial serial = journal_.segment();
        segments_[serial] = std::make_shared<Extent>(Extent{serial, 0, false});
        retention_.begin_segment(serial);
        space_.note_largest_snapshot(tips_.largest_bytes());
        space_.look_soon();
        // Segments grow with the journal, so a small cluster starts fast and stays small.
        const std::uint64_t wanted = std::min(retention_.lap_bytes() / segments_in_journal, counters().journal_bytes);
        keeper_.post([this, bytes = std::clamp(wanted, smallest_segment, largest_segment)] {
            completions_.post([this, next = segment_files_.prepare(bytes)](StoreListener&) { journal_.supply(next); });
        });
    }

    void note_space(FreeSpace space) {
        retention_.note_space(space);
        if (space >= FreeSpace::nearly_gone) reads_.forget_sorted_copy();
    }

    void deliver(StoreListener& listener) {
        const auto completions = completions_.take();
        if (const Journal::Written* const written = journal_.reap()) {
            segments_.at(written->segment)->bytes = written->end;
            reads_.on_written(*written);
            listener.on_synced(synced_ = written->write);
        }
        for (const auto& completion : completions) completion(listener);
        ask_for_snapshots(listener);
        reads_.advance();
        copies_.advance();
        retire_segments();
        purge_.advance(surveyed_ && !copies_.is_copying(), segments_.begin()->first);
    }

    // Until it ends, nobody knows which shards need the inherited segments, and they all stay.
    void survey() {
        std::vector<Extent> extents;
        for (const Serial serial : found_.segments) {
            extents.push_back({serial, size_if_any(folder_.segment(serial))});
            segments_[serial] = std::make_shared<Extent>(extents.back());
        }
        keeper_.post([this, extents] {
            reader_.post([this, extents, snapshots = snapshots_.survey()] {
                const Survey survey = finder_.inherit(extents, snapshots);
                completions_.post([this, snapshots, survey](StoreListener&) { inherit(survey, snapshots); });
            });
        });
    }

    void inherit(const Survey& survey, const std::vector<SnapshotOutline>& snapshots) {
        for (const auto& [serial, segment] : survey) {
            segments_.at(serial)->bytes = segment.condition.end;
            if (segment.condition.end_of_damage != 0) note_damage(serial);
            for (const auto& [shard, highest] : segment.highest) purge_.note_stored(shard);
        }
        for (const SnapshotOutline& snapshot : snapshots) purge_.note_stored(snapshot.shard);
        purge_.save_stored_shards();
        retention_.inherit(survey, snapshots);
        tips_.inherit(snapshots);
        for (const SnapshotOutline& snapshot : snapshots) high_water_.note_found(snapshot.shard, snapshot.position);
        high_water_.settle(survey);
        surveyed_ = true;
        reads_.on_surveyed();
        scrub_rounds_.start();
    }

    void note_damage(Serial segment) {
        if (!damaged_segments_.insert(segment).second) return;
        spdlog::warn("{} is damaged; the rest of it is used", folder_.segment(segment).native());
        if (segment == journal_.segment()) journal_.leave_segment();
    }

    void retire_segments() {
        std::erase_if(segments_, [&](const auto& kept) {
            const auto& [serial, lease] = kept;
            if (lease.use_count() > 1 || serial >= journal_.oldest_open_segment()) return false;
            if (!retention_.release(serial)) return false;
            const bool is_damaged = damaged_segments_.erase(serial) != 0;
            keeper_.post([this, serial = serial, is_damaged] { segment_files_.retire(serial, is_damaged); });
            reads_.on_retired(serial);
            if (lease->inherited) reader_.post([this, serial = serial] { finder_.forget(serial); });
            return true;
        });
    }

    // Shared by the threads.
    Shelf& shelf_;
    const Folder folder_;
    const os::File lock_ = open_folder(folder_);
    const Listing found_ = folder_.list();
    Completions completions_;
    DiskSlack slack_;
    HighWater high_water_{folder_, expects_high_water(folder_, found_), completions_};

    // The keeper's, then the reader's.
    PastFiles past_;
    SegmentFiles segment_files_{folder_, found_.segments.empty() ? 0 : *found_.segments.rbegin(), high_water_, past_};
    SnapshotFiles snapshots_{folder_, found_, past_};
    EntryFinder finder_{folder_, slack_};

    // The lane's.
    Journal journal_{folder_.cluster, segment_files_.prepare(smallest_segment), high_water_, completions_, slack_};
    WriteNumber synced_ = 0;
    Retention retention_;
    std::map<Serial, Lease> segments_;
    bool surveyed_ = false;
    ByShard<WriteNumber> first_write_;  // Since the shard was last dropped.
    SnapshotTips tips_;
    PacedSaves saves_{snapshots_, slack_, keeper_};
    DueSnapshots due_{std::random_device{}()};
    ShardReads reads_{
        {segments_, retention_, tips_, high_water_, shelf_, completions_, keeper_, snapshots_, reader_, finder_}};
    std::set<Serial> damaged_segments_;
    ScrubRounds scrub_rounds_{{folder_, segments_, retention_, tips_, [this](Serial serial) { note_damage(serial); },
                               completions_, scrubber_, keeper_, snapshots_, past_}};
    Purge purge_{{folder_, journal_, completions_, keeper_, reader_, scrubber_, segment_files_, snapshots_, past_}};
    ForwardCopies copies_{{folder_, segments_, retention_, tips_, purge_, journal_, synced_, first_write_,
                           std::bind_front(&Parts::append, this), completions_, reader_}};
    CommitMarker marker_{folder_, past_, keeper_};
    SpaceWatch space_;
    StoreCounters counters_;
    std::exception_ptr failure_;

    // Last, so that they stop first, and the keeper before the two to which it posts.
    Scrubber scrubber_;
    os::Worker reader_{"journal-reader", completions_.passing_on_failure()};
    os::Worker keeper_{"snapshots", completions_.passing_on_failure()};
};

std::filesystem::path lane_folder(const std::filesystem::path& data, LaneId lane) {
    return data / fmt::format("lane-{}", lane);
}

DiskStore::DiskStore(const StoreOptions& options, Shelf& shelf) : parts_(std::make_unique<Parts>(options, shelf)) {}

DiskStore::~DiskStore() {
    read_at_leisure(false);  // Its threads must first end their reads.
}

WriteNumber DiskStore::append(ShardId shard, Position position, ByteView entry) {
    return parts_->append(shard, position, entry);
}

void DiskStore::save_snapshot(ShardId shard, Position position, BinPtr state) {
    parts_->save_snapshot(shard, position, std::move(state));
}

Position DiskStore::snapshot_to_extend(ShardId shard) const {
    return parts_->snapshot_to_extend(shard);
}

void DiskStore::extend_snapshot(ShardId shard, Position position, const BinPtr& increment) {
    parts_->extend_snapshot(shard, position, increment);
}

void DiskStore::note_snapshot_due(ShardId shard) {
    parts_->note_snapshot_due(shard);
}

bool DiskStore::is_worth_saving(ShardId shard) const {
    return parts_->is_worth_saving(shard);
}

void DiskStore::set_urgency_of_saves(Urgency urgency) {
    parts_->saves().set_urgency(urgency);
}

std::uint64_t DiskStore::unsaved_snapshot_bytes() const {
    return parts_->saves().unsaved_bytes();
}

bool DiskStore::is_full() const {
    return parts_->space().is_full();
}

void DiskStore::note_committed(ShardId shard, Position position) {
    parts_->high_water().note_committed(shard, position);
}

void DiskStore::mark_for_replays(ShardId shard, Position committed) {
    parts_->marker().advance(shard, committed);
}

void DiskStore::end_for_replays(ShardId shard, WallTime complete_until) {
    parts_->marker().end(shard, complete_until);
}

void DiskStore::read_at_leisure(bool at_leisure) {
    parts_->finder().set_leisure(at_leisure);
}

void DiskStore::read(ShardId shard, std::uint64_t ticket) {
    read_at_leisure(false);  // Until the lane has considered this one too.
    parts_->read(shard, ticket);
}

std::optional<Position> DiskStore::inherited_reach(ShardId shard) const {
    return parts_->high_water().inherited_reach(shard);
}

void DiskStore::drop(ShardId shard) {
    parts_->drop(shard);
}

DiskAge DiskStore::age() const {
    return parts_->high_water().age();
}

std::uint64_t DiskStore::age_told_before(BoxId witness) const {
    return parts_->high_water().age_told_before(witness);
}

std::uint64_t DiskStore::confide_in(const std::vector<BoxId>& witnesses) {
    return parts_->high_water().confide_in(witnesses);
}

bool DiskStore::witness(BoxId box, DiskAge age) {
    return parts_->high_water().witness(box, age);
}

std::uint64_t DiskStore::witnessed(BoxId box) const {
    return parts_->high_water().witnessed(box);
}

void DiskStore::doubt(ShardId shard, Position until) {
    parts_->high_water().doubt(shard, until);
}

void DiskStore::skip_age_to(std::uint64_t age) {
    parts_->high_water().skip_age_to(age);
}

void DiskStore::purge(const std::vector<Erasure>& erasures, ErasureNumber number) {
    parts_->purge().ask_for(erasures, number);
}

bool DiskStore::is_purging() const {
    return parts_->purge().is_active();
}

ErasureNumber DiskStore::purged() const {
    return parts_->purge().finished();
}

void DiskStore::take_back_purge(ErasureNumber number) {
    parts_->purge().take_back(number);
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

SyncTimes DiskStore::recent_syncs() const {
    return parts_->recent_syncs();
}

StoreCounters DiskStore::counters() const {
    return parts_->counters();
}

}  // namespace tandem::storage
