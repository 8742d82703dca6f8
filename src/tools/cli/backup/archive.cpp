#include "tools/cli/backup/archive.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "base/os/error.hpp"
#include "module/module_file.hpp"
#include "module/stored_file.hpp"
#include "tools/cli/stores/object_store.hpp"

namespace tandem::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t backup_format = 1;
constexpr std::uint64_t largest_extent = std::uint64_t{4} << 20U;  // Unless it is one item.
// Left in the cache, a whole pack would reach the disk at once, and a journal on that disk would wait behind it.
constexpr std::size_t write_bytes = std::size_t{1} << 20U;
// A pack of which a backup uses less than this share is not used again, so the folder cannot fill with dead items.
constexpr std::uint64_t least_live_percent = 50;

constexpr std::string_view manifest_name = "manifest";
constexpr std::string_view packs_name = "packs";
constexpr std::string_view modules_name = "modules";

struct ManifestFile {
    std::uint32_t format = backup_format;
    ByteView manifest;
    wire::Fixed64 checksum{};
};

// Whether a file cannot be read for a reason of its own, and not because this program is short of something.
bool is_fault_of_file(const std::system_error& error) {
    using enum std::errc;
    const std::error_code code = error.code();
    return code != too_many_files_open && code != too_many_files_open_in_system && code != not_enough_memory;
}

}  // namespace

std::uint64_t bytes_of(const Extents& extents) {
    return std::transform_reduce(extents.begin(), extents.end(), std::uint64_t{0}, std::plus(),
                                 std::mem_fn(&Extent::size));
}

std::uint64_t Manifest::bytes() const {
    return std::transform_reduce(shards.begin(), shards.end(), std::uint64_t{0}, std::plus(), bytes_of);
}

fs::path Archive::pack_file(wire::Fixed64 pack) const {
    return folder_ / packs_name / fmt::format("{:016x}", static_cast<std::uint64_t>(pack));
}

void Archive::fail(const fs::path& file) const {
    throw std::runtime_error(fmt::format("the backup in {} cannot be used: {} is missing or damaged, or cannot be read",
                                         folder_.string(), file.lexically_relative(folder_).string()));
}

std::optional<std::string> Archive::read_file(const fs::path& file) const try {
    return key_.decrypt(file.lexically_relative(folder_).string(), os::read_file(file));
} catch (const std::system_error& error) {
    if (!is_fault_of_file(error)) throw;
    return std::nullopt;
}

void Archive::write_file(const fs::path& file, ByteView bytes) const {
    os::replace_file(file, key_.encrypt(file.lexically_relative(folder_).string(), bytes));
}

std::optional<Manifest> Archive::earlier_manifest() const {
    const std::string bytes = read_file(folder_ / manifest_name).value_or("");
    const auto file = wire::decode<ManifestFile>(bytes);
    if (!file || wire::Fixed64{hash64(file->manifest, file->format)} != file->checksum) return std::nullopt;
    if (file->format != backup_format) {
        throw std::runtime_error(fmt::format("the backup in {} is of format {}, and this version reads format {}",
                                             folder_.string(), file->format, backup_format));
    }
    const auto manifest = wire::decode<Manifest>(file->manifest);
    return manifest && manifest->ranges.size() == manifest->shards.size() ? manifest : std::nullopt;
}

std::optional<Manifest> Archive::manifest() const {
    std::optional<Manifest> manifest = earlier_manifest();
    if (!manifest && fs::exists(folder_ / manifest_name)) fail(folder_ / manifest_name);
    return manifest;
}

Cut Archive::cut_of(const Manifest& manifest) const {
    return {.id = hash64(wire::encode(manifest)),
            .origin = manifest.origin,
            .taken = manifest.taken,
            .modules = manifest.modules,
            .ranges = manifest.ranges,
            .read_shard = [&](ShardId shard, const Cut::UseItem& use) { read(manifest.shards.at(shard), use); },
            .read_module = std::bind_front(&Archive::module, this)};
}

bool Archive::read_extent(const Extent& extent, std::optional<PackFile>& pack, std::string& bytes) const {
    try {
        if (!pack) pack.emplace(pack_file(extent.pack), O_RDONLY, key_);
        return pack->read(extent.offset, extent.size, bytes) && wire::Fixed64{hash64(bytes)} == extent.checksum;
    } catch (const std::system_error& error) {
        if (!is_fault_of_file(error)) throw;
        return false;
    }
}

void Archive::read(const Extents& extents, const std::function<void(ByteView)>& use) const {
    std::map<wire::Fixed64, std::optional<PackFile>> packs;
    std::string bytes;
    for (const Extent& extent : extents) {
        if (!read_extent(extent, packs[extent.pack], bytes)) fail(pack_file(extent.pack));
        ByteView stream = bytes;
        for (ByteView item = take_item(stream); !item.empty(); item = take_item(stream)) use(item);
    }
}

std::optional<std::string> Archive::find_module(const std::string& name) const {
    std::optional<std::string> file = read_file(stored_module_file(folder_ / modules_name, name));
    return file && module_hash(*file) == name ? file : std::nullopt;
}

bool Archive::has_module(const std::string& name) const {
    return find_module(name).has_value();
}

std::string Archive::module(const std::string& name) const {
    if (std::optional<std::string> file = find_module(name)) return std::move(*file);
    fail(stored_module_file(folder_ / modules_name, name));
}

void Archive::add_module(const std::string& name, ByteView file) const {
    write_file(stored_module_file(folder_ / modules_name, name), file);
    if (!has_module(name)) fail(stored_module_file(folder_ / modules_name, name));
}

os::File Archive::lock(int operation, std::string_view rival) const {
    os::File folder(folder_, O_RDONLY | O_DIRECTORY);
    const int result = ::flock(folder.fd(), operation | LOCK_NB);
    if (result != 0 && errno == EWOULDBLOCK) {
        throw std::runtime_error(fmt::format("{} is in use by {}, so nothing was done. Try again when that has ended",
                                             folder_.string(), rival));
    }
    os::checked(result, "cannot lock {}", folder_.native());
    return folder;
}

os::File Archive::open_for_reading() const {
    if (!fs::is_directory(folder_)) throw std::runtime_error(fmt::format("{} holds no backup", folder_.string()));
    return lock(LOCK_SH, "a backup");
}

os::File Archive::open_for_writing() const {
    os::create_folder(folder_);
    os::File locked = lock(LOCK_EX, "a restore or another backup");
    require_key_of(*open_folder(folder_), key_);
    claim_for_backups(*with_key(open_folder(folder_), key_));
    os::create_folder(folder_ / packs_name);
    os::create_folder(folder_ / modules_name);
    // What unfinished backups have left would otherwise fill the disk, if that is why they failed.
    if (const auto earlier = earlier_manifest(); earlier || !fs::exists(folder_ / manifest_name)) {
        std::ignore = keep_only(earlier.value_or(Manifest{}));  // The commit tries again.
    }
    return locked;
}

std::vector<std::string> Archive::commit(const Manifest& manifest) const {
    // On a network's file system the lock may not reach other machines, and a backup there deletes unfinished packs.
    for (const fs::path& file : files_of(manifest)) {
        if (fs::exists(file)) continue;
        throw std::runtime_error(fmt::format(
            "another program has deleted {}, so this backup was not finished and replaces nothing", file.string()));
    }
    os::sync_folder(folder_ / packs_name);
    const std::string encoded = wire::encode(manifest);
    write_file(folder_ / manifest_name,
               wire::encode(ManifestFile{backup_format, encoded, wire::Fixed64{hash64(encoded, backup_format)}}));
    return keep_only(manifest);
}

std::set<fs::path> Archive::files_of(const Manifest& manifest) const {
    std::set<wire::Fixed64> packs;
    for (const Extents& extents : manifest.shards) {
        for (const Extent& extent : extents) packs.insert(extent.pack);
    }
    std::set<fs::path> needed;
    for (const wire::Fixed64 pack : packs) needed.insert(pack_file(pack));
    for (const std::string& name : manifest.modules) needed.insert(stored_module_file(folder_ / modules_name, name));
    return needed;
}

std::vector<std::string> Archive::keep_only(const Manifest& manifest) const {
    std::vector<std::string> remarks;
    const std::set<fs::path> needed = files_of(manifest);
    for (const std::string_view subfolder : {packs_name, modules_name}) {
        for (const fs::directory_entry& entry : fs::directory_iterator(folder_ / subfolder)) {
            std::error_code error;
            if (needed.contains(entry.path()) || entry.is_directory(error)) continue;
            fs::remove(entry.path(), error);
            if (!error) continue;
            remarks.push_back(fmt::format("{} cannot be deleted, and may have what was erased since: {}",
                                          entry.path().string(), error.message()));
        }
    }
    return remarks;
}

// It reads all that it may use again, so damage to the earlier backup is not passed on.
ShardWriter::ShardWriter(const Archive& archive, const Extents& earlier) : archive_(archive), pack_{random_bits()} {
    constexpr std::size_t most_packs = 32;  // Reading keeps a shard's packs open.
    std::map<wire::Fixed64, std::uint64_t> live;
    for (const Extent& extent : earlier) live[extent.pack] += extent.size;
    if (live.size() >= most_packs)
        live.erase(std::ranges::min_element(live, {}, [](auto pack) { return pack.second; }));
    std::map<wire::Fixed64, std::optional<PackFile>> packs;
    std::string bytes;
    for (const Extent& extent : earlier) {
        std::optional<PackFile>& pack = packs[extent.pack];
        if (!archive.read_extent(extent, pack, bytes) || !pack) continue;
        if (100 * live[extent.pack] < least_live_percent * pack->size()) continue;
        ByteView stream = bytes;
        for (ByteView item = take_item(stream); !item.empty(); item = take_item(stream)) {
            stored_[hash_of(item)] = {extent.pack,
                                      extent.offset + static_cast<std::uint64_t>(item.data() - bytes.data())};
        }
    }
}

ShardWriter::ItemHash ShardWriter::hash_of(ByteView item) const {
    const XXH128_hash_t hash = XXH3_128bits_withSeed(item.data(), item.size(), static_cast<std::uint64_t>(pack_));
    return {hash.low64, hash.high64};
}

void ShardWriter::add(ByteView item) {
    const auto stored = stored_.find(hash_of(item));
    const Place place = stored != stored_.end() ? stored->second : Place{pack_, written_ + unwritten_.size()};
    if (stored == stored_.end()) unwritten_.append(item);
    if (unwritten_.size() >= write_bytes) write(unwritten_.size() - unwritten_.size() % PackFile::block_bytes);

    const auto runs_on = [&](const Extent& last) {
        return last.pack == place.pack && last.offset + last.size == place.offset &&
               last.size + item.size() <= largest_extent;
    };
    if (extents_.empty() || !runs_on(extents_.back())) {
        extents_.push_back({place.pack, place.offset});
        checksum_ = {};
    }
    checksum_.add(item);
    extents_.back().size += item.size();
    extents_.back().checksum = wire::Fixed64{checksum_.value()};
}

void ShardWriter::write(std::size_t size) {
    if (size == 0) return;
    if (!file_) file_.emplace(archive_.pack_file(pack_), O_WRONLY | O_CREAT | O_EXCL, archive_.key_);
    archive_.disk_.await_turn(size);
    file_->append(unwritten_.view().substr(0, size));
    written_ += size;
    unwritten_.consume(size);
}

Extents ShardWriter::finish() {
    write(unwritten_.size());
    if (file_) file_->sync();
    return std::move(extents_);
}

}  // namespace tandem::cli
