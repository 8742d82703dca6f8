// Adds cuts to a store. It begins a new series when it starts, when the old one has grown long or large, and when
// somebody has deleted a part of that. It may be killed at any moment.
#pragma once

#include <set>

#include "tools/cli/backup/cut.hpp"
#include "tools/cli/series/pruning.hpp"

namespace tandem::cli {

struct AddedCut {
    WallTime taken;
    std::size_t shards = 0;
    std::uint64_t bytes = 0;        // Of all its items.
    std::uint64_t added_bytes = 0;  // To the store.
};

class SeriesWriter {
public:
    SeriesWriter(ObjectStore& store, BackupKind kind, Duration series_lasts = longest_series)
        : store_(store), kind_(kind), series_lasts_(std::min(series_lasts, longest_series)) {}

    // Once this returns, the cut can be restored. If it throws, the earlier ones are unharmed and another may follow.
    AddedCut add(const Cut& cut);

private:
    struct OpenSeries {
        Series series;
        std::unique_ptr<Pin> pin;
        std::optional<WallTime> latest;
        std::vector<Chunks> chunks;       // Of the latest cut, by shard.
        std::set<std::string> keys;       // Of the objects that later cuts may build on.
        std::optional<WallTime> listed;   // When those were last looked for.
        std::uint64_t cut_bytes = 0;      // Of the latest cut.
        std::uint64_t restore_bytes = 0;  // What a restore of it may have to unpack.
    };

    [[nodiscard]] bool can_add_to_series(const Cut& cut) const;
    [[nodiscard]] bool finds_series_whole();
    void begin_series(const Cut& cut);
    AddedCut add_to_series(const Cut& cut);

    ObjectStore& store_;
    const BackupKind kind_;
    const Duration series_lasts_;
    const std::uint64_t id_ = random_bits();
    const std::uint64_t seed_ = random_bits();
    WallTime taken_;  // Of the cut that is being added. It rises, whatever the cluster's clock does.
    std::unique_ptr<OpenSeries> open_;
};

}  // namespace tandem::cli
