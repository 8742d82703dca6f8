#include "io/storage/block.hpp"

#include <lz4.h>

#include <bit>
#include <type_traits>

#include "base/hash.hpp"

namespace tandem::storage {
namespace {

static_assert(std::endian::native == std::endian::little && std::has_unique_object_representations_v<BlockHeader>);

constexpr std::uint32_t block_magic = 0x4D444E54;       // "TNDM"
constexpr std::uint32_t compressed_magic = 0x5A444E54;  // "TNDZ"
constexpr std::size_t largest_compressed = std::size_t{64} << 20U;
using PlainLength = std::uint32_t;

std::uint64_t checksum_of(ByteView block) {
    return hash64(block.substr(sizeof BlockHeader::checksum));
}

BlockHeader header_of(ByteView bytes) {
    BlockHeader header;
    if (bytes.size() >= sizeof header) std::memcpy(static_cast<void*>(&header), bytes.data(), sizeof header);
    return header;
}

void seal(Pages& block, std::uint32_t magic, BlockPlace place, WriteNumber write) {
    BlockHeader header{0, magic, disk_format, place, write, block.size() - sizeof header};
    std::memcpy(block.data(), &header, sizeof header);
    header.checksum = checksum_of(block.view());
    std::memcpy(block.data(), &header, sizeof header);
    block.pad();
}

}  // namespace

void begin_block(Pages& block) {
    block.clear();
    block.resize(sizeof(BlockHeader));
}

void seal_block(Pages& block, BlockPlace place, WriteNumber write) {
    seal(block, block_magic, place, write);
}

bool seal_compressed(const Pages& block, Pages& packed, BlockPlace place, WriteNumber write) {
    if (block.size() <= page_bytes || block.size() > largest_compressed) return false;
    constexpr std::size_t prefix = sizeof(BlockHeader) + sizeof(PlainLength);
    const ByteView plain = block.view().substr(sizeof(BlockHeader));
    packed.resize(whole_pages(block.size()) - page_bytes);
    const int size = LZ4_compress_default(plain.data(), packed.data() + prefix, static_cast<int>(plain.size()),
                                          static_cast<int>(packed.size() - prefix));
    if (size == 0) return false;
    const auto length = static_cast<PlainLength>(plain.size());
    std::memcpy(packed.data() + sizeof(BlockHeader), &length, sizeof length);
    packed.resize(prefix + static_cast<std::size_t>(size));
    seal(packed, compressed_magic, place, write);
    return true;
}

void seal_smallest(Pages& block, Pages& sealed, BlockPlace place, WriteNumber write) {
    if (seal_compressed(block, sealed, place, write)) return;
    std::swap(block, sealed);
    seal_block(sealed, place, write);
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

}  // namespace tandem::storage
