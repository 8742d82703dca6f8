#include "protocol/entry.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tandem {
namespace {

std::string readings() {
    Buffer events;
    for (std::uint64_t meter = 0; meter < 100; ++meter)
        wire::put_frame<event::Any>(events, event::Request{{}, meter, "reading for meter/" + std::to_string(meter)});
    return std::string(events.view());
}

TEST(PackedEvents, ShrinkAndReadBackWhole) {
    Buffer packing;
    Buffer unpacking;
    const std::string events = readings();
    const ByteView packed = pack_events(events, packing);
    EXPECT_LT(packed.size(), events.size() * 2 / 3);
    EXPECT_EQ(unpack_events(packed, unpacking), events);
}

TEST(PackedEvents, StayAsTheyAreIfShortOrRandomOrAPark) {
    std::mt19937 random(1);  // NOLINT(cert-msc*): the seed is fixed on purpose.
    std::string noise(2000, '\0');
    for (char& byte : noise) byte = static_cast<char>(random());
    for (const event::Any& each : {event::Any(event::Note{"short"}), event::Any(event::Note{noise}),
                                   event::Any(event::Park{{}, std::string(2000, 'x')})}) {
        Buffer events;
        Buffer scratch;
        std::visit([&](const auto& frame) { wire::put_frame<event::Any>(events, frame); }, each);
        EXPECT_EQ(pack_events(events.view(), scratch), events.view());
        EXPECT_EQ(unpack_events(events.view(), scratch), events.view());
    }
}

TEST(PackedEvents, AreRefusedIfCutShort) {
    Buffer packing;
    Buffer unpacking;
    const std::string events = readings();
    const ByteView packed = pack_events(events, packing);
    for (std::size_t length = 2; length < packed.size(); ++length)
        EXPECT_EQ(unpack_events(packed.substr(0, length), unpacking), std::nullopt) << length;
}

}  // namespace
}  // namespace tandem
