// Every stored file is made of blocks. A block starts on a page boundary and is valid as a whole or not at all.
// It names its cluster, file and offset, so what an earlier use of the file left behind never passes for new.
#pragma once

#include <cstdint>
#include <optional>

#include "io/storage/pages.hpp"
#include "protocol/store.hpp"

namespace tandem::storage {

// Covers the encoding of entries too.
constexpr std::uint32_t disk_format = 3;

constexpr bool is_readable(std::uint32_t format) {
    return format >= 2 && format <= disk_format;
}

struct BlockPlace {
    std::uint64_t cluster = 0;
    std::uint64_t file = 0;  // The serial number in the file's name.
    std::uint64_t offset = 0;
    friend bool operator==(const BlockPlace&, const BlockPlace&) = default;
};

// Stored as it is in memory, little-endian. Its layout is the same in every format.
struct BlockHeader {
    std::uint64_t checksum = 0;  // Of the rest of the header and the payload.
    std::uint32_t magic = 0;
    std::uint32_t format = 0;
    BlockPlace place;
    WriteNumber write = 0;  // In a segment, it means something only to the run of the host that wrote it.
    std::uint64_t length = 0;
};

struct Block {
    BlockHeader header;
    ByteView payload;
};

// Empties `block` but for room for its header. Append the payload, then seal it.
void begin_block(Pages& block);
void seal_block(Pages& block, BlockPlace place, WriteNumber write = 0);

// The payload as it was appended, which may lie in `scratch`. Empty if it cannot be decompressed.
ByteView plain_payload(const Block& block, Buffer& scratch);

// The intact block that `bytes` starts with, of whatever place and format.
std::optional<Block> parse_any_block(ByteView bytes);
// The same, but only if it was written for that place, in a format that is readable.
std::optional<Block> parse_block(ByteView bytes, BlockPlace place);

// Of the block that the file starts with, of whatever place and format. Empty unless that whole block is intact.
std::optional<BlockHeader> read_first_header(const os::File& file);

// How long the block that `bytes` starts with says that it is, if it was written for that place. Otherwise 0.
std::size_t claimed_size(ByteView bytes, BlockPlace place);

// Calls `handle` with each valid block of a file, which needs only a string's `size` and `substr`.
template <class Bytes, class Handler>
void for_each_block(Bytes&& file, std::uint64_t cluster, std::uint64_t serial, Handler&& handle) {
    for (std::size_t offset = 0; offset < file.size();) {
        const BlockPlace place{cluster, serial, offset};
        const std::size_t size = claimed_size(file.substr(offset, sizeof(BlockHeader)), place);
        const auto& bytes = file.substr(offset, size);
        const auto block = parse_block(bytes, place);
        if (!block) {
            offset += page_bytes;
            continue;
        }
        handle(*block);
        offset += whole_pages(size);
    }
}

}  // namespace tandem::storage
