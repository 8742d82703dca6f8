// How cuts lie in a store. A *series* is a whole cut, and then cuts that each hold only what differs from the one
// before. A series has one writer and shares nothing with another, so writers need no lock, and a series is deleted as
// a whole. journal/following-backups.md has the reasons.
//
//   series/NAME            Empty. It shows that a writer has begun, and 0.6.0 knows a series only by it.
//   deleted/NAME           Empty. The series may not be used, and only this lets anybody delete its data.
//   data/NAME/cut-TIME     A StoredCut. It is written last, and so makes its cut exist.
//   data/NAME/pack-TIME-N  The bytes that a cut adds, in runs of `pack_bytes`.
//   data/NAME/module-HASH
//   data/NAME/keep-SECONDS Empty. The --keep of the command that wrote the series, where 0 is for ever.
//   pins/NAME+...          See pruning.hpp.
//   erasures/              See backup/stored_ledger.hpp.
//
// Every function throws std::runtime_error, saying what is wrong.
#pragma once

#include <span>

#include "base/layout.hpp"
#include "tools/cli/series/difference.hpp"
#include "tools/cli/stores/object_store.hpp"

namespace tandem::cli {

inline constexpr std::size_t pack_bytes = std::size_t{8} << 20U;
// No cut is later than this after its series began, which bounds a restore's work and the search for a cut.
inline constexpr Duration longest_series = std::chrono::hours(24);

inline constexpr std::chrono::seconds keep_for_ever{0};

// Each kind of backup deletes only its own kind.
enum class BackupKind : std::uint8_t { single, following };

struct Series {
    WallTime begun;
    std::uint64_t origin = 0;  // The cluster's.
    std::uint64_t writer = 0;  // Drawn by the command, which writes one series after another.
    BackupKind kind = BackupKind::single;

    [[nodiscard]] std::string name() const;
    [[nodiscard]] std::string key() const { return "series/" + name(); }
    [[nodiscard]] std::string deletion_key() const { return "deleted/" + name(); }
    [[nodiscard]] std::string keep_key(std::chrono::seconds keep) const;
    [[nodiscard]] std::string cut_key(WallTime taken) const;
    [[nodiscard]] std::string ahead_key(WallTime taken, WallTime by_machines) const;
    [[nodiscard]] std::string pack_key(WallTime taken, std::uint64_t number) const;
    [[nodiscard]] std::string module_key(const std::string& module) const;
};

inline std::string data_folder_of(const std::string& series_name) {
    return "data/" + series_name + '/';
}

struct StoredCut {
    std::optional<WallTime> earlier;  // The cut that it builds on. One whose writing seemed to fail may lie between.
    std::vector<std::string> modules;
    std::vector<Range> ranges;
    std::vector<StreamRecipe> shards;
    std::uint64_t packs = 0;
    std::string last_pack;  // A small one lies here, so that most cuts take one request.
};

struct CutInSeries {
    Series series;
    WallTime taken;  // In whole milliseconds.
};

// These four give the oldest first.
std::vector<Series> list_series(ObjectStore& store);
std::vector<Series> list_deleted_series(ObjectStore& store);
// Throws AnotherClustersBackup unless all are of that cluster.
std::vector<Series> list_series_of(ObjectStore& store, std::uint64_t origin);
std::vector<WallTime> list_cuts(ObjectStore& store, const Series& series);
// Empty for a series of 0.6.0, which did not say.
std::optional<std::chrono::seconds> stored_keep(ObjectStore& store, const Series& series);
// The last that was taken at or before that time.
std::optional<CutInSeries> find_cut(ObjectStore& store, const std::vector<Series>& all, WallTime at);
// What the cluster's clock is known to have reached by then. It stays ahead of machines whose clocks have stepped back.
WallTime cluster_time_at(ObjectStore& store, const std::vector<Series>& all, WallTime by_machines);

// An object in `data` is compressed, and has a checksum that covers its key too. Returns the bytes that were stored.
std::uint64_t put_sealed(ObjectStore& store, const std::string& key, ByteView content);
// Empty if it is missing or damaged.
std::optional<std::string> get_sealed(ObjectStore& store, const std::string& key);
// The same, but empty too if the store fails for this object while it answers for another.
std::optional<std::string> get_sealed_if_readable(ObjectStore& store, const std::string& key);

// Reads the objects, and returns the key of one that is missing or damaged.
std::optional<std::string> find_damaged_object(ObjectStore& store, std::span<const std::string> keys);
// Reads all that a restore of the cut may need, and throws if any of it is missing or damaged.
void require_sound(ObjectStore& store, const CutInSeries& cut);

}  // namespace tandem::cli
