#include <gmock/gmock.h>

#include <random>

#include "cluster/agent.hpp"
#include "cluster/map/map_codec.hpp"
#include "coordination/placed_map.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

std::string mutated(std::string bytes, std::mt19937& random) {
    bytes[random() % bytes.size()] ^= static_cast<char>(1U << (random() % 8));
    if (random() % 4 == 0) bytes.resize(random() % bytes.size());
    return bytes;
}

TEST(MapCodec, KeepsAFullSizeMapWholeAndSmall) {
    const Map map = after_deaths(placed_map(25, 4000), {3});
    const std::string bytes = encode_map(map);
    ASSERT_NE(decode_map(bytes), nullptr);
    EXPECT_EQ(*decode_map(bytes), map);
    EXPECT_LT(bytes.size(), 16'000);
}

TEST(MapCodec, RefusesEveryMutation) {
    const std::string bytes = encode_map(placed_map(5, 40));
    std::mt19937 random(1);
    for (int trial = 0; trial < 2000; ++trial) EXPECT_EQ(decode_map(mutated(bytes, random)), nullptr);
}

TEST(MapCodec, RefusesAShardThatNamesNoBox) {
    Map map = placed_map(5, 4);
    map.shards[0].line_ups[0].members[1].box = 5;
    EXPECT_EQ(decode_map(encode_map(map)), nullptr);
}

struct RecordingShell final : AgentShell {
    void send(BoxId /*to*/, ByteView frame) override { frames.emplace_back(frame); }
    void try_swap(std::uint64_t /*expected*/, std::uint64_t /*version*/, Blob /*bytes*/) override {}
    void journal(MapPtr /*map*/, Blob bytes) override { journaled.push_back(std::move(bytes)); }
    void adopt(MapPtr map) override { adopted.push_back(map->version); }
    void on_change_done(std::uint64_t /*id*/, std::optional<std::string> /*refusal*/) override {}
    void on_pong(BoxId /*from*/, Instant /*stamp*/) override {}
    void note(std::string_view /*line*/) override {}

    std::vector<std::string> frames;
    std::vector<Blob> journaled;
    std::vector<std::uint64_t> adopted;
};

TEST(Agent, AdoptsOnlyJournaledMapsOfItsOwnIncarnation) {
    RecordingShell shell;
    Agent agent({.self = 0, .incarnation = 2, .known_boxes = 5}, shell, {});
    const Map earlier = placed_map(5, 4);
    const Map own = after_restart(earlier, 0);
    agent.on_map(encode_map(earlier), {});
    agent.on_map(encode_map(own), {});
    agent.on_journaled({});
    EXPECT_EQ(shell.journaled.size(), 2);
    EXPECT_THAT(shell.adopted, testing::IsEmpty());
    agent.on_journaled({});
    EXPECT_THAT(shell.adopted, testing::ElementsAre(own.version));
}

TEST(Agent, KeepsItsMapThroughMutatedFrames) {
    RecordingShell shell;
    Agent agent({.self = 0, .incarnation = 1, .known_boxes = 5}, shell, {});
    const Map map = placed_map(5, 4);
    agent.on_map(encode_map(map), {});
    agent.request(change::DrainBox{"b1"}, {});
    std::mt19937 random(1);
    for (Instant now; now < Instant(20s); now += 1ms) {
        agent.tick(now, WallTime(1000h));
        const std::string frame = shell.frames[random() % shell.frames.size()];
        agent.on_frame(static_cast<BoxId>(random() % 7), random() % 2 == 0 ? frame : mutated(frame, random), now);
    }
    EXPECT_EQ(*agent.newest(), map);
}

}  // namespace
}  // namespace tandem
