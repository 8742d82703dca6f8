#include "tools/cli/series/series_writer.hpp"

#include <fmt/format.h>

#include "module/module_file.hpp"
#include "tools/cli/moment.hpp"

namespace tandem::cli {
namespace {

using std::chrono::milliseconds;

constexpr std::chrono::seconds writers_lease{60};
constexpr std::size_t largest_last_pack = std::size_t{1} << 20U;
// A restore unpacks at most about so many times the state, or this much if that is more.
constexpr std::uint64_t most_states_in_series = 5;
constexpr std::uint64_t least_full_series = std::uint64_t{256} << 20U;

// Fills packs with the bytes that all shards of one cut add. For any thread.
class PackFiller {
public:
    PackFiller(ObjectStore& store, const Series& series, WallTime taken)
        : store_(store), series_(series), taken_(taken) {}

    std::uint64_t add(ByteView bytes) {
        std::unique_lock lock(mutex_);
        const std::uint64_t start = size();
        open_.append(bytes);
        while (open_.size() >= pack_bytes) store_pack(lock);
        return start;
    }

    void finish(StoredCut& cut) {
        std::unique_lock lock(mutex_);
        if (open_.size() > largest_last_pack) store_pack(lock);
        cut.packs = packs_;
        cut.last_pack = open_;
    }

    // A cut that fails again and again must not fill the store. What stays goes with its series.
    void take_back() noexcept {
        try {
            side_by_side(packs_, [&](std::size_t pack) { store_.remove(series_.pack_key(taken_, pack)); });
        } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
        }
    }

    [[nodiscard]] std::uint64_t size() const { return packed_ + open_.size(); }
    [[nodiscard]] std::uint64_t stored() const { return stored_; }

private:
    void store_pack(std::unique_lock<std::mutex>& lock) {
        const std::size_t size = std::min(open_.size(), pack_bytes);
        const std::string full = std::exchange(open_, open_.substr(size));
        const std::string key = series_.pack_key(taken_, packs_++);
        packed_ += size;
        lock.unlock();
        stored_ += put_sealed(store_, key, ByteView(full).substr(0, size));
        lock.lock();
    }

    ObjectStore& store_;
    const Series& series_;
    const WallTime taken_;
    std::mutex mutex_;
    std::string open_;
    std::uint64_t packs_ = 0;
    std::uint64_t packed_ = 0;
    std::atomic<std::uint64_t> stored_ = 0;
};

}  // namespace

AddedCut SeriesWriter::add(const Cut& cut) {
    // A restore chooses by this time, so it is never raised. But the cuts under one writer's id must rise.
    const WallTime earlier = std::exchange(taken_, std::chrono::ceil<milliseconds>(cut.taken));
    if (taken_ <= earlier) {
        open_.reset();
        id_ = random_bits();
    }
    std::vector<std::string> remarks;
    if (open_) close_series_if_damaged(remarks);
    if (!can_add_to_series(cut)) begin_series(cut, remarks);
    AddedCut added = add_to_series(cut);
    added.remarks = std::move(remarks);
    // A command that was paused for longer than its pin holds may have lost its series meanwhile.
    std::unique_ptr<OpenSeries> open = std::move(open_);  // If that cannot be told, the next cut begins another.
    if (store_.get(added.series.key()) && !store_.get(added.series.deletion_key())) {
        open_ = std::move(open);
        return added;
    }
    store_.remove(added.series.cut_key(taken_));
    throw std::runtime_error("another program has deleted the cuts that this one builds on");
}

bool SeriesWriter::can_add_to_series(const Cut& cut) const {
    const Duration series_lasts = keep_ == keep_for_ever ? longest_series : std::min<Duration>(keep_, longest_series);
    return open_ && open_->series.origin == cut.origin && taken_ - open_->series.begun < series_lasts &&
           open_->restore_bytes < std::max(most_states_in_series * open_->cut_bytes, least_full_series);
}

void SeriesWriter::close_series_if_damaged(std::vector<std::string>& remarks) {
    std::optional<std::string> damaged;
    try {
        damaged = open_->watch.find_damage(store_, taken_);
    } catch (const std::runtime_error&) {
        std::ignore = is_claimed_for_backups(store_);  // This throws too if the whole store is away.
        damaged = data_folder_of(open_->series.name());
    }
    if (!damaged) return;
    remarks.push_back(
        fmt::format("{} is missing or damaged, so cuts from {} on may be lost. This one begins a new series", *damaged,
                    exact_moment_text(open_->series.begun)));
    open_.reset();
}

void SeriesWriter::begin_series(const Cut& cut, std::vector<std::string>& remarks) {
    open_.reset();
    claim_for_backups(store_);
    const std::vector<Series> earlier = list_series_of(store_, cut.origin);
    // No trouble with an earlier series may keep a new one from beginning.
    const auto look_after_earlier = [&](const auto& step) {
        try {
            step();
        } catch (const std::runtime_error& error) {
            remarks.push_back(fmt::format("an earlier series cannot be read or deleted: {}", error.what()));
        }
    };
    look_after_earlier([&] {
        const auto last = find_cut(store_, earlier, WallTime::max());
        if (!last || last->taken <= taken_) return;
        remarks.push_back(fmt::format("{} has a later cut, of {}. A restore without --at takes the latest",
                                      store_.name(), exact_moment_text(last->taken)));
    });
    const Series series{taken_, cut.origin, id_, kind_};
    auto pin = std::make_unique<Pin>(store_, series, writers_lease);
    look_after_earlier([&] { drop_unfinished_series(store_); });
    store_.put(series.key(), "");
    try {
        list_series_of(store_, cut.origin);  // Another cluster's backup may have begun at the same moment.
    } catch (const AnotherClustersBackup&) {
        store_.remove(series.key());
        throw;
    }
    if (kind_ == BackupKind::following) store_.put(series.keep_key(keep_), "");
    open_ = std::make_unique<OpenSeries>(OpenSeries{series, std::move(pin), SeriesWatch(series)});
}

AddedCut SeriesWriter::add_to_series(const Cut& cut) {
    OpenSeries& open = *open_;
    AddedCut added{.taken = taken_, .shards = cut.ranges.size(), .series = open.series};
    StoredCut stored{open.latest, cut.modules, cut.ranges, std::vector<StreamRecipe>(added.shards)};
    std::vector<Chunks> chunks(added.shards);
    open.chunks.resize(added.shards);
    PackFiller packs(store_, open.series, taken_);
    try {
        side_by_side(added.shards, [&](std::size_t shard) {
            StreamDiffer differ(open.chunks[shard], seed_, std::bind_front(&PackFiller::add, &packs));
            cut.read_shard(static_cast<ShardId>(shard), std::bind_front(&StreamDiffer::add, &differ));
            std::tie(stored.shards[shard], chunks[shard]) = differ.finish();
        });
        packs.finish(stored);
        if (cut.by_machines) store_.put(open.series.ahead_key(taken_, *cut.by_machines), "");
        for (const std::string& name : cut.modules) {
            if (open.modules.contains(name)) continue;
            const std::string file = cut.read_module(name);
            if (module_hash(file) != name) throw std::runtime_error("the cluster's module " + name + " is damaged");
            open.watch.add(open.series.module_key(name), put_sealed(store_, open.series.module_key(name), file));
            open.modules.insert(name);
        }
    } catch (...) {
        packs.take_back();
        throw;
    }
    // If this fails the cut may exist all the same, so its packs stay.
    const std::string encoded = wire::encode(stored);
    const std::uint64_t cut_object_bytes = put_sealed(store_, open.series.cut_key(taken_), encoded);
    added.added_bytes = packs.stored() + cut_object_bytes;
    for (const StreamRecipe& shard : stored.shards) added.bytes += shard.size;
    open.watch.add(open.series.cut_key(taken_), cut_object_bytes);
    for (std::uint64_t pack = 0; pack < stored.packs; ++pack)
        open.watch.add(open.series.pack_key(taken_, pack), packs.stored() / stored.packs);
    open.latest = taken_;
    open.chunks = std::move(chunks);
    open.cut_bytes = added.bytes;
    open.restore_bytes += packs.size() + encoded.size() - stored.last_pack.size();
    return added;
}

}  // namespace tandem::cli
