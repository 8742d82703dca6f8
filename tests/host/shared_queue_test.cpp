#include "pipe/shared_queue.hpp"

#include <gtest/gtest.h>

#include <random>
#include <thread>

namespace tandem {
namespace {

TEST(SharedQueue, CarriesEveryByteInOrderThroughFullAndEmpty) {
    std::mt19937_64 random(3);  // NOLINT(cert-msc*): the seed is fixed on purpose.
    std::string sent(std::size_t{24} << 20U, '\0');
    for (char& byte : sent) byte = static_cast<char>(random());
    const auto queue = std::make_unique<SharedQueue>();

    const std::jthread writer([&] {
        for (ByteView left = sent; !left.empty();) {
            const std::size_t piece = random() % 5000 == 0 ? left.size() : random() % 300;
            left.remove_prefix(queue->write(left.substr(0, piece)));
        }
    });
    std::string received;
    while (received.size() < sent.size()) queue->read([&](ByteView bytes) { received += bytes; });
    EXPECT_TRUE(received == sent);
}

}  // namespace
}  // namespace tandem
