// What a gateway holds back: for want of room, or because it cannot yet describe it.
#include <gmock/gmock.h>

#include "gateway/dispatch/touch_check.hpp"
#include "rig.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

struct Uploads : testing::Test {
    Uploads() {
        const std::string large(1U << 20U, 'x');
        for (std::uint64_t seq = 1; seq <= 50; ++seq)
            EXPECT_TRUE(rig.dispatcher.calls().send_input({"meter/1", producer_id("p"), seq, large}, outcomes, seq));
    }
    // Returns how many were out. The shard takes that long for each.
    std::size_t save_all(Duration each) {
        const std::vector<SentRequest> sent = rig.sent();
        for (const SentRequest& request : sent) {
            rig.pass(each);
            rig.answer(request.id, answer::Saved{});
        }
        return sent.size();
    }

    Rig rig;
    std::shared_ptr<Outcomes> outcomes = std::make_shared<Outcomes>();
};

TEST_F(Uploads, WaitInTheGatewayWhileTheLinkIsFull) {
    std::vector<std::size_t> rounds;
    while (outcomes->seen.size() < 20) rounds.push_back(save_all({}));
    EXPECT_THAT(rounds, ElementsAre(2, 3, 6, 8, 8));
    EXPECT_EQ(rig.sent().size(), 8);
    rig.fail_over();
    EXPECT_EQ(save_all({}), 8);
    while (save_all({}) != 0) continue;
    std::vector<std::string> expected;
    while (expected.size() < 50) expected.push_back(std::to_string(expected.size() + 1) + " saved");
    EXPECT_EQ(outcomes->seen, expected);
}

TEST_F(Uploads, AreSentAndSentAgainOnlyAsFastAsTheShardTakesThem) {
    while (save_all({}) < 8) continue;
    EXPECT_EQ(save_all(100ms), 8);
    EXPECT_LE(save_all(100ms), 3);
    EXPECT_THAT(rig.sent(), testing::Not(IsEmpty()));
    rig.pass(1100ms);
    EXPECT_LE(rig.sent().size(), 2) << "a timeout is no sign of room";
}

TEST(CatchingUp, ReadersTakeTurnsAndNoneAsksWhileItIsFull) {
    std::deque<Reader> readers(128);
    Rig rig;
    Feeds& feeds = rig.dispatcher.feeds();
    for (Reader& reader : readers) feeds.add(reader, "meter/1", 0);
    const auto subscribes = [&] {
        std::vector<SentRequest> sent = rig.sent();
        std::erase_if(sent, [](const SentRequest& request) { return !request.is<request::Subscribe>(); });
        return sent;
    };
    for (const SentRequest& brief : rig.sent()) rig.answer(brief.id, answer::Subscribed{.more = true});
    for (int round = 0; round < 2; ++round) {
        const std::vector<SentRequest> sent = subscribes();
        EXPECT_EQ(sent.size(), 64);
        for (Reader& reader : readers) reader.full = true;
        for (const SentRequest& page : sent) rig.answer(page.id, answer::Subscribed{0, records_between(1, 1), true});
        EXPECT_EQ(subscribes().size(), 0);
        for (Reader& reader : readers) {
            reader.full = false;
            feeds.resume(reader);
        }
    }
    for (const Reader& reader : readers) ASSERT_THAT(reader.seen, ElementsAre("after 0", "1"));
}

TEST(CatchingUp, ACrowdAsksAtOnceForBriefPagesAndOnlyThoseFarBehindTakeTurns) {
    std::deque<Reader> readers(1000);
    Rig rig;
    for (Reader& reader : readers) rig.dispatcher.feeds().add(reader, "meter/1", 0);

    const std::vector<SentRequest> brief = rig.sent();
    ASSERT_EQ(brief.size(), readers.size());
    for (std::size_t nth = 0; nth < brief.size(); ++nth) {
        ASSERT_TRUE(brief[nth].is<request::SubscribeBriefly>());
        const bool is_far_behind = nth < 100;
        rig.answer(brief[nth].id,
                   is_far_behind ? answer::Subscribed{.more = true} : answer::Subscribed{0, records_between(1, 2)});
    }
    for (const std::size_t turns : {64, 36}) {
        std::vector<SentRequest> whole = rig.sent();
        std::erase_if(whole, [](const SentRequest& request) { return !request.is<request::Subscribe>(); });
        EXPECT_EQ(whole.size(), turns);
        for (const SentRequest& page : whole) rig.answer(page.id, answer::Subscribed{0, records_between(1, 2)});
    }
    for (const Reader& reader : readers) ASSERT_THAT(reader.seen, ElementsAre("after 0", "1", "2"));
}

TEST(UnknownModule, ItsReplyWaitsUntilItCanBeDescribed) {
    Rig rig;
    bool is_known = false;
    rig.dispatcher.calls().set_describable([&](ByteView /*message*/) { return is_known; });
    const auto outcomes = std::make_shared<Outcomes>();
    const auto ask = [&](std::uint64_t seq) {
        ASSERT_TRUE(rig.dispatcher.calls().send_input({"meter/1", producer_id("p"), seq, "body"}, outcomes, seq));
        rig.answer(rig.sent().at(0).id, answer::Saved{"reply"});
    };
    ask(1);
    rig.pass(6s);
    ask(2);
    EXPECT_THAT(outcomes->seen, IsEmpty());
    rig.pass(6s);
    is_known = true;
    rig.pass(20ms);
    EXPECT_THAT(outcomes->seen, ElementsAre("1 unknown", "2 saved"));
}

TEST(UnknownModule, ItsRecordsWaitUntilTheyCanBeDescribed) {
    Reader reader;
    Rig rig;
    bool is_known = false;
    rig.dispatcher.calls().set_describable([&](ByteView message) { return is_known || message != "2"; });
    rig.dispatcher.feeds().add(reader, "meter/1", 0);
    const RequestId id = rig.sent().at(0).id;
    rig.answer(id, answer::Subscribed{});
    rig.answer(id, answer::Records{1, records_between(1, 3)});
    rig.answer(id, answer::Records{4, records_between(4, 4)});
    rig.pass(100ms);
    EXPECT_THAT(reader.seen, ElementsAre("after 0", "1"));
    EXPECT_FALSE(rig.dispatcher.feeds().in_touch(reader));
    EXPECT_EQ(rig.sent().size(), 0);

    is_known = true;
    rig.pass(10ms);
    rig.answer(rig.sent().at(1).id, answer::Subscribed{1, records_between(2, 4)});
    EXPECT_THAT(reader.seen, ElementsAre("after 0", "1", "2", "3", "4"));
    EXPECT_TRUE(rig.dispatcher.feeds().in_touch(reader));
}

TEST(ManyReaders, AreOutOfTouchAsSoonAsOneShardIs) {
    std::deque<Reader> readers;
    Dispatcher dispatcher(2, 1000);
    dispatcher.deliver(Rig::frame_of(to_gateway::Led{0, 0}));
    for (int nth = 0; readers.size() < 30; ++nth) {
        const std::string name = "meter/" + std::to_string(nth);
        const ShardId wanted = readers.size() == 29 ? 1 : 0;
        if (dispatcher.calls().shard_of(name) == wanted) dispatcher.feeds().add(readers.emplace_back(), name, 0);
    }
    const auto answer_all = [&] {
        const std::string sent(dispatcher.outbox().view());
        dispatcher.outbox().clear();
        wire::for_each_frame<from_gateway::Any>(sent, [&](const from_gateway::Request& request) {
            dispatcher.deliver(Rig::answer_frame(request.id, answer::Subscribed{}));
        });
    };
    TouchCheck check;
    answer_all();
    EXPECT_FALSE(check.passes(dispatcher, readers));
    dispatcher.deliver(Rig::frame_of(to_gateway::Led{1, 1}));
    answer_all();
    EXPECT_TRUE(check.passes(dispatcher, readers));
}

}  // namespace
}  // namespace tandem
