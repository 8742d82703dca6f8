#include "base/buffer.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>

namespace tandem {
namespace {

class LargeBuffer : public testing::Test {
protected:
    static constexpr std::size_t mib = std::size_t{1} << 20U;

    void append_block() { buffer.append(block(appended_++)); }
    void expect_and_consume_block() {
        EXPECT_TRUE(buffer.view().starts_with(block(consumed_++)));
        buffer.consume(block_.size());
    }

    static void forget_peak_memory() { ASSERT_TRUE(std::ofstream("/proc/self/clear_refs") << "5" << std::flush); }
    static std::size_t peak_memory() {
        rusage usage{};
        ::getrusage(RUSAGE_SELF, &usage);
        return static_cast<std::size_t>(usage.ru_maxrss) * 1024;
    }

    Buffer buffer;

private:
    ByteView block(std::size_t number) {
        std::memcpy(block_.data(), &number, sizeof number);
        return block_;
    }

    std::string block_ = std::string(100'003, 'x');
    std::size_t appended_ = 0;
    std::size_t consumed_ = 0;
};

// A process's output is one, and the time that it takes to grow counts against the handler that emits.
TEST_F(LargeBuffer, GrowsWithoutASecondCopy) {
    while (buffer.size() < 64 * mib) append_block();
    for (const std::size_t capacity = buffer.capacity(); buffer.capacity() == capacity;) {
        forget_peak_memory();
        const std::size_t before = peak_memory();
        append_block();
        ASSERT_LT(peak_memory(), before + 32 * mib);
    }
}

TEST_F(LargeBuffer, KeepsItsBytesAsItGrowsAndSlides) {
    while (buffer.size() < 80 * mib) {
        append_block();
        append_block();
        expect_and_consume_block();
    }
    for (int round = 0; round < 3000; ++round) {
        append_block();
        expect_and_consume_block();
    }
    while (!buffer.empty()) expect_and_consume_block();
}

}  // namespace
}  // namespace tandem
