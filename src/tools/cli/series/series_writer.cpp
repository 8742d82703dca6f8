#include "tools/cli/series/series_writer.hpp"

#include "module/module_file.hpp"

namespace tandem::cli {
namespace {

using std::chrono::milliseconds;

constexpr std::chrono::seconds writers_lease{60};
constexpr std::chrono::minutes series_is_listed_every{10};  // Listing a day's cuts takes seconds.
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
    taken_ = std::max<WallTime>(std::chrono::ceil<milliseconds>(cut.taken), taken_ + milliseconds(1));
    if (!can_add_to_series(cut)) begin_series(cut);
    const AddedCut added = add_to_series(cut);
    if (finds_series_whole()) return added;
    open_.reset();
    throw std::runtime_error("another program has deleted the cuts that this one builds on");
}

bool SeriesWriter::can_add_to_series(const Cut& cut) const {
    return open_ && open_->series.origin == cut.origin && taken_ - open_->series.begun < series_lasts_ &&
           open_->restore_bytes < std::max(most_states_in_series * open_->cut_bytes, least_full_series);
}

// A command that was paused for longer than its pin holds may have lost its series. One lost object spoils all later
// cuts too.
bool SeriesWriter::finds_series_whole() {
    OpenSeries& open = *open_;
    if (!store_.get(open.series.key())) return false;
    if (taken_ - open.listed.value_or(open.series.begun) < series_is_listed_every) return true;
    const std::string folder = data_folder_of(open.series.name());
    std::set<std::string> found;
    for (const ObjectStore::Entry& entry : store_.list(folder, "")) found.insert(folder + entry.name);
    open.listed = taken_;
    return std::ranges::includes(found, open.keys);
}

void SeriesWriter::begin_series(const Cut& cut) {
    open_.reset();
    claim_for_backups(store_);
    // A restore takes the cut with the latest time, so that must be this one, even if a clock has gone back.
    if (const auto last = find_cut(store_, list_series_of(store_, cut.origin), WallTime::max()))
        taken_ = std::max<WallTime>(taken_, last->taken + milliseconds(1));
    const Series series{taken_, cut.origin, id_, kind_};
    auto pin = std::make_unique<Pin>(store_, series, writers_lease);
    drop_unfinished_series(store_);
    store_.put(series.key(), "");
    try {
        list_series_of(store_, cut.origin);  // Another cluster's backup may have begun at the same moment.
    } catch (const AnotherClustersBackup&) {
        store_.remove(series.key());
        throw;
    }
    open_ = std::make_unique<OpenSeries>(OpenSeries{series, std::move(pin)});
}

AddedCut SeriesWriter::add_to_series(const Cut& cut) {
    OpenSeries& open = *open_;
    AddedCut added{taken_, cut.ranges.size()};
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
        for (const std::string& name : cut.modules) {
            if (open.keys.contains(open.series.module_key(name))) continue;
            const std::string file = cut.read_module(name);
            if (module_hash(file) != name) throw std::runtime_error("the cluster's module " + name + " is damaged");
            put_sealed(store_, open.series.module_key(name), file);
            open.keys.insert(open.series.module_key(name));
        }
    } catch (...) {
        packs.take_back();
        throw;
    }
    // If this fails the cut may exist all the same, so its packs stay.
    const std::string encoded = wire::encode(stored);
    added.added_bytes = packs.stored() + put_sealed(store_, open.series.cut_key(taken_), encoded);
    for (const StreamRecipe& shard : stored.shards) added.bytes += shard.size;
    open.keys.insert(open.series.cut_key(taken_));
    for (std::uint64_t pack = 0; pack < stored.packs; ++pack) open.keys.insert(open.series.pack_key(taken_, pack));
    open.latest = taken_;
    open.chunks = std::move(chunks);
    open.cut_bytes = added.bytes;
    open.restore_bytes += packs.size() + encoded.size() - stored.last_pack.size();
    return added;
}

}  // namespace tandem::cli
