#include <gtest/gtest.h>

#include <array>
#include <random>
#include <tandem/varint.hpp>

#include "base/short_bytes.hpp"
#include "module/schema/utf8.hpp"

namespace tandem::detail {
namespace {

std::string byte_by_byte(std::uint64_t value) {
    std::string bytes;
    for (; value >= 0x80; value >>= 7U) bytes += static_cast<char>(value | 0x80U);
    return bytes += static_cast<char>(value);
}

// From a block of exactly that size, so that a sanitizer sees any byte too many.
std::optional<std::pair<std::uint64_t, std::size_t>> read(std::string_view bytes) {
    const std::vector<char> exact(bytes.begin(), bytes.end());
    const auto [value, end] = read_varint(exact.data(), exact.data() + exact.size());
    if (end == nullptr) return std::nullopt;
    return std::pair(value, static_cast<std::size_t>(end - exact.data()));
}

TEST(Varint, NumbersOfEveryWidthHaveTheBytesOfThePlainLoop) {
    std::mt19937_64 random(1);
    for (unsigned round = 0; round < 20'000; ++round) {
        const std::uint64_t lowest = std::uint64_t{1} << (round % 64);
        for (const std::uint64_t value : {lowest - 1, lowest, lowest | (random() & (lowest - 1)), ~(lowest - 1)}) {
            std::array<char, longest_varint> room{};
            const std::string bytes(room.data(), write_varint(room.data(), value));
            ASSERT_EQ(bytes, byte_by_byte(value));
            const std::string following(random() % 10, static_cast<char>(random()));
            ASSERT_EQ(read(bytes + following), std::pair(value, bytes.size()));
            ASSERT_EQ(read(bytes.substr(0, random() % bytes.size())), std::nullopt);
        }
    }
}

TEST(Varint, MoreThanSixtyFourBitsAreRefused) {
    EXPECT_EQ(read(std::string(9, '\xFF') + '\x02'), std::nullopt);
    EXPECT_EQ(read(std::string(10, '\x80') + '\x01'), std::nullopt);
}

TEST(ShortBytes, EveryByteOfEverySizeCounts) {
    for (std::size_t size = 0; size <= 70; ++size) {
        std::vector<char> original(size);
        std::vector<char> copy(size);
        for (std::size_t at = 0; at < size; ++at) original[at] = static_cast<char>(' ' + at);
        const std::string_view text(original.data(), size);
        const std::string_view copied(copy.data(), size);
        ASSERT_EQ(copy_bytes(copy.data(), text), copy.data() + size);
        ASSERT_EQ(copied, text);
        ASSERT_TRUE(same_bytes(copied, text) && schema::is_utf8(copied));
        for (char& byte : copy) {
            const char kept = std::exchange(byte, '\xFF');
            ASSERT_FALSE(same_bytes(copied, text) || schema::is_utf8(copied)) << size;
            byte = kept;
        }
    }
}

}  // namespace
}  // namespace tandem::detail
