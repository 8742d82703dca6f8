#include "base/os/checksum.hpp"

#include <gtest/gtest.h>

namespace tandem {
namespace {

TEST(Checksum, IsTheHashThatOlderVersionsStoredAndSent) {
    std::string bytes;
    for (std::size_t size = 0; size < 5000; ++size) {
        ASSERT_EQ(os::checksum(bytes), hash64(bytes)) << size;
        bytes += static_cast<char>(hash64(bytes));
    }
}

}  // namespace
}  // namespace tandem
