#include <gmock/gmock.h>
#include <sys/wait.h>

#include <tandem/client.hpp>

#include "client/fails_with.hpp"
#include "examples/grid/messages.hpp"
#include "support/test_cluster.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using support::TestCluster;
using testing::HasSubstr;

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

namespace rebuilt {

struct Reading {
    std::int64_t watt_hours = 0;
};
TANDEM_FIELDS(Reading, watt_hours)

}  // namespace rebuilt

namespace misspelt {

struct Reading {
    std::int64_t watthours = 0;
};
TANDEM_FIELDS(Reading, watthours)

struct Ledger {
    std::int64_t totl = 0;
};
TANDEM_FIELDS(Ledger, totl)

struct Switching {
    bool conect = false;
};
TANDEM_FIELDS(Switching, conect)

struct Books {
    std::uint64_t redings = 0;
};
TANDEM_FIELDS(Books, redings)

struct Meter {
    std::optional<Books> books;
};
TANDEM_FIELDS(Meter, books)

}  // namespace misspelt

Access access_to(const TestCluster& cluster) {
    return load_access(cluster.folder().cluster_file());
}

using Kind = ClientError::Kind;

// Returns the child's exit status: 0 if the work was done, and 1 if it threw ClientError.
int in_child(const std::function<void()>& work) {
    const pid_t child = ::fork();
    if (child == 0) {
        try {
            work();
        } catch (const ClientError&) {
            std::_Exit(1);
        }
        std::_Exit(0);
    }
    int status = 0;
    ::waitpid(child, &status, 0);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

TEST(Client, AppliesAKeyOnceThoughItsProgramRestartsOrIsBuiltAnew) {
    const TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    for (int run = 0; run < 2; ++run) {
        Client client(access_to(cluster));
        for (int row = 0; row < 50; ++row)
            client.send("meter/1", older::Reading{.watt_hours = 5}, {.key = "row " + std::to_string(row)});
        client.send("meter/1", older::Reading{.watt_hours = 1000}, {});
        client.flush();
    }
    Client client(access_to(cluster));
    client.call("meter/1", rebuilt::Reading{.watt_hours = 5}, {.key = "row 0"});
    const auto kind_under = [&](const char* key) {
        try {
            client.call("meter/1", older::Reading{.watt_hours = 6}, {.key = key});
        } catch (const ClientError& error) {
            return std::optional(error.kind());
        }
        return std::optional<Kind>();
    };
    EXPECT_EQ(kind_under("row 1"), Kind::refused);
    EXPECT_EQ(kind_under(""), Kind::refused);
    EXPECT_EQ(cluster.tandem({"send", "meter/1", "Reading", R"({"watt_hours":5})", "--key", "row 2"}).status, 0);
    EXPECT_EQ(client.read<Total>("meter/1").value().total, 2250);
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
    EXPECT_THAT([&] { client.ask<grid::Ledger>("meter/17", grid::Reading{}); },
                fails_with(Kind::mismatch, "did not reply"));
}

TEST(Client, NamesWhatTheClusterTurnsDownAndCarriesOn) {
    const TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    Client client(access_to(cluster));
    EXPECT_THAT([&] { client.call("kettle/1", grid::Reading{}); }, fails_with(Kind::refused, "kettle"));

    client.send("meter/1", grid::Reading{.watt_hours = 1});
    client.send("meter/1", grid::Command{});
    client.send("meter/1", grid::Reading{.watt_hours = 2});
    EXPECT_THAT([&] { client.flush(); }, fails_with(Kind::refused, "Command"));
    client.flush();
    EXPECT_EQ(client.read<Total>("meter/1").value().total, 3);

    Access stranger = access_to(cluster);
    stranger.token = "wrong";
    EXPECT_THAT([&] { Client(stranger).call("meter/1", grid::Reading{}); }, fails_with(Kind::denied, "token"));
}

TEST(Client, AFieldThatTheModuleLacksIsAnError) {
    const TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    Client client(access_to(cluster));
    EXPECT_THAT([&] { client.call("meter/1", misspelt::Reading{500}); }, fails_with(Kind::refused, "watthours"));
    client.call("meter/1", grid::Reading{.watt_hours = 5});
    EXPECT_EQ(client.ask<grid::Ledger>("meter/1", grid::Audit{}).readings, 1);

    EXPECT_THAT([&] { client.read<misspelt::Ledger>("meter/1"); }, fails_with(Kind::mismatch, "totl"));
    EXPECT_THAT([&] { client.read<misspelt::Meter>("meter/1"); }, fails_with(Kind::mismatch, "redings"));
    EXPECT_THAT([&] { client.ask<misspelt::Ledger>("meter/1", grid::Audit{}); }, fails_with(Kind::mismatch, "totl"));

    client.call("substation/0", grid::Command{"meter/1"});
    bool is_read = false;
    client.follow("meter/1", 0, [&](const Record& record) {
        EXPECT_THAT([&] { return record.body.as<misspelt::Switching>(); }, fails_with(Kind::mismatch, "conect"));
        is_read = true;
    });
    EXPECT_TRUE(support::eventually([&] {
        client.poll();
        return is_read;
    }));
}

TEST(Client, AReaderIsToldThatItsPositionIsNotInThisHistory) {
    const TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    Client client(access_to(cluster));
    std::vector<std::pair<std::uint64_t, bool>> seen;
    client.follow("meter/1", 100, [&](const Record& record) { seen.emplace_back(record.number, record.reset); });
    EXPECT_FALSE(client.read<Total>("meter/1"));  // The same shard answers it after the reader.
    for (int count = 0; count < 2; ++count) client.call("substation/0", grid::Command{"meter/1"});
    EXPECT_TRUE(support::eventually([&] {
        client.poll();
        return seen.size() == 2;
    }));
    EXPECT_THAT(seen, testing::ElementsAre(testing::Pair(1, true), testing::Pair(2, false)));
}

TEST(Client, ReadersAreResetThoughAnOutputOnOlderDisksHasGrownPastThem) {
    namespace fs = std::filesystem;
    TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    const auto emit = [&](int records) {
        Client sender(access_to(cluster));
        for (int count = 0; count < records; ++count) sender.call("substation/0", grid::Command{"meter/1"});
    };
    const auto older = [&](BoxId box) { return cluster.data(box).concat(".older"); };
    const auto while_stopped = [&](const auto& change) {
        cluster.stop_all();
        for (const BoxId box : cluster.boxes()) change(box);
        cluster.start_all();
        cluster.wait_healthy();
    };
    std::vector<std::pair<std::uint64_t, bool>> seen;
    std::uint64_t era = 0;
    const auto read = [&](std::uint64_t after, std::size_t records) {
        seen.clear();
        Client client(access_to(cluster));
        const auto on_record = [&](const Record& record) {
            seen.emplace_back(record.number, record.reset);
            era = record.era;
        };
        client.follow("meter/1", after, on_record, era);
        EXPECT_TRUE(support::eventually([&] {
            client.poll();
            return seen.size() >= records;
        }));
    };
    using testing::ElementsAre;
    using testing::Pair;
    rest::OutputReader over_http = cluster.output("meter/1");
    const auto next_over_http = [&] { return over_http.next(support::patience).value_or(rest::Event{}); };

    emit(2);
    read(0, 2);
    while_stopped([&](BoxId box) { fs::copy(cluster.data(box), older(box), fs::copy_options::recursive); });
    emit(2);
    read(2, 2);
    EXPECT_THAT(seen, ElementsAre(Pair(3, false), Pair(4, false))) << "a blackout is no new history";
    for (std::uint64_t number = 1; number <= 4; ++number) EXPECT_EQ(next_over_http().id, number);

    while_stopped([&](BoxId box) {
        fs::remove_all(cluster.data(box));
        fs::rename(older(box), cluster.data(box));
    });
    emit(3);
    ASSERT_EQ(cluster.records("meter/1", 5).size(), 5);
    const rest::Event reset = next_over_http();
    EXPECT_EQ(reset.name, "reset");
    EXPECT_EQ(reset.data, R"({"after":0})") << "the older disks cannot tell where the reader's era branched off";
    EXPECT_EQ(next_over_http().id, 1);
    read(4, 1);
    EXPECT_THAT(seen.at(0), Pair(1, true));
}

TEST(PlainReader, IsResetAfterEveryDiskWentBack) {
    namespace fs = std::filesystem;
    TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    const auto emit_after_restart = [&](int records, const auto& change_disk) {
        cluster.stop_all();
        for (const BoxId box : cluster.boxes()) change_disk(cluster.data(box), cluster.data(box).concat(".older"));
        cluster.start_all();
        cluster.wait_healthy();
        Client sender(access_to(cluster));
        for (int count = 0; count < records; ++count) sender.call("substation/0", grid::Command{"meter/1"});
    };
    emit_after_restart(
        1, [](const fs::path& data, const fs::path& older) { fs::copy(data, older, fs::copy_options::recursive); });
    const rest::OutputReader::Stream from_start{"/v1/processes/meter/1/output?", "0"};
    const std::string id = rest::OutputReader(cluster.cluster_file(), from_start).next(support::patience)->whole_id;
    emit_after_restart(2, [](const fs::path& data, const fs::path& older) {
        fs::remove_all(data);
        fs::rename(older, data);
    });
    ASSERT_EQ(cluster.records("meter/1", 2).size(), 2);
    rest::OutputReader resumed(cluster.cluster_file(), {from_start.target, id});
    EXPECT_EQ(resumed.next(support::patience)->name, "reset");
}

TEST(Client, EachChildOfAForkIsAProducerOfItsOwn) {
    const TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    Client client(access_to(cluster), {.patience = 10s});
    const auto send_hundred = [&] {
        for (int count = 0; count < 100; ++count) client.send("meter/1", grid::Reading{.watt_hours = 1});
        client.flush();
    };
    for (int worker = 0; worker < 2; ++worker) EXPECT_EQ(in_child(send_hundred), 0);
    send_hundred();
    for (int worker = 0; worker < 2; ++worker) EXPECT_EQ(in_child(send_hundred), 0);

    client.send("meter/1", grid::Reading{.watt_hours = 1});
    EXPECT_EQ(in_child(send_hundred), 1);
    client.flush();
    EXPECT_EQ(client.read<Total>("meter/1").value().total, 501);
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
                fails_with(Kind::unknown, endpoint + ": Connection refused"));
    EXPECT_EQ(client.pending(), 1);
    EXPECT_THAT([&] { client.read<Total>("meter/1"); }, fails_with(Kind::unavailable, "no answer"));

    EXPECT_THAT([] { Client({{"127.0.0.1:7400"}}); }, fails_with(Kind::refused, "is not like"));
    EXPECT_THAT([] { Client({{"https://127.0.0.1:7400"}}); }, fails_with(Kind::refused, "certificate authority"));
}

}  // namespace
}  // namespace tandem
