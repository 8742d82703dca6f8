// Adds cuts to a store. It begins a new series when it starts, when the old one has grown long or large, and when
// a part of that is lost or damaged. It may be killed at any moment.
#pragma once

#include <set>

#include "tools/cli/backup/cut.hpp"
#include "tools/cli/series/pruning.hpp"
#include "tools/cli/series/series_watch.hpp"

namespace tandem::cli {

struct AddedCut {
    WallTime taken;
    std::size_t shards = 0;
    std::uint64_t bytes = 0;        // Of all its items.
    std::uint64_t added_bytes = 0;  // To the store.
    Series series;
    std::vector<std::string> remarks;  // For the operator.
};

class SeriesWriter {
public:
    SeriesWriter(ObjectStore& store, BackupKind kind, std::chrono::seconds keep = keep_for_ever)
        : store_(store), kind_(kind), keep_(keep) {}

    // Once this returns, the cut can be restored. If it throws, the earlier ones are unharmed and another may follow.
    AddedCut add(const Cut& cut);

private:
    struct OpenSeries {
        Series series;
        std::unique_ptr<Pin> pin;
        SeriesWatch watch;
        std::optional<WallTime> latest;
        std::vector<Chunks> chunks;  // Of the latest cut, by shard.
        std::set<std::string> modules;
        std::uint64_t cut_bytes = 0;      // Of the latest cut.
        std::uint64_t restore_bytes = 0;  // What a restore of it may have to unpack.
    };

    [[nodiscard]] bool can_add_to_series(const Cut& cut) const;
    void close_series_if_damaged(std::vector<std::string>& remarks);
    void begin_series(const Cut& cut, std::vector<std::string>& remarks);
    AddedCut add_to_series(const Cut& cut);

    ObjectStore& store_;
    const BackupKind kind_;
    const std::chrono::seconds keep_;
    std::uint64_t id_ = random_bits();
    const std::uint64_t seed_ = random_bits();
    WallTime taken_;  // Of the cut that is being added.
    std::unique_ptr<OpenSeries> open_;
};

}  // namespace tandem::cli
