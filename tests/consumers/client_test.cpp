// Consumers from the C++ client.
#include "consumers/fixture.hpp"
#include "gateway/limits.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(ClientConsumer, HasEachRecordOnceThroughTheSilentDeathOfItsBox) {
    constexpr std::size_t talkers = 100;
    constexpr std::uint32_t lines = 400;  // More than the connection holds.
    TestCluster cluster({.module = TALKERS});
    Client client = client_of(cluster);
    std::map<std::string, std::uint64_t> counts;
    std::vector<std::string> ids;
    const ReaderId reader = client.consume("all", {.prefix = "talker/"}, [&](const ConsumedRecord& record) {
        const std::uint64_t expected = ++counts[std::string(record.process)];
        ASSERT_EQ(record.number, expected);
        ASSERT_EQ(record.body.as<Line>().value_or(Line{}).count, expected);
        ids.emplace_back(record.id);
        if (ids.size() <= talkers * lines) client.ack("all", record.id);
    });
    client.flush();
    const auto read_until = [&](std::size_t count) {
        for (const Instant deadline = steady_now() + patience; ids.size() < count && steady_now() < deadline;)
            client.poll(10ms);
        return ids.size() >= count;
    };

    have_all_say(cluster, talkers, {.lines = lines, .bytes = 1000});
    ASSERT_TRUE(read_until(talkers));
    cluster.kill_silently(static_cast<BoxId>(client.endpoint()));
    have_all_say(cluster, talkers, {});
    ASSERT_TRUE(read_until(talkers * (lines + 1)));
    client.unfollow(reader);
    client.flush();
    EXPECT_GT(client.moves(), 0);
    EXPECT_EQ(figure_of(cluster, "all", "records"), talkers);

    const std::vector<std::string> first_time = std::exchange(ids, {});
    client.consume("all", {.after = first_time[first_time.size() - 2]},
                   [&](const ConsumedRecord& record) { ids.emplace_back(record.id); });
    ASSERT_TRUE(read_until(1));
    EXPECT_THAT(ids, testing::ElementsAre(first_time.back()));
}

TEST(ClientConsumer, LeavesABoxThatHasNoRoomAndThrowsIfNoneHas) {
    TestCluster cluster({.module = TALKERS, .boxes = 3});
    const auto ignore = [](const ConsumedRecord& /*record*/) {};
    // Each fills the lane of box 0 at which it arrives, until one finds that full.
    std::vector<Client> clients;
    while (clients.size() < 20 && (clients.empty() || clients.back().endpoint() == 0)) {
        Client& client = clients.emplace_back(client_of(cluster, {.first_endpoint = 0}));
        if (clients.size() == 1) client.consume("all", {.prefix = "talker/"}, ignore);
        client.flush();
        for (std::size_t count = clients.size() == 1 ? 1 : 0; count < gateway::limits::consumer_streams; ++count)
            client.consume("all", {}, ignore);
        client.flush();
    }
    EXPECT_NE(clients.back().endpoint(), 0U);
    clients.clear();

    Client greedy = client_of(cluster, {.patience = 2s});
    for (std::size_t count = 0; count <= gateway::limits::consumer_streams; ++count) greedy.consume("all", {}, ignore);
    const auto poll_on = [&] {
        for (const Instant deadline = steady_now() + patience; steady_now() < deadline;) greedy.poll(10ms);
    };
    EXPECT_THAT(poll_on, testing::ThrowsMessage<ClientError>(HasSubstr("too many streams")));
}

TEST(ClientConsumer, ReadsARecordFromBeforeADeployThatItHasSatThrough) {
    TestCluster cluster({.module = TALKERS, .boxes = 3});
    Client client = client_of(cluster, {.silence = 10s});
    const auto read_first = [&](const auto& use) {
        bool is_read = false;
        const ReaderId reader = client.consume("all", {}, [&](const ConsumedRecord& record) {
            use(record);
            is_read = true;
        });
        for (const Instant deadline = steady_now() + patience; !is_read && steady_now() < deadline;) client.poll(10ms);
        client.unfollow(reader);
    };
    ASSERT_EQ(cluster.tandem({"consumer", "set", "all", "--prefix", "talker/"}).status, 0);
    have_all_say(cluster, 1, {});
    read_first([](const ConsumedRecord& /*record*/) {});
    ASSERT_EQ(cluster.tandem({"deploy", LOUDER_TALKERS}).status, 0);
    // Its box has the map once it names the new module's field.
    ASSERT_TRUE(eventually([&] {
        return cluster.call(static_cast<BoxId>(client.endpoint()), {.target = "/v1/schema"}).body.find("volume") !=
               std::string::npos;
    }));
    int volume = 0;
    read_first([&](const ConsumedRecord& record) { volume = record.body.as<louder::Line>().value().volume; });
    EXPECT_EQ(volume, 11);
}

TEST(ClientConsumer, ThrowsForAMistakeAndCarriesOn) {
    TestCluster cluster({.module = TALKERS, .boxes = 3});
    Client client = client_of(cluster);
    const auto expect_refusal = [&](const char* words) {
        EXPECT_THAT([&] { client.flush(); }, testing::ThrowsMessage<ClientError>(HasSubstr(words)));
    };
    const auto ignore = [](const ConsumedRecord& /*record*/) {};
    client.consume("absent", {}, ignore);
    expect_refusal("no such consumer");
    client.consume("all", {.prefix = "walker/"}, ignore);
    expect_refusal("walker");
    client.consume("all", {.prefix = "talker/", .after = "7"}, ignore);
    expect_refusal("not an id");
    client.ack("all", "7");
    expect_refusal("not an id");
    EXPECT_THROW(client.consume("all", {.types = {"Line"}}, ignore), ClientError);
    client.call("talker/a", Say{});
    EXPECT_EQ(figure_of(cluster, "all", "records"), 1);
}

}  // namespace
}  // namespace tandem::support
