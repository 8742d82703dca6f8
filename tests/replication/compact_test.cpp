#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "protocol/compact/event_packer.hpp"
#include "protocol/compact/reader.hpp"
#include "protocol/compact/writer.hpp"
#include "protocol/parcel.hpp"
#include "protocol/requests.hpp"
#include "replication/channels/packet_packer.hpp"
#include "replication/frames.hpp"

namespace tandem {
namespace {

using Dice = std::mt19937_64;

constexpr std::size_t least_bytes = 512;

std::string noise_of(std::size_t length, Dice& dice, unsigned values = 256) {
    std::string bytes(length, '\0');
    for (char& byte : bytes) byte = static_cast<char>(dice() % values);
    return bytes;
}

std::string serial_name(Dice& dice) {
    return fmt::format("meter/{}", dice() % 40'000'000);
}

std::string uuid_name(Dice& dice) {
    return fmt::format("order/{:08x}-{:04x}-4{:03x}-{:04x}-{:012x}", dice() >> 32U, dice() >> 48U, dice() >> 52U,
                       dice() >> 48U, dice() >> 16U);
}

std::string lettered_name(Dice& dice) {
    const auto letter = [&] { return static_cast<char>('A' + dice() % 26); };
    return fmt::format("pump/{}{}-{:06}-{}", letter(), letter(), dice() % 1'000'000, letter());
}

std::string path_name(Dice& dice) {
    const std::array towns{"aberdeen", "bath", "carlisle", "dover", "exeter", "folkestone"};
    return fmt::format("sensor/europe/united-kingdom/{}/substation-{}/bay-{}/transformer/winding/temperature-{}",
                       towns[dice() % towns.size()], dice() % 300, dice() % 12, dice() % 4);
}

std::string recurring_name(Dice& dice) {
    Dice few(dice() % 8);
    return uuid_name(few);
}

std::string reading_message(Dice& dice) {
    return "read" + wire::encode(dice() % 300) + wire::encode(1'800'000'000'000'000 + dice() % 200'000);
}

std::string worded_message(Dice& dice) {
    const std::array states{"overheated", "underrated", "maintained"};
    return fmt::format(R"(json{{"state":"{}","load":{}}})", states[dice() % states.size()], dice() % 1000);
}

struct Load {
    std::string name;
    std::function<std::string(Dice&)> process;
    std::function<std::string(Dice&)> message;
    double most_of_lz4 = 1;
    std::uint64_t events = 400;

    [[nodiscard]] std::string input(Dice& dice) const {
        Buffer payload;
        wire::put_frame<request::Any>(
            payload, request::Input{process(dice), producer_id(std::to_string(dice() % 20)), 7, message(dice)});
        return std::string(payload.view());
    }

    [[nodiscard]] std::string parcel(Dice& dice) const {
        Buffer payload;
        const std::uint64_t letters = 1 + dice() % 3;
        Parcel::put_head(payload, letters);
        for (std::uint64_t count = 0; count < letters; ++count)
            wire::put(payload, 0, process(dice), process(dice), message(dice));
        return std::string(payload.view());
    }

    [[nodiscard]] std::string entry(Dice& dice) const {
        Buffer frames;
        for (std::uint64_t id = 0; id < events * 2 / 3; ++id) {
            const Endpoint gateway{static_cast<BoxId>(id / 20)};
            id % 2 == 0 ? wire::put_frame<event::Any>(frames, event::Request{gateway, 5000 + id, input(dice)})
                        : wire::put_frame<event::Any>(
                              frames, event::Message{static_cast<ShardId>(id), dice() % 4096, parcel(dice)});
        }
        return std::string(frames.view());
    }
};

void PrintTo(const Load& load, std::ostream* stream) {
    *stream << load.name;
}

const Load serial_load{"serial_numbers", serial_name, reading_message, 0.6};

using CompactEvents = testing::TestWithParam<Load>;

TEST_P(CompactEvents, ReadBackWholeAndTakeNoMoreRoomThanWithLz4) {
    Dice dice(1);  // NOLINT(cert-msc*): the seed is fixed on purpose.
    compact::EventPacker packer(least_bytes);
    Buffer packing;
    Buffer unpacking;
    std::size_t by_lz4 = 0;
    std::size_t by_packer = 0;
    for (int count = 0; count < 40; ++count) {
        const std::string events = GetParam().entry(dice);
        by_lz4 += pack_events(events, packing).size();
        const ByteView packed = packer.pack(events, packing);
        by_packer += packed.size();
        ASSERT_EQ(unpack_events(packed, unpacking), events);
    }
    const double share = static_cast<double>(by_packer) / static_cast<double>(by_lz4);
    RecordProperty("share_of_lz4", std::to_string(share));
    EXPECT_LE(share, GetParam().most_of_lz4);
}

INSTANTIATE_TEST_SUITE_P(
    Each, CompactEvents,
    testing::Values(serial_load, Load{"uuids", uuid_name, reading_message, 0.8},
                    Load{"serials_with_letters", lettered_name, reading_message, 0.6},
                    Load{"long_paths", path_name, reading_message},
                    Load{"recurring_names", recurring_name, reading_message},
                    Load{"words", serial_name, worded_message},
                    Load{"random_payloads", serial_name, [](Dice& dice) { return noise_of(dice() % 100, dice); }},
                    Load{"long_texts", serial_name, [](Dice& dice) { return noise_of(16U << 10U, dice, 2); }, 1, 12}),
    testing::PrintToStringParamName());

TEST(CompactEvents, LeaveAParkForTheLanesToRead) {
    Buffer events;
    Buffer scratch;
    wire::put_frame<event::Any>(events, event::Park{{}, std::string(2000, 'x')});
    EXPECT_EQ(compact::EventPacker(least_bytes).pack(events.view(), scratch), events.view());
}

// The cuts fall anywhere, and the bytes have few values or all, so patterns of every length and range occur.
TEST(CompactForm, ReadsBackWholeHoweverItWasCut) {
    Dice dice(2);  // NOLINT(cert-msc*): the seed is fixed on purpose.
    compact::Writer& writer = compact::Writer::of_this_thread();
    Buffer unpacking;
    for (int round = 0; round < 600; ++round) {
        std::string plain = noise_of(dice() % (round % 100 == 0 ? 400'000 : 5000), dice, 1 + dice() % 256);
        const std::uint64_t lowest = dice();
        for (char& byte : plain) byte = static_cast<char>(dice() % 3 == 0 ? byte + lowest : lowest);
        const std::size_t shortest = dice() % 70;
        const std::size_t lengths = 2 + dice() % 8;
        const std::uint64_t keys = 1ULL << dice() % 14;
        writer.begin(plain);
        for (std::size_t end = 0; end < plain.size(); end += shortest + dice() % lengths) {
            const auto family = static_cast<compact::Family>(dice() % (1 + round % compact::families));
            dice() % 2 == 0 ? writer.cut(&plain[end], family, dice() % keys)
                            : writer.cut_varints(&plain[end], family, dice() % keys);
        }
        writer.cut(plain.data() + plain.size(), 0);
        Buffer packed;
        writer.finish(packed, round % 2 == 0 ? compact::best_instructions() : compact::Instructions::plain);
        ASSERT_EQ(compact::read(packed.view(), unpacking), plain) << round;
        ASSERT_EQ(compact::read(packed.view(), unpacking, compact::Instructions::plain), plain) << round;
    }
}

// Up to 56 bits are read at once, so wide masks must be divided.
TEST(CompactForm, KeepsTheLeastAndTheGreatestBytesOfEveryMask) {
    compact::Writer& writer = compact::Writer::of_this_thread();
    Buffer unpacking;
    constexpr std::size_t length = compact::longest_pattern;
    constexpr std::size_t varying = 33;
    for (int span = 1; span < 256; ++span) {
        std::string plain;
        for (std::size_t highs = 0; highs <= varying; ++highs) {
            const std::string digits = std::string(highs, static_cast<char>(span)) + std::string(varying - highs, '\0');
            const std::string constant(length - varying, 'c');
            plain.append(digits).append(constant).append(digits.rbegin(), digits.rend()).append(constant);
        }
        writer.begin(plain);
        for (std::size_t end = length; end <= plain.size(); end += length) writer.cut(plain.data() + end, 1);
        Buffer packed;
        writer.finish(packed);
        ASSERT_EQ(compact::read(packed.view(), unpacking), plain) << span;
    }
}

TEST(CompactForm, IsRefusedIfCutShortOrLengthened) {
    Dice dice(3);  // NOLINT(cert-msc*): the seed is fixed on purpose.
    Buffer packing;
    Buffer unpacking;
    const std::string events = serial_load.entry(dice);
    const std::string packed(compact::EventPacker(least_bytes).pack(events, packing));
    ASSERT_TRUE(packed.starts_with(compact::events_mark));
    for (std::size_t length = 1; length < packed.size(); ++length)
        EXPECT_EQ(unpack_events(ByteView(packed).substr(0, length), unpacking), std::nullopt) << length;
    EXPECT_EQ(unpack_events(packed + '\0', unpacking), std::nullopt);
}

struct PackedPackets : testing::Test {
    void add_traffic(std::uint64_t rounds) {
        for (std::uint64_t id = 0; id < rounds; ++id) {
            const auto shard = static_cast<ShardId>(id % 4);
            add(peer::Request{shard, 70'000 + id, serial_load.input(dice), RequestKind::input});
            add(peer::Message{shard, 9, 123'456 + id, 1, serial_load.parcel(dice)});
            add(peer::Confirm{9, shard, 654'321 + id});
            add(peer::Answer{90'000 + id, "ok"});
        }
    }
    void add(const auto& frame) { wire::put_frame<peer::Any>(frames, frame); }
    std::size_t packed_bytes() {
        const ByteView packet = packer.pack(frames.view());
        EXPECT_EQ(unpack_packet(packet), frames.view());
        return packet.size();
    }

    Dice dice{4};  // NOLINT(cert-msc*): the seed is fixed on purpose.
    Buffer frames;
    PacketPacker packer{least_bytes};
};

TEST_F(PackedPackets, KeepTheirFramesInOrderAroundEntriesAndPadding) {
    const std::string large(3000, ' ');
    add(peer::Heartbeat{});
    add_traffic(40);
    add(peer::Append{.entries = large});
    add_traffic(1);
    add(peer::Padding{large});
    add_traffic(40);
    const std::size_t small_frames = frames.size() - 2 * large.size();
    EXPECT_GT(packed_bytes(), 2 * large.size());
    EXPECT_LT(packed_bytes(), 2 * large.size() + small_frames / 2);
}

TEST_F(PackedPackets, ShrinkRelayedFramesToo) {
    add_traffic(40);
    const Buffer direct = std::exchange(frames, Buffer());
    std::uint64_t number = 0;
    wire::for_each_frame<peer::Any>(direct.view(), [&](const auto& frame) {
        Buffer inner;
        wire::put_frame<peer::Any>(inner, frame);
        add(peer::Relayed{{1, 0}, {60, 1}, 77, ++number, 0, inner.view()});
    });
    EXPECT_LT(packed_bytes(), frames.size() / 2);
}

TEST_F(PackedPackets, ShrinkFramesForAnotherLaneToo) {
    add_traffic(40);
    const Buffer inner = std::exchange(frames, Buffer());
    add(peer::Handed{{1, 0}, 1, inner.view()});
    EXPECT_LT(packed_bytes(), frames.size() / 2);
}

TEST_F(PackedPackets, ShrinkBundlesToo) {
    for (ShardId shard = 0; shard < 4; ++shard) {
        Buffer events;
        for (std::uint64_t id = 0; id < 20; ++id)
            wire::put_frame<event::Any>(events, event::Request{{3, 1}, 70'000 + id, serial_load.input(dice)});
        add(peer::Inputs{.shard = shard, .events = events.view()});
        add(peer::Answers{90'000, "ok", noise_of(20, dice, 128)});
    }
    EXPECT_LT(packed_bytes(), frames.size() / 2);
}

TEST_F(PackedPackets, MayHoldMoreThanOneWriterTakes) {
    add_traffic(30'000);
    ASSERT_GT(frames.size(), compact::Writer::most_bytes);
    add(peer::Answer{1, std::string(compact::Writer::most_bytes + 1, 'a')});
    add_traffic(40);
    EXPECT_LT(packed_bytes(), frames.size() - compact::Writer::most_bytes / 2);
}

TEST_F(PackedPackets, NeverGrow) {
    add(peer::Chunk{.bytes = noise_of(100'000, dice)});
    EXPECT_EQ(packer.pack(frames.view()).data(), frames.view().data());
}

}  // namespace
}  // namespace tandem
