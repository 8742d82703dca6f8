#include "gateway/dispatch/state_reader.hpp"

#include <gmock/gmock.h>

#include "rig.hpp"

namespace tandem {
namespace {

using testing::ElementsAre;

struct States : Outcomes {
    void on_answer(std::uint64_t /*tag*/, const answer::Any& answer) override {
        seen.emplace_back(std::get<answer::State>(answer).state);
    }
};

struct StateReaderTest : testing::Test {
    StateReaderTest() { read_state(rig.dispatcher.calls(), "meter/1", states, 7); }

    void answer_at(std::uint64_t offset, const auto& answer) {
        const SentRequest request = rig.sent().at(0);
        EXPECT_EQ(request.as<request::ReadPart>().offset, offset);
        rig.answer(request.id, answer);
    }
    static answer::StatePart half(ByteView bytes) { return {{.state = bytes}, 2 * bytes.size()}; }

    Rig rig;
    std::shared_ptr<States> states = std::make_shared<States>();
};

TEST_F(StateReaderTest, ItStartsAgainRatherThanMixTwoStates) {
    answer_at(0, half("old"));
    answer_at(3, answer::NotFound{});
    answer_at(0, half("ne"));
    answer_at(2, half("w!"));
    EXPECT_THAT(states->seen, ElementsAre("new!"));
}

TEST_F(StateReaderTest, ItGivesUpAfterThreeStarts) {
    for (int start = 0; start < 3; ++start) {
        answer_at(0, half("old"));
        answer_at(3, answer::NotFound{});
    }
    EXPECT_THAT(states->seen, ElementsAre("7 busy"));
}

}  // namespace
}  // namespace tandem
