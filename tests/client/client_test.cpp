#include <gmock/gmock.h>

#include <tandem/client.hpp>

#include "examples/grid/messages.hpp"
#include "support/test_cluster.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using support::TestCluster;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct Total {
    std::int64_t total = 0;
};
TANDEM_FIELDS(Total, total)

// The grid's types as a program built long ago might know them.
namespace older {

struct Reading {
    std::int32_t watt_hours = 0;
};
TANDEM_FIELDS(Reading, watt_hours)

struct Ledger {
    std::int64_t total = 0;
};
TANDEM_FIELDS(Ledger, total)

}  // namespace older

Access access_to(const TestCluster& cluster) {
    return load_access(cluster.folder().cluster_file());
}

template <class Matcher>
auto fails_with(Matcher message) {
    return ThrowsMessage<ClientError>(message);
}

TEST(Client, SendsAsksAndReads) {
    const TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    Client client(access_to(cluster));
    EXPECT_FALSE(client.read<Total>("meter/17"));
    client.call("meter/17", grid::Reading{.watt_hours = 5});
    client.call("meter/17", older::Reading{7});
    EXPECT_EQ(client.read<Total>("meter/17").value().total, 12);
    EXPECT_EQ(client.ask<grid::Ledger>("meter/17", grid::Audit{}).readings, 2);
    EXPECT_EQ(client.ask<older::Ledger>("meter/17", grid::Audit{}).total, 12);
    EXPECT_THAT(client.ask<grid::Rejected>("substation/9", grid::Command{"meter/17"}).reason, HasSubstr("meter/17"));
    EXPECT_THAT([&] { client.ask<grid::Ledger>("meter/17", grid::Reading{}); }, fails_with(HasSubstr("did not reply")));
}

TEST(Client, NamesWhatTheClusterTurnsDownAndCarriesOn) {
    const TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    Client client(access_to(cluster));
    EXPECT_THAT([&] { client.call("kettle/1", grid::Reading{}); }, fails_with(HasSubstr("kettle")));

    client.send("meter/1", grid::Reading{.watt_hours = 1});
    client.send("meter/1", grid::Command{});
    client.send("meter/1", grid::Reading{.watt_hours = 2});
    EXPECT_THAT([&] { client.flush(); }, fails_with(HasSubstr("Command")));
    client.flush();
    EXPECT_EQ(client.read<Total>("meter/1").value().total, 3);

    Access stranger = access_to(cluster);
    stranger.token = "wrong";
    EXPECT_THAT([&] { Client(stranger).call("meter/1", grid::Reading{}); }, fails_with(HasSubstr("token")));
}

TEST(Client, LosesAndDoublesNothingWhenItsOwnBoxDiesWithThePrimary) {
    constexpr std::uint64_t commands = 3000;
    TestCluster cluster({.module = GRID_MODULE});
    cluster.send("substation/0", "Audit", "{}");
    const BoxId victim = cluster.boxes_of("substation/0").front();
    Client client(access_to(cluster), {.window = 200, .first_endpoint = victim});

    std::uint64_t switched = 0;
    client.follow("meter/3", std::nullopt, [&](const Record& record) {
        EXPECT_EQ(record.number, ++switched);
        EXPECT_EQ(record.body.as<grid::Switching>().value().issued_at, Time(Duration(switched)));
    });
    client.flush();
    for (std::uint64_t count = 1; count <= commands; ++count) {
        client.send("substation/0", grid::Command{"meter/3", true, Time(Duration(count))});
        EXPECT_LE(client.pending(), 200);
        if (count == commands / 2) cluster.freeze(victim);
    }
    client.flush();
    cluster.kill(victim);

    EXPECT_TRUE(support::eventually([&] {
        client.poll();
        return switched >= commands;
    }));
    EXPECT_EQ(switched, commands);
    EXPECT_NE(client.endpoint(), victim);
}

TEST(Client, SaysWhyItCannotConnect) {
    const FreePorts unused(1);
    const std::string endpoint = "http://127.0.0.1:" + std::to_string(unused.first());
    Client client({{endpoint}}, {.patience = 200ms});
    EXPECT_THAT([&] { client.call("meter/1", grid::Reading{}); },
                fails_with(HasSubstr(endpoint + ": Connection refused")));
    EXPECT_EQ(client.pending(), 1);

    EXPECT_THAT([] { Client({{"127.0.0.1:7400"}}); }, fails_with(HasSubstr("is not like")));
    EXPECT_THAT([] { Client({{"https://127.0.0.1:7400"}}); }, fails_with(HasSubstr("certificate authority")));
}

}  // namespace
}  // namespace tandem
