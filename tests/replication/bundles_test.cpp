// Inputs that travel together must fare as they would alone.
#include <gmock/gmock.h>

#include "replication/stepped_shard.hpp"

namespace tandem {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Bundles : testing::Test {
    static constexpr BoxId gateway = stepped::outsider;

    void submit(ByteView letters, RequestKind kind = RequestKind::input, Edition edition = 0) {
        for (const char& letter : letters) {
            wire::put_frame<from_gateway::Any>(shard.boxes[gateway].requests,
                                               from_gateway::Request{0, ++last_id, {&letter, 1}, kind, edition});
        }
    }
    // Calls `handle` with each frame that the box has yet to read.
    void look_at_inbox(BoxId box, const auto& handle) {
        for (const auto& [from, packet] : shard.boxes[box].inbox)
            wire::for_each_frame<peer::Any>(packet, wire::Overloaded{handle, [](const auto& /*other*/) {}});
    }
    // How many inputs each frame has that the gateway's lane now sends.
    std::vector<std::uint32_t> send() {
        shard.step(gateway);
        std::vector<std::uint32_t> counts;
        look_at_inbox(0, wire::Overloaded{[&](const peer::Request& /*alone*/) { counts.push_back(1); },
                                          [&](const peer::Inputs& inputs) {
                                              counts.push_back(Bundle::open({gateway, 0}, inputs).value().count);
                                          }});
        return counts;
    }
    [[nodiscard]] const std::string& run_so_far() const { return shard.boxes[0].state; }

    stepped::Shard shard{{0, 1, 2}};
    std::uint64_t last_id = 0;
};

TEST_F(Bundles, KeepTheOrderOfAShardsRequestsOfEveryKind) {
    submit("abc");
    submit("d", RequestKind::other);
    submit("ef");
    submit("gh", RequestKind::light_input);
    submit("i");
    EXPECT_THAT(send(), ElementsAre(3, 1, 2, 2, 1));
    shard.run();
    for (const BoxId member : {0, 1, 2}) EXPECT_EQ(shard.boxes[member].state, "abcdefghi");
    EXPECT_EQ(shard.boxes[gateway].heard.size(), 2 * last_id);
}

TEST_F(Bundles, AreSentFromTheirFirstProtocolOn) {
    shard.speak(since::bundles);
    shard.run();
    submit("abc");
    EXPECT_THAT(send(), ElementsAre(3));
    shard.run();
    for (const BoxId member : {0, 1, 2}) EXPECT_EQ(shard.boxes[member].state, "abc");
}

TEST_F(Bundles, AreNotSentToTheLastRelease) {
    shard.speak(since::bundles - 1);
    submit("abc");
    EXPECT_THAT(send(), ElementsAre(1, 1, 1));
}

TEST_F(Bundles, LeaveOutOnlyTheInputsForAnotherEdition) {
    submit("ab");
    submit("xy", RequestKind::input, 1);
    submit("cd");
    shard.run();
    EXPECT_EQ(run_so_far(), "abcd");
}

TEST_F(Bundles, AreDividedWhereTheAllowanceEnds) {
    const std::size_t allowance = Tuning().first_inputs;
    std::string all(allowance - 2, 'a');
    shard.boxes[0].node_stuck = true;
    submit(all);
    shard.run(20);
    submit("bcdef");
    shard.run(100);
    EXPECT_EQ(shard.boxes[0].lane->take_figures().events_logged, allowance + 3) << "three events open the term";
    shard.boxes[0].node_stuck = false;
    shard.run();
    EXPECT_EQ(run_so_far(), all + "bcdef");
}

TEST_F(Bundles, AreRefusedInputByInput) {
    shard.set_back();
    submit("abc");
    shard.step(gateway);
    shard.step(0);
    std::vector<std::uint64_t> refused;
    look_at_inbox(gateway, [&](const peer::Busy& busy) { refused.push_back(busy.id); });
    EXPECT_THAT(refused, ElementsAre(1, 2, 3));
}

TEST_F(Bundles, ReachNoLogIfTheyHoldAnythingButTheirSendersInputs) {
    const auto frame_of = [](const auto& event) {
        Buffer frame;
        wire::put_frame<event::Any>(frame, event);
        return std::string(frame.view());
    };
    const std::string good = frame_of(event::Request{{gateway, 0}, 1, "a"});
    const std::vector<std::string> wrong{"", good + good.substr(0, good.size() - 1), good + frame_of(event::Forked{}),
                                         good + frame_of(event::Request{{3, 0}, 2, "b"})};
    Buffer packet;
    for (const std::string& events : wrong) wire::put_frame<peer::Any>(packet, peer::Inputs{.events = events});
    wire::put_frame<peer::Any>(packet, peer::Inputs{.kind = RequestKind::other, .events = good});
    const std::uint64_t dropped = shard.boxes[0].lane->take_figures().frames_dropped;
    shard.boxes[0].inbox.emplace_back(gateway, packet.view());
    shard.run();
    EXPECT_EQ(shard.boxes[0].lane->take_figures().frames_dropped, dropped + wrong.size() + 1);
    EXPECT_THAT(run_so_far(), IsEmpty());
}

TEST_F(Bundles, OfAnswersNameEachRequestOnce) {
    shard.boxes[0].turns_away = true;
    submit("ab");
    last_id += 1000;
    submit("c");
    last_id = 2;
    submit("d");
    shard.step(gateway);
    shard.boxes[gateway].lane_is_busy = true;
    shard.run(50);
    std::vector<std::uint64_t> ids;
    std::size_t frames = 0;
    const auto note = [&](const peer::Answer& answer) { ids.push_back(answer.id); };
    look_at_inbox(gateway, wire::Overloaded{[&](const peer::Answer& alone) { ++frames, note(alone); },
                                            [&](const peer::Answers& answers) { ++frames, answers.for_each(note); }});
    EXPECT_THAT(ids, ElementsAre(1, 2, 1003, 3));
    EXPECT_EQ(frames, 2);
}

}  // namespace
}  // namespace tandem
