#include "io/net/packet.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "io/net/hello.hpp"

namespace tandem::net {
namespace {

std::vector<std::string> read_in_pieces(ByteView stream, std::mt19937& random) {
    PacketReader reader;
    std::vector<std::string> packets;
    while (!stream.empty()) {
        const ByteView piece = stream.substr(0, 1 + random() % 90);
        stream.remove_prefix(piece.size());
        reader.input().append(piece);
        while (const auto packet = reader.next()) packets.emplace_back(*packet);
    }
    return packets;
}

TEST(PacketReader, YieldsExactlyThePacketsBeforeAFlippedBit) {
    for (unsigned seed = 0; seed < 2000; ++seed) {
        std::mt19937 random(seed);
        Buffer stream;
        std::vector<std::string> sent;
        std::vector<std::size_t> ends;
        for (int i = 0; i < 10; ++i) {
            put_packet_header(stream, sent.emplace_back(random() % 200, static_cast<char>(random())));
            stream.append(sent.back());
            ends.push_back(stream.size());
        }
        ASSERT_EQ(read_in_pieces(stream.view(), random), sent) << "seed " << seed;

        const std::size_t place = random() % stream.size();
        stream.data()[place] = static_cast<char>(stream.data()[place] ^ (1 << (random() % 8)));
        sent.resize(static_cast<std::size_t>(std::ranges::upper_bound(ends, place) - ends.begin()));
        ASSERT_EQ(read_in_pieces(stream.view(), random), sent) << "seed " << seed;
    }
}

TEST(Hello, OneThatIsCutShortOrTooLongIsMalformed) {
    const std::string hello =
        wire::encode(Hello{newest_protocol, wire::Fixed64{7}, 2, Service::bulk, {300, 1}, {2, 0}});
    EXPECT_TRUE(wire::decode<Hello>(hello));
    EXPECT_FALSE(wire::decode<Hello>(hello + "x"));
    for (std::size_t size = 0; size < hello.size(); ++size) EXPECT_FALSE(wire::decode<Hello>(hello.substr(0, size)));
}

}  // namespace
}  // namespace tandem::net
