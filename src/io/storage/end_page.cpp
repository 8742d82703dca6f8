#include "io/storage/end_page.hpp"

#include <array>

namespace tandem::storage {
namespace {

// A power cut leaves each sector of a write either whole or as it was. A few flipped bits leave it nearly whole.
constexpr std::size_t sector_bytes = 512;
constexpr std::size_t digests_of_sector = 4;
constexpr std::size_t most_digested_bytes = 1000 * sector_bytes;  // Their digests fill the page.

struct EndPage {
    std::uint64_t block_offset = 0;
    ByteView digests;  // Empty for a longer block, in which any damage then looks like a torn write.
};

using SectorDigests = std::array<char, digests_of_sector>;

// Each is of every fourth word, so that even a short block has several. That of zeros is zero.
SectorDigests digest_sector(const char* sector) {
    std::array<std::uint64_t, digests_of_sector> sums{};
    for (std::size_t at = 0; at < sector_bytes; at += sizeof sums) {
        std::array<std::uint64_t, digests_of_sector> words{};
        std::memcpy(words.data(), sector + at, sizeof words);
        for (std::size_t each = 0; each < sums.size(); ++each) sums[each] += words[each];
    }
    SectorDigests digests{};
    for (std::size_t each = 0; each < sums.size(); ++each)
        digests[each] = static_cast<char>(sums[each] * 0x9E3779B97F4A7C15U >> 56U);
    return digests;
}

// Zeros that agree prove nothing, since a sector that was never written has them too.
bool has_landed(const char* sector, ByteView wanted) {
    const SectorDigests found = digest_sector(sector);
    std::size_t agreeing = 0;
    bool has_proof = false;
    for (std::size_t each = 0; each < found.size(); ++each) {
        if (found[each] != wanted[each]) continue;
        ++agreeing;
        has_proof = has_proof || found[each] != 0;
    }
    return has_proof && agreeing + 1 >= found.size();
}

bool has_landed_whole(ByteView block, ByteView digests) {
    const std::size_t sectors = digests.size() / digests_of_sector;
    if (sectors == 0 || sectors * sector_bytes > block.size()) return false;
    for (std::size_t sector = 0; sector < sectors; ++sector) {
        if (!has_landed(&block[sector * sector_bytes], digests.substr(sector * digests_of_sector))) return false;
    }
    return true;
}

std::optional<EndPage> end_page_in(ByteView bytes, BlockPlace place) {
    const auto block = parse_block(bytes.substr(0, page_bytes), place, BlockKind::end_page);
    return block ? wire::decode<EndPage>(block->payload) : std::nullopt;
}

}  // namespace

void append_end_page(Pages& write, BlockPlace place) {
    std::array<char, most_digested_bytes / sector_bytes * digests_of_sector> digests;  // NOLINT(*-member-init)
    std::size_t length = 0;
    const std::size_t used = write.size() == 0 ? 0 : claimed_size(write.view(), place);
    for (std::size_t at = 0; at < used && used <= most_digested_bytes; at += sector_bytes, length += digests_of_sector)
        std::ranges::copy(digest_sector(write.data() + at), &digests.at(length));
    thread_local Pages page;
    begin_block(page);
    page.append(wire::encode(EndPage{place.offset, {digests.data(), length}}));
    seal_block(page, {place.cluster, place.file, place.offset + write.size()}, 0, BlockKind::end_page);
    write.append(page.view());
}

TailLoss examine_ending(const Folder& folder, Serial segment, std::uint64_t offset) {
    const std::optional<os::File> file = open_stored(folder.segment(segment));
    if (!file) return TailLoss::certain;
    Pages rest;
    rest.load(*file, offset, page_bytes);
    if (end_page_in(rest.view(), {folder.cluster, segment, offset})) return TailLoss::none;

    rest.load(*file, offset, file->size() - std::min(offset, file->size()));
    for (std::size_t at = page_bytes; at < rest.size(); at += page_bytes) {
        const BlockPlace place{folder.cluster, segment, offset + at};
        // Any trace of a later write shows that the one at `offset` was complete.
        if (begins_as_block(rest.view().substr(at), place)) return TailLoss::certain;
        const std::optional<EndPage> end = end_page_in(rest.view().substr(at), place);
        if (end && (end->block_offset != offset || has_landed_whole(rest.view(), end->digests)))
            return TailLoss::certain;
    }
    return TailLoss::torn;
}

}  // namespace tandem::storage
