#include <gtest/gtest.h>

#include <random>

#include "io/storage/block.hpp"

namespace tandem::storage {
namespace {

constexpr BlockPlace place{7, 1, 0};

Pages block_of(ByteView payload) {
    Pages block;
    begin_block(block);
    block.append(payload);
    return block;
}

TEST(Compression, ARepetitiveBlockShrinksAndReadsBackWhole) {
    std::string payload;
    for (int meter = 0; meter < 5000; ++meter) payload += "reading for meter/" + std::to_string(meter);
    Pages packed;
    ASSERT_TRUE(seal_compressed(block_of(payload), packed, place, 1));
    EXPECT_LT(packed.size(), payload.size() / 2);

    Buffer scratch;
    EXPECT_EQ(plain_payload(parse_block(packed.view(), place).value_or(Block{}), scratch), payload);
    packed.data()[sizeof(BlockHeader) + 100] ^= 1;
    EXPECT_FALSE(parse_block(packed.view(), place));
}

TEST(Compression, ABlockThatWouldNotShrinkIsLeftAlone) {
    std::mt19937_64 random(1);  // NOLINT(cert-msc*): the seed is fixed on purpose.
    std::string payload(20'000, '\0');
    for (char& byte : payload) byte = static_cast<char>(random());
    Pages packed;
    EXPECT_FALSE(seal_compressed(block_of(payload), packed, place, 1));
    EXPECT_FALSE(seal_compressed(block_of("short"), packed, place, 1));
}

}  // namespace
}  // namespace tandem::storage
