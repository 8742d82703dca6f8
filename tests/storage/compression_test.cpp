#include <gtest/gtest.h>
#include <lz4.h>

#include "base/hash.hpp"
#include "io/storage/block.hpp"

namespace tandem::storage {
namespace {

constexpr BlockPlace place{7, 1, 0};

// As 0.4.0 wrote it.
std::string compressed_block_of(ByteView payload) {
    const auto length = static_cast<int>(payload.size());
    std::string block(sizeof(BlockHeader) + sizeof length + LZ4_compressBound(length), '\0');
    char* const body = block.data() + sizeof(BlockHeader);
    std::memcpy(body, &length, sizeof length);
    const int size = LZ4_compress_default(payload.data(), body + sizeof length, length, LZ4_compressBound(length));
    BlockHeader header{0, 0x5A444E54, 2, place, 1, sizeof length + size};
    block.resize(sizeof header + header.length);
    std::memcpy(block.data(), &header, sizeof header);
    header.checksum = hash64(ByteView(block).substr(sizeof header.checksum));
    std::memcpy(block.data(), &header, sizeof header);
    return block;
}

TEST(Compression, ABlockOfFormat2ReadsBackWhole) {
    std::string payload;
    for (int meter = 0; meter < 5000; ++meter) payload += "reading for meter/" + std::to_string(meter);
    std::string packed = compressed_block_of(payload);
    EXPECT_LT(packed.size(), payload.size() / 2);

    Buffer scratch;
    EXPECT_EQ(plain_payload(parse_block(packed, place).value_or(Block{}), scratch), payload);
    packed[sizeof(BlockHeader) + 100] ^= 1;
    EXPECT_FALSE(parse_block(packed, place));
}

}  // namespace
}  // namespace tandem::storage
