#include "io/pipe/shared_queue.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <random>
#include <thread>

#include "io/pipe/host_pipe.hpp"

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

TEST(SharedQueue, TheMemoryOfABurstIsGivenBackButNeverWhileItIsUnread) {
    HostPipe pipe;
    const MappedPipe node = map_pipe(pipe.memory_fd());
    const auto bytes_held = [&] {
        struct stat status {};
        ::fstat(pipe.memory_fd(), &status);
        return static_cast<std::size_t>(status.st_blocks) * 512;
    };
    const auto send = [&](ByteView bytes) {
        pipe.outbox().append(bytes);
        pipe.flush();
    };
    const auto receive = [&] {
        std::string received;
        node->to_node.read([&](ByteView bytes) { received = bytes; });
        return received;
    };
    const std::string burst(6'000'000, 'x');
    constexpr unsigned many = 2 * QueueWriter::patience;

    send(burst);
    for (unsigned count = 0; count < many; ++count) send("y");
    EXPECT_TRUE(receive() == burst + std::string(many, 'y'));
    EXPECT_GT(bytes_held(), burst.size());
    for (unsigned count = 0; count < many; ++count) {
        send("z");
        ASSERT_EQ(receive(), "z");
    }
    EXPECT_LT(bytes_held(), burst.size() / 2);
    send(burst);
    EXPECT_TRUE(receive() == burst);
}

TEST(SharedQueue, KeepsNothingOfWhatHasBeenRead) {
    const auto queue = std::make_unique<SharedQueue>();
    const ByteView memory(reinterpret_cast<const char*>(queue.get()), sizeof(SharedQueue));
    queue->write("a secret");
    ASSERT_NE(memory.find("secret"), ByteView::npos);
    queue->read([](ByteView bytes) { EXPECT_EQ(bytes, "a secret"); });
    EXPECT_EQ(memory.find("secret"), ByteView::npos);
}

}  // namespace
}  // namespace tandem
