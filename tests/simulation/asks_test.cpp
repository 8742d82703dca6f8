// Asks and deferred replies while the boxes that they pass through die.
#include "asking/desks.hpp"
#include "module/module.hpp"
#include "protocol/notice.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

using namespace desks;  // NOLINT(google-build-using-namespace)
using testing::IsEmpty;

constexpr int until_released = -1;

struct Asks : testing::Test {
    static Options with_desks() {
        Options options = with_boxes(5, 1 + static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed)));
        options.module = Module::load(DESKS);
        return options;
    }

    void SetUp() override {
        ASSERT_TRUE(cluster.run_until([&] { return cluster.healthy(); }));
        client.follow("careful/a", [this](RecordNumber /*number*/, ByteView record) {
            if (const auto one = decode_message<Ended>(record)) ended.push_back(one->how);
        });
        send("desk/1", Open{});
    }
    void TearDown() override {
        EXPECT_THAT(cluster.problems(), IsEmpty());
        EXPECT_EQ(cluster.divergences(), 0U);
    }

    void send(const std::string& process, const auto& message) {
        client.send(process, encode_message(message));
        ASSERT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
    }
    void kill_primary(std::string_view process) { cluster.power_off(cluster.primary_of(process).value()); }

    Cluster cluster{with_desks()};
    Client& client = cluster.add_client("operator");
    std::vector<std::string> ended;
};

TEST_F(Asks, AClientGetsItsDeferredReplyThoughItsGatewayAndThenThePrimaryDie) {
    const ExpectRarePath rare_path("dispatch: a reply is deferred");
    Client& waiter = cluster.add_client("waiter", 1);
    std::optional<Answer> answer;
    waiter.send("desk/1", encode_message(Question{21, until_released}),
                [&](const answer::Any& any) { answer = decode_message<Answer>(reply_in(any)); });
    cluster.run_for(500ms);
    cluster.power_off(waiter.box());
    cluster.run_for(3s);
    kill_primary("desk/1");
    cluster.run_for(1s);
    ASSERT_EQ(waiter.unanswered(), 1U);
    send("desk/1", Release{/*exits=*/true});
    ASSERT_TRUE(cluster.run_until([&] { return waiter.unanswered() == 0; }));
    EXPECT_EQ(answer.value_or(Answer{}).twice, 42);
}

TEST_F(Asks, EachClientGetsItsOwnDeferredReplyAsSoonAsItIsMade) {
    const ExpectRarePath rare_path("dispatch: a deferred reply is pushed");
    Client& waiter = cluster.add_client("waiter", 1);
    std::map<int, std::int64_t> answers;
    for (const int desk : {1, 2, 3}) {
        send(fmt::format("desk/{}", desk), Open{});
        waiter.send(fmt::format("desk/{}", desk), encode_message(Question{desk, until_released}),
                    [&, desk](const answer::Any& any) {
                        answers[desk] = decode_message<Answer>(reply_in(any)).value_or(Answer{}).twice;
                    });
    }
    cluster.run_for(3s);  // By now the gateway asks only twice a second.
    for (const int desk : {2, 3, 1}) {
        send(fmt::format("desk/{}", desk), Release{});
        cluster.run_for(10ms);
        EXPECT_EQ(answers[desk], 2 * desk);
        EXPECT_EQ(waiter.unanswered(), 3 - answers.size());
    }
}

TEST_F(Asks, OneThatTimesOutInAFailoverHearsItsReplyAsLate) {
    const ExpectRarePath rare_path("a reply is late");
    send("careful/a", Ask{"desk/1", {1, until_released}, 50});
    kill_primary("careful/a");
    cluster.run_for(5s);
    send("desk/1", Release{});
    cluster.run_for(5s);
    EXPECT_THAT(ended, testing::ElementsAre("timeout", "late"));
}

TEST_F(Asks, AMessageThatStartsNothingComesBackOnceThroughAFailover) {
    const ExpectRarePath rare_path("a message does not start its process");
    send("careful/a", Ask{"desk/typo", {1}});
    kill_primary("desk/typo");
    cluster.run_for(10s);
    EXPECT_THAT(ended, testing::ElementsAre(testing::StartsWith("Question to desk/typo")));
}

}  // namespace
}  // namespace tandem::sim
