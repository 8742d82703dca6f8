#include "control/status_rounds.hpp"

#include <gmock/gmock.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;

// Box 0 asks boxes 1 and 2.
class StatusRoundsTest : public testing::Test {
protected:
    void ask_for_status() {
        const auto map = std::make_shared<Map>();
        map->boxes.resize(3);
        rounds.add({.map = map, .heard = std::vector(3, true), .quorum = true}, {}, now);
        run_for(0ms);
    }
    void answer(BoxId box) {
        rounds.on_figures(box, asked.at(box), {});
        run_for(0ms);
    }
    void run_for(Duration length) {
        const Instant end = now + length;
        for (Instant due = rounds.tick(now); due <= end; due = rounds.tick(now)) now = due;
        now = end;
    }

    Instant now{1h};
    std::map<BoxId, std::uint64_t> asked;
    std::map<BoxId, Instant> pinged;
    std::map<BoxId, Instant> echoed;
    std::vector<StatusRounds::Round> finished;
    StatusRounds rounds{{.ask = [this](BoxId box, std::uint64_t round) { asked[box] = round; },
                         .ping = [this](BoxId box, Instant stamp) { pinged[box] = stamp; },
                         .answered_ping = [this](BoxId box) { return echoed[box]; },
                         .finish = [this](StatusRounds::Round round) { finished.push_back(std::move(round)); }}};
};

TEST_F(StatusRoundsTest, EndsAsSoonAsEveryBoxHasAnswered) {
    ask_for_status();
    answer(1);
    answer(2);
    ASSERT_EQ(finished.size(), 1);
    EXPECT_EQ(finished[0].figures.size(), 2);
    EXPECT_THAT(pinged, testing::IsEmpty());
}

TEST_F(StatusRoundsTest, ARequestAfterADeathDoesNotShareAnAnswerFromBeforeIt) {
    ask_for_status();
    answer(1);
    run_for(10ms);
    ask_for_status();
    answer(2);
    answer(2);
    run_for(300ms);
    ASSERT_EQ(finished.size(), 2);
    EXPECT_THAT(finished[1].figures, testing::ElementsAre(testing::Key(2)));
}

TEST_F(StatusRoundsTest, RequestsThatOverlapEachEndWithinAThirdOfASecond) {
    for (int count = 0; count < 3; ++count) {
        ask_for_status();
        run_for(5ms);
    }
    run_for(290ms);
    ASSERT_EQ(finished.size(), 2);
    EXPECT_EQ(finished[1].askers.size(), 2);
}

TEST_F(StatusRoundsTest, OnlyAFreshPingSpeaksForABoxThatIsLate) {
    echoed[2] = now - 1ms;
    ask_for_status();
    run_for(100ms);
    echoed[1] = pinged.at(1);
    run_for(200ms);
    ASSERT_EQ(finished.size(), 1);
    EXPECT_THAT(finished[0].view.answered_only_ping, testing::ElementsAre(1));
}

TEST_F(StatusRoundsTest, ItsOwnStallIsNotHeldAgainstTheOthers) {
    ask_for_status();
    now += 1s;
    run_for(50ms);
    answer(1);
    answer(2);
    ASSERT_EQ(finished.size(), 1);
    EXPECT_EQ(finished[0].figures.size(), 2);
}

}  // namespace
}  // namespace tandem
