// A folder's single backup. A bucket, and a backup that follows, have series instead (series/series.hpp).
//
// The manifest lists, for each shard, the runs of items that make up its stream, with the checksum of
// each. The runs lie in *packs*, which never change once they are written. A later backup writes new packs for the
// items that the earlier one lacks, and then replaces the manifest, so the folder always holds one whole backup.
// Every function throws std::runtime_error, saying what is wrong.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "base/layout.hpp"
#include "base/os/file.hpp"
#include "base/running_hash.hpp"
#include "base/wire.hpp"
#include "io/storage/disk_guest.hpp"
#include "tools/cli/backup/cut.hpp"
#include "tools/cli/backup/pack_file.hpp"

namespace tandem::cli {

struct Extent {
    wire::Fixed64 pack{};
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    wire::Fixed64 checksum{};
};
using Extents = std::vector<Extent>;

struct Manifest {
    std::uint64_t origin = 0;  // The cluster's.
    WallTime taken;
    std::vector<std::string> modules;  // The last was running.
    std::vector<Extents> shards;
    std::vector<Range> ranges;            // Of each shard.
    std::vector<std::uint64_t> erasures;  // The number of each shard's latest.

    [[nodiscard]] std::uint64_t bytes() const;
};

std::uint64_t bytes_of(const Extents& extents);

class Archive {
public:
    explicit Archive(std::filesystem::path folder, BackupKey key = {})
        : folder_(std::move(folder)), key_(std::move(key)) {}

    // Keeps backups out for as long as the result lasts, since they delete files. It writes nothing, and other readers
    // may share the folder.
    [[nodiscard]] os::File open_for_reading() const;
    // Empty if there is none.
    [[nodiscard]] std::optional<Manifest> manifest() const;
    // It refers to this archive and to the manifest.
    [[nodiscard]] Cut cut_of(const Manifest& manifest) const;
    // Calls `use` with each of the items, which it has checked.
    void read(const Extents& extents, const std::function<void(ByteView item)>& use) const;
    [[nodiscard]] std::string module(const std::string& name) const;

    // Makes the folder if need be, and keeps other commands out for as long as the result lasts.
    [[nodiscard]] os::File open_for_writing() const;
    // Empty if there is none, or it is damaged.
    [[nodiscard]] std::optional<Manifest> earlier_manifest() const;
    [[nodiscard]] bool has_module(const std::string& name) const;
    void add_module(const std::string& name, ByteView file) const;
    // Makes it the folder's backup, and deletes the files that it does not need. Returns why some of those stay.
    std::vector<std::string> commit(const Manifest& manifest) const;  // NOLINT(modernize-use-nodiscard)

private:
    friend class ShardWriter;

    [[nodiscard]] std::filesystem::path pack_file(wire::Fixed64 pack) const;
    // `operation` is LOCK_SH or LOCK_EX, and `rival` says who can be in its way.
    [[nodiscard]] os::File lock(int operation, std::string_view rival) const;
    [[nodiscard]] std::set<std::filesystem::path> files_of(const Manifest& manifest) const;
    [[nodiscard]] std::vector<std::string> keep_only(const Manifest& manifest) const;
    // Empty if it is missing, unreadable or cannot be decrypted.
    [[nodiscard]] std::optional<std::string> read_file(const std::filesystem::path& file) const;
    void write_file(const std::filesystem::path& file, ByteView bytes) const;
    [[nodiscard]] std::optional<std::string> find_module(const std::string& name) const;
    // False if it is missing or damaged. `pack` is the extent's, and is kept open from one call to the next.
    bool read_extent(const Extent& extent, std::optional<PackFile>& pack, std::string& bytes) const;
    [[noreturn]] void fail(const std::filesystem::path& file) const;

    std::filesystem::path folder_;
    BackupKey key_;
    mutable storage::DiskGuest disk_{folder_};
};

// Stores one shard's stream, and writes only the items that `earlier` lacks.
class ShardWriter {
public:
    ShardWriter(const Archive& archive, const Extents& earlier);

    void add(ByteView item);
    // Syncs what it has written.
    Extents finish();
    [[nodiscard]] std::uint64_t written() const { return written_; }

private:
    using ItemHash = std::pair<std::uint64_t, std::uint64_t>;
    struct Place {
        wire::Fixed64 pack{};
        std::uint64_t offset = 0;
    };

    [[nodiscard]] ItemHash hash_of(ByteView item) const;
    void write(std::size_t size);

    const Archive& archive_;
    const wire::Fixed64 pack_;  // Random, and so also the seed of the items' hashes.
    boost::unordered_flat_map<ItemHash, Place> stored_;
    std::optional<PackFile> file_;
    Buffer unwritten_;
    std::uint64_t written_ = 0;
    Extents extents_;
    RunningHash checksum_;  // Of the last extent.
};

}  // namespace tandem::cli
