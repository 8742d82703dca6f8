#include "storage/block.hpp"

#include <bit>
#include <type_traits>

#include "base/hash.hpp"

namespace tandem::storage {
namespace {

static_assert(std::endian::native == std::endian::little && std::has_unique_object_representations_v<BlockHeader>);

constexpr std::uint32_t block_magic = 0x4D444E54;  // "TNDM"

std::uint64_t checksum_of(ByteView block) {
    return hash64(block.substr(sizeof BlockHeader::checksum));
}

BlockHeader header_of(ByteView bytes) {
    BlockHeader header;
    if (bytes.size() >= sizeof header) std::memcpy(static_cast<void*>(&header), bytes.data(), sizeof header);
    return header;
}

}  // namespace

void begin_block(Pages& block) {
    block.resize(sizeof(BlockHeader));
}

void seal_block(Pages& block, BlockPlace place, WriteNumber write) {
    BlockHeader header{0, block_magic, disk_format, place, write, block.size() - sizeof header};
    std::memcpy(block.data(), &header, sizeof header);
    header.checksum = checksum_of(block.view());
    std::memcpy(block.data(), &header, sizeof header);
    block.pad();
}

std::optional<Block> parse_any_block(ByteView bytes) {
    const BlockHeader header = header_of(bytes);
    if (header.magic != block_magic || header.length > bytes.size() - sizeof header) return std::nullopt;
    if (header.checksum != checksum_of(bytes.substr(0, sizeof header + header.length))) return std::nullopt;
    return Block{header, bytes.substr(sizeof header, header.length)};
}

std::optional<Block> parse_block(ByteView bytes, BlockPlace place) {
    const BlockHeader header = header_of(bytes);
    if (header.place != place || header.format != disk_format) return std::nullopt;
    return parse_any_block(bytes);
}

}  // namespace tandem::storage
