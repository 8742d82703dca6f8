// The names of a lane's files, and the one that says whose they are.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.hpp"

namespace tandem::storage {

// Only rises within a folder, separately for segments and for snapshots.
using Serial = std::uint64_t;

struct Listing {
    std::set<Serial> segments;
    std::map<ShardId, std::set<Serial>> snapshots;  // A shard's highest counts. The others have been replaced.
};

struct Folder {
    std::filesystem::path path;
    std::uint64_t cluster = 0;
    std::string_view prefix;  // Of the names of segments and snapshots.

    // The same folder, in which those are the ones that are kept only for replays.
    [[nodiscard]] Folder past() const { return {path, cluster, "past-"}; }
    [[nodiscard]] std::filesystem::path past_horizon() const { return path / "past-horizon"; }
    [[nodiscard]] std::filesystem::path purge_note() const { return path / "purged"; }
    [[nodiscard]] std::filesystem::path commit_marks() const { return path / "commit-marks"; }
    // A file that is being written, and is never read under that name.
    [[nodiscard]] std::filesystem::path draft(std::size_t number) const;

    [[nodiscard]] std::filesystem::path segment(Serial serial) const;
    [[nodiscard]] std::filesystem::path snapshot(ShardId shard, Serial serial) const;
    [[nodiscard]] std::filesystem::path high_water(std::uint64_t turn) const;
    [[nodiscard]] Listing list() const;
    // The format that the folder is marked with, if any. Throws if it is another cluster's, or of a later format.
    [[nodiscard]] std::optional<std::uint32_t> format() const;
    // Marks the folder as this cluster's, in this version's format.
    void claim() const;
};

// Empty if the folder's identity file is missing or damaged. Throws if it is of a later format.
std::optional<std::uint64_t> cluster_of(const std::filesystem::path& folder);

}  // namespace tandem::storage
