#include "io/storage/block.hpp"

#include <lz4.h>

#include <bit>
#include <type_traits>

#include "base/os/checksum.hpp"

namespace tandem::storage {
namespace {

static_assert(std::endian::native == std::endian::little && std::has_unique_object_representations_v<BlockHeader>);

constexpr std::uint32_t block_magic = 0x4D444E54;       // "TNDM"
constexpr std::uint32_t compressed_magic = 0x5A444E54;  // "TNDZ", which only 0.4.0 wrote.
constexpr std::size_t largest_compressed = std::size_t{64} << 20U;
using PlainLength = std::uint32_t;

std::uint64_t checksum_of(ByteView block) {
    return os::checksum(block.substr(sizeof BlockHeader::checksum));
}

BlockHeader header_of(ByteView bytes) {
    BlockHeader header;
    if (bytes.size() >= sizeof header) std::memcpy(static_cast<void*>(&header), bytes.data(), sizeof header);
    return header;
}

}  // namespace

void begin_block(Pages& block) {
    block.clear();
    block.resize(sizeof(BlockHeader));
}

void seal_block(Pages& block, BlockPlace place, WriteNumber write) {
    BlockHeader header{0, block_magic, disk_format, place, write, block.size() - sizeof header};
    std::memcpy(block.data(), &header, sizeof header);
    header.checksum = checksum_of(block.view());
    std::memcpy(block.data(), &header, sizeof header);
    block.pad();
}

ByteView plain_payload(const Block& block, Buffer& scratch) {
    if (block.header.magic != compressed_magic) return block.payload;
    PlainLength length = 0;
    if (block.payload.size() < sizeof length || block.payload.size() > largest_compressed) return {};
    std::memcpy(&length, block.payload.data(), sizeof length);
    if (length > largest_compressed) return {};
    const ByteView packed = block.payload.substr(sizeof length);
    char* const plain = scratch.reserve(length);
    const int size =
        LZ4_decompress_safe(packed.data(), plain, static_cast<int>(packed.size()), static_cast<int>(length));
    return size == static_cast<int>(length) ? ByteView(plain, length) : ByteView{};
}

std::size_t claimed_size(ByteView bytes, BlockPlace place) {
    const BlockHeader header = header_of(bytes);
    return header.place == place ? sizeof header + header.length : 0;
}

std::optional<Block> parse_any_block(ByteView bytes) {
    const BlockHeader header = header_of(bytes);
    if ((header.magic != block_magic && header.magic != compressed_magic) ||
        header.length > bytes.size() - sizeof header)
        return std::nullopt;
    if (header.checksum != checksum_of(bytes.substr(0, sizeof header + header.length))) return std::nullopt;
    return Block{header, bytes.substr(sizeof header, header.length)};
}

std::optional<Block> parse_block(ByteView bytes, BlockPlace place) {
    const BlockHeader header = header_of(bytes);
    if (header.place != place || !is_readable(header.format)) return std::nullopt;
    return parse_any_block(bytes);
}

std::optional<BlockHeader> read_first_header(const os::File& file) {
    Pages bytes;
    bytes.load(file, 0, page_bytes);
    const std::uint64_t length = header_of(bytes.view()).length;
    if (length > file.size()) return std::nullopt;
    if (sizeof(BlockHeader) + length > page_bytes) bytes.load(file, 0, sizeof(BlockHeader) + length);
    const std::optional<Block> block = parse_any_block(bytes.view());
    return block ? std::optional(block->header) : std::nullopt;
}

}  // namespace tandem::storage
