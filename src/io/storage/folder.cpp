#include "io/storage/folder.hpp"

#include <fmt/core.h>

#include <charconv>
#include <stdexcept>

#include "io/storage/block.hpp"

namespace tandem::storage {
namespace {

namespace fs = std::filesystem;

constexpr const char* identity_name = "identity";

// The number after the last dash, or 0.
std::uint64_t last_number(std::string_view name) {
    name.remove_prefix(name.rfind('-') + 1);
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    return number;
}

std::optional<BlockHeader> read_identity(const fs::path& folder) {
    Pages contents;
    if (const auto file = open_stored(folder / identity_name)) contents.load(*file, 0, page_bytes);
    const auto identity = parse_any_block(contents.view());
    if (!identity) return std::nullopt;
    if (!is_readable(identity->header.format)) {
        throw std::runtime_error(
            fmt::format("{} is in disk format {}, but this version of Tandem reads formats 2 to {}", folder.native(),
                        identity->header.format, disk_format));
    }
    return identity->header;
}

}  // namespace

fs::path Folder::segment(Serial serial) const {
    return path / fmt::format("{}journal-{:010}", prefix, serial);
}

fs::path Folder::snapshot(ShardId shard, Serial serial) const {
    return path / fmt::format("{}snapshot-{}-{}", prefix, shard, serial);
}

fs::path Folder::draft(std::size_t number) const {
    return path / fmt::format("{}draft-{}", prefix.empty() ? "snapshot-" : prefix, number);
}

fs::path Folder::high_water(std::uint64_t turn) const {
    return path / fmt::format("high-water-{}", turn);
}

Listing Folder::list() const {
    Listing listing;
    for (const fs::directory_entry& file : fs::directory_iterator(path)) {
        const std::string name = file.path().filename();
        const Serial serial = last_number(name);
        const auto shard = static_cast<ShardId>(last_number(name.substr(0, name.rfind('-'))));
        if (segment(serial).filename() == name) listing.segments.insert(serial);
        if (snapshot(shard, serial).filename() == name) listing.snapshots[shard].insert(serial);
    }
    return listing;
}

std::optional<std::uint32_t> Folder::format() const {
    const std::optional<BlockHeader> found = read_identity(path);
    if (found && found->place.cluster != cluster) {
        throw std::runtime_error(fmt::format(
            "{} holds the data of another cluster; use that cluster's configuration, or an empty data folder",
            path.native()));
    }
    return found ? std::optional(found->format) : std::nullopt;
}

void Folder::claim() const {
    if (format() == disk_format) return;
    Pages identity;
    begin_block(identity);
    seal_block(identity, {.cluster = cluster});
    os::replace_file(path / identity_name, identity.view().substr(0, sizeof(BlockHeader)));
}

std::optional<std::uint64_t> cluster_of(const fs::path& folder) {
    const std::optional<BlockHeader> identity = read_identity(folder);
    return identity ? std::optional(identity->place.cluster) : std::nullopt;
}

}  // namespace tandem::storage
