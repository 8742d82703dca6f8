#include "tools/sim/disk.hpp"

namespace tandem::sim {

void Disk::damage(Random& random) {
    if (random.chance(0.3)) map = nullptr;
    for (auto& [shard, files] : shards) {
        if (random.chance(0.2)) files = {.entries = std::move(files.entries), .high_water = files.high_water};
        if (random.chance(0.5))
            std::erase_if(files.entries, [&](const StoredEntry& /*entry*/) { return random.chance(0.2); });
    }
}

Position Disk::Files::furthest() const {
    Position furthest = snapshot ? snapshot_position : Position{};
    for (const StoredEntry& entry : entries) furthest = std::max(furthest, entry.position);
    return furthest;
}

WriteNumber SimStore::append(ShardId shard, Position position, ByteView entry) {
    open_.push_back({shard, {position, std::string(entry)}});
    return open_number_;
}

void SimStore::save_snapshot(ShardId shard, Position position, BinPtr state) {
    save(shard, position, std::move(state), false);
}

Position SimStore::snapshot_to_extend(ShardId shard) const {
    if (const auto saved = last_saves_.find(shard); saved != last_saves_.end()) return saved->second;
    const auto files = disk_.shards.find(shard);
    return files == disk_.shards.end() ? Position{} : files->second.snapshot_position;
}

void SimStore::extend_snapshot(ShardId shard, Position position, const BinPtr& increment) {
    TANDEM_CHECK(snapshot_to_extend(shard) != Position{});
    save(shard, position, increment, true);
}

void SimStore::save(ShardId shard, Position position, BinPtr bytes, bool is_increment) {
    last_saves_[shard] = position;
    operations_.emplace_back([this, shard, position, bytes = std::move(bytes), is_increment] {
        Disk::Files& files = disk_.shards[shard];
        // An increment to a base that has been damaged is lost with it, and nobody is told.
        if (!is_increment || files.snapshot) {
            std::string snapshot = is_increment ? *files.snapshot : std::string();
            files.snapshot = std::make_shared<const std::string>(std::move(snapshot.append(bytes->view())));
            files.snapshot_position = position;
        }
        files.high_water = std::max(files.high_water, position);
        std::erase_if(files.entries, [&](const Disk::StoredEntry& entry) { return entry.position <= position; });
        listener_.on_snapshot_saved(shard, position);
    });
}

void SimStore::note_snapshot_due(ShardId shard) {
    operations_.emplace_back([this, shard] { listener_.on_snapshot_wanted(shard); });
}

void SimStore::note_committed(ShardId shard, Position position) {
    disk_.shards[shard].committed = position;
}

void SimStore::read(ShardId shard, std::uint64_t ticket) {
    if (world_.now() < reads_held_until_) return thread_.post(reads_held_until_, [=, this] { read(shard, ticket); });
    ++reads_waiting_;
    operations_.emplace_back([this, shard, ticket] {
        --reads_waiting_;
        const Disk::Files& files = disk_.shards[shard];
        const Position saved = files.snapshot ? files.snapshot_position : Position{};
        const BinPtr bin = shelf_.shelve(files.snapshot ? ByteView(*files.snapshot) : ByteView{});
        Holdings holdings{.snapshot_position = saved, .snapshot = bin->view(), .bin = bin};
        for (const Disk::StoredEntry& entry : files.entries) holdings.entries += entry.bytes;
        holdings.high_water = files.high_water;
        holdings.may_lack_entries = files.furthest() < files.high_water;
        holdings.committed = files.committed;
        listener_.on_read(shard, ticket, std::move(holdings));
    });
}

std::optional<Position> SimStore::inherited_reach(ShardId shard) const {
    const Disk::Files& files = disk_.shards[shard];
    return is_surveyed_ && files.furthest() >= files.high_water ? std::optional(files.furthest()) : std::nullopt;
}

void SimStore::drop(ShardId shard) {
    last_saves_[shard] = {};
    // Entries go at once, so that those appended after this call are spared.
    if (const auto files = disk_.shards.find(shard); files != disk_.shards.end()) {
        for (const Disk::StoredEntry& entry : files->second.entries) disk_.dropped[shard].push_back(entry.position);
        files->second.entries.clear();
    }
    operations_.emplace_back([this, shard] {
        const auto files = disk_.shards.find(shard);
        if (files != disk_.shards.end()) files->second = {.entries = std::move(files->second.entries)};
    });
}

std::uint64_t SimStore::age_told_before(BoxId witness) const {
    return told_before_.greatest_to(witness, age_at_start_);
}

std::uint64_t SimStore::confide_in(const std::vector<BoxId>& witnesses) {
    disk_.ages[lane_].told.confide_in(witnesses, age_at_start_);
    return 0;
}

// It raises no alert, since a scrambled link brings old heartbeats.
bool SimStore::witness(BoxId box, DiskAge age) {
    std::uint64_t& seen = disk_.ages[lane_].witnessed[box];
    seen = std::max(seen, age.now);
    return false;
}

std::uint64_t SimStore::witnessed(BoxId box) const {
    return disk_.ages[lane_].witnessed[box];
}

void SimStore::doubt(ShardId shard, Position until) {
    Position& high_water = disk_.shards[shard].high_water;
    high_water = std::max(high_water, until);
}

void SimStore::skip_age_to(std::uint64_t age) {
    disk_.ages[lane_].own = std::max(disk_.ages[lane_].own, age);
    disk_.ages[lane_].told.write_off_through(age);
}

void SimStore::purge(const std::vector<Erasure>& erasures, ErasureNumber number) {
    is_purging_ = true;
    purge_number_ = number;
    operations_.emplace_back([this, erasures] {
        for (const Erasure& erasure : erasures) {
            const auto is_unwanted = [&](const Disk::StoredEntry& entry) { return entry.position <= erasure.through; };
            const auto files = disk_.shards.find(erasure.shard);
            if (files != disk_.shards.end()) std::erase_if(files->second.entries, is_unwanted);
            std::erase_if(disk_.dropped[erasure.shard], [&](Position each) { return each <= erasure.through; });
        }
        disk_.purged[lane_] = purge_number_;
        is_purging_ = false;
    });
}

void SimStore::take_back_purge(ErasureNumber number) {
    disk_.purged[lane_] = std::min(disk_.purged[lane_], number - 1);
    purge_number_ = std::min(purge_number_, number - 1);
}

void SimStore::flush() {
    if (writing_.empty() && !open_.empty()) {
        writing_.swap(open_);
        write_began_ = world_.now();
        ++open_number_;
    }
    if (stuck_) return;
    if (!writing_.empty() && !std::exchange(write_posted_, true))
        thread_.post(completion_time(), [this] { finish_write(); });
    if (!operations_.empty() && !std::exchange(operation_posted_, true))
        thread_.post(completion_time(), [this] { finish_operation(); });
}

void SimStore::finish_write() {
    write_posted_ = false;
    if (stuck_) return;
    std::vector<ShardId> pinning;
    for (auto& [shard, entry] : writing_) {
        Disk::Files& files = disk_.shards[shard];
        files.high_water = std::max(files.high_water, entry.position);
        files.entries.push_back(std::move(entry));
        if (files.entries.size() % options_.entries_per_snapshot == 0) pinning.push_back(shard);
    }
    writing_.clear();
    ++disk_.ages[lane_].own;
    listener_.on_synced(open_number_ - 1);
    for (const ShardId shard : pinning) listener_.on_snapshot_wanted(shard);
}

void SimStore::finish_operation() {
    operation_posted_ = false;
    is_surveyed_ = is_surveyed_ || !stuck_;
    // Reads and saves are quick beside a sync, so a few go together.
    for (int done = 0; done < 8 && !stuck_ && !operations_.empty(); ++done) {
        const Job operation = std::move(operations_.front());
        operations_.pop_front();
        operation();
    }
}

void SimStore::set_stuck(bool stuck) {
    stuck_ = stuck;
    thread_.wake(world_.now());
}

void SimStore::tear() {
    writing_.resize(world_.random().below(writing_.size() + 1));
    for (auto& [shard, entry] : writing_) disk_.shards[shard].entries.push_back(std::move(entry));
    writing_.clear();
}

}  // namespace tandem::sim
