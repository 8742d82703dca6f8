// What readers are told when they come back to a cluster that has gone on, or gone back, without them.
#include <thread>

#include "consumers/fixture.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Reads as a browser does: with no option, and each time from the last id that it had.
struct ReturningReader {
    std::vector<std::string> read(const TestCluster& cluster, std::size_t events) {
        rest::OutputReader stream(cluster.cluster_file(), {target, id});
        std::vector<std::string> seen;
        while (seen.size() < events) {
            const rest::Event event = stream.next(patience).value_or(rest::Event{.name = "silence"});
            id = event.whole_id;
            data = event.data;
            seen.push_back(event.name.empty() ? boost::json::serialize(rest::parse_json(data).at_pointer("/body/count"))
                                              : event.name);
        }
        return seen;
    }

    std::string target;
    std::string id;
    std::string data;
};

TEST(ReturningReaders, WithPlainIdsAreToldOfEachRestoreOfOneBackup) {
    const TempFolder folder;
    ReturningReader browser{"/v1/processes/talker/0/output?after=0&"};
    ReturningReader left_behind{"/v1/consumers/all/output?"};
    {
        TestCluster old({.module = TALKERS, .boxes = 3});
        old.client().ask({"PUT", "/v1/consumers/all", R"({"prefix":"talker/"})"});
        have_all_say(old, 1, {.lines = 2});
        ReturningReader historian = left_behind;
        left_behind.read(old, 1);
        historian.read(old, 2);
        old.client().ask(acknowledgement("all", historian.id));
        ASSERT_THAT(old.tandem({"backup", "--to", folder.path()}), prints("Backed up"));
        have_all_say(old, 1, {});
        EXPECT_THAT(browser.read(old, 3), ElementsAre("1", "2", "3"));
        EXPECT_EQ(browser.id, "3");
    }
    for (int restores = 0; restores < 2; ++restores) {
        TestCluster fresh({.module = TALKERS, .boxes = 3, .shards = 1});
        ASSERT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("nothing runs"));
        ASSERT_THAT(fresh.tandem({"release"}), prints("Released"));
        have_all_say(fresh, 1, {.lines = 3});
        const std::uint64_t before = std::stoull(browser.id);
        EXPECT_THAT(browser.read(fresh, 1), ElementsAre("reset"));
        if (restores > 0) {  // For all that this cluster knows, the first restore was of an older backup.
            EXPECT_THAT(browser.read(fresh, 2), ElementsAre("1", "2"));
        }
        EXPECT_THAT(browser.read(fresh, 1), ElementsAre("3"));
        EXPECT_GT(std::stoull(browser.id), before);

        ReturningReader second = left_behind;
        EXPECT_THAT(second.read(fresh, 2), ElementsAre("gap", "3"));
        EXPECT_EQ(rest::parse_json(second.data).at("plain_id"), std::stoull(browser.id));

        ASSERT_THAT(fresh.tandem({"split", "--to", "4"}), prints("has 4 shards"));
        have_all_say(fresh, 1, {});
        EXPECT_THAT(browser.read(fresh, 3), ElementsAre("4", "5", "6"));
    }
}

// The whole cluster's folder is swapped, so that no box sees its own folder move.
TEST(Twins, SkipNoRecordForAnIdOfTheFoldersThatTheyWereCopiedFrom) {
    namespace fs = std::filesystem;
    TestCluster cluster({.module = TALKERS, .boxes = 3});
    const TempFolder aside;
    const fs::path running = cluster.folder().path();
    const auto swap_twins = [&] {
        cluster.stop_all();
        if (!fs::exists(aside / "twin")) fs::copy(running, aside / "twin", fs::copy_options::recursive);
        fs::rename(running, aside / "other");
        fs::rename(aside / "twin", running);
        fs::rename(aside / "other", aside / "twin");
        cluster.start_all();
        cluster.wait_healthy(patience);
    };
    cluster.client().ask({"PUT", "/v1/consumers/all", R"({"prefix":"talker/"})"});
    swap_twins();
    have_all_say(cluster, 1, {.lines = 2});
    swap_twins();
    have_all_say(cluster, 1, {});
    ReturningReader historian{"/v1/consumers/all/output?"};
    ASSERT_THAT(historian.read(cluster, 1), ElementsAre("1"));
    swap_twins();
    have_all_say(cluster, 1, {});
    EXPECT_THAT(historian.read(cluster, 2), ElementsAre("reset", "1"));
}

TEST(ReturningReaders, WhoStoreNoIdAreToldOfWhatCopiedFoldersMayRepeat) {
    namespace fs = std::filesystem;
    TestCluster cluster({.module = TALKERS, .boxes = 3});
    cluster.client().ask({"PUT", "/v1/consumers/all", R"({"prefix":"talker/"})"});
    have_all_say(cluster, 1, {});
    cluster.stop_all();
    const TempFolder aside;
    for (const BoxId box : cluster.boxes()) {
        fs::rename(cluster.data(box), aside / cluster.name(box));
        fs::copy(aside / cluster.name(box), cluster.data(box), fs::copy_options::recursive);
    }
    cluster.start_all();
    cluster.wait_healthy(patience);
    have_all_say(cluster, 1, {});
    ReturningReader ledger{"/v1/consumers/all/output?"};
    for (int count = 1; count <= 2; ++count) {
        ASSERT_THAT(ledger.read(cluster, 1), ElementsAre(std::to_string(count)));
        EXPECT_EQ(ledger.data.find("perhaps_repeated") != std::string::npos, count == 1) << count;
    }
}

TEST(ReturningReaders, AreNotResetByAChangeOfModeInABlackout) {
    TestCluster cluster({.module = TALKERS, .boxes = 3});
    cluster.client().ask({"PUT", "/v1/consumers/all", R"({"prefix":"talker/"})"});
    std::array readers{ReturningReader{"/v1/consumers/all/output?"},
                       ReturningReader{"/v1/processes/talker/0/output?after=0&"}};
    have_all_say(cluster, 1, {.lines = 2});
    for (ReturningReader& reader : readers) reader.read(cluster, 1);
    cluster.stop_all();
    for (const auto& entry : std::filesystem::recursive_directory_iterator(cluster.folder().path())) {
        if (entry.is_directory()) std::filesystem::permissions(entry, std::filesystem::perms::owner_all);
    }
    cluster.start_all();
    have_all_say(cluster, 1, {});
    for (ReturningReader& reader : readers) EXPECT_THAT(reader.read(cluster, 2), ElementsAre("2", "3"));

    constexpr std::uint64_t above = 8'000'000'000'000'000;
    ASSERT_THAT(cluster.tandem({"branch", "--ids-above", std::to_string(above)}), prints("Plain ids now exceed"));
    have_all_say(cluster, 1, {});
    EXPECT_THAT(readers[1].read(cluster, 1), ElementsAre("4"));
    EXPECT_GT(std::stoull(readers[1].id), above);
}

TEST(ReturningReaders, KeepTheirPlaceInARestoreThoughABlackoutFollowedTheBackup) {
    const TempFolder folder;
    ReturningReader historian{"/v1/consumers/all/output?"};
    {
        TestCluster old({.module = TALKERS, .boxes = 3});
        old.client().ask({"PUT", "/v1/consumers/all", R"({"prefix":"talker/"})"});
        have_all_say(old, 1, {.lines = 2});
        ASSERT_THAT(old.tandem({"backup", "--to", folder.path()}), prints("Backed up"));
        old.stop_all();
        old.start_all();
        have_all_say(old, 1, {});
        ASSERT_THAT(historian.read(old, 3), ElementsAre("1", "2", "3"));
    }
    TestCluster fresh({.module = TALKERS, .boxes = 3, .shards = 1});
    ASSERT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("nothing runs"));
    ASSERT_THAT(fresh.tandem({"release"}), prints("Released"));
    have_all_say(fresh, 1, {});
    fresh.client().ask(acknowledgement("all", historian.id));
    EXPECT_THAT(historian.read(fresh, 2), ElementsAre("reset", "3"));
}

// After two blackouts the reader is a stranger to the backup. It takes one event from each connection.
TEST(ReturningReaders, WhoAreSetBackAreToldOfEachRepeatHoweverOftenTheyConnect) {
    const TempFolder folder;
    ReturningReader historian{"/v1/consumers/all/output?"};
    {
        TestCluster old({.module = TALKERS, .boxes = 3, .shards = 1});
        old.client().ask({"PUT", "/v1/consumers/all", R"({"prefix":"talker/"})"});
        have_all_say(old, 1, {.lines = 3});
        ASSERT_THAT(old.tandem({"backup", "--to", folder.path()}), prints("Backed up"));
        for (int blackouts = 0; blackouts < 2; ++blackouts) {
            old.stop_all();
            old.start_all();
            have_all_say(old, 1, {});
        }
        historian.read(old, 5);
    }
    TestCluster fresh({.module = TALKERS, .boxes = 3, .shards = 1});
    ASSERT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("nothing runs"));
    ASSERT_THAT(fresh.tandem({"release"}), prints("Released"));
    have_all_say(fresh, 1, {});
    ASSERT_THAT(historian.read(fresh, 1), ElementsAre("reset"));
    for (int count = 1; count <= 4; ++count) {
        ASSERT_THAT(historian.read(fresh, 1), ElementsAre(std::to_string(count)));
        EXPECT_EQ(historian.data.find("perhaps_repeated") != std::string::npos, count <= 3) << count;
        fresh.client().ask(acknowledgement("all", historian.id));
    }
}

TEST(ReturningReaders, WhoStoreNoIdAreToldOfWhatARestoreMayRepeat) {
    const TempFolder folder;
    const std::string refusals = "/v1/producers/shop/refusals";
    std::string through;
    {
        TestCluster old({.module = TALKERS, .boxes = 3});
        old.client().ask({"PUT", "/v1/consumers/all", R"({"prefix":"talker/"})"});
        old.client().ask({"PUT", refusals});
        have_all_say(old, 1, {.lines = 2});
        ASSERT_THAT(old.tandem({"backup", "--to", folder.path()}), prints("Backed up"));
        through = serialize(old.client().get(refusals).at("through"));
    }
    TestCluster fresh({.module = TALKERS, .boxes = 3, .shards = 1});
    ASSERT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("nothing runs"));
    ASSERT_THAT(fresh.tandem({"release"}), prints("Released"));
    have_all_say(fresh, 1, {});
    ReturningReader ledger{"/v1/consumers/all/output?"};
    for (int count = 1; count <= 3; ++count) {
        ASSERT_THAT(ledger.read(fresh, 1), ElementsAre(std::to_string(count)));
        EXPECT_EQ(ledger.data.find("perhaps_repeated") != std::string::npos, count <= 2) << count;
    }

    const auto acknowledge = [&](const std::string& id) {
        return fresh.client().call({"POST", refusals + "/ack", fmt::format(R"({{"through":{}}})", id)}).status;
    };
    EXPECT_EQ(acknowledge(through), 409);
    EXPECT_EQ(acknowledge(serialize(fresh.client().get(refusals).at("through"))), 200);
}

TEST(ReturningReaders, OfAPartAreBelievedWhileAnotherPartsShardSplits) {
    TestCluster cluster({.module = TALKERS, .boxes = 3, .shards = 2});
    cluster.client().ask({"PUT", "/v1/consumers/all", R"({"prefix":"talker/"})"});
    have_all_say(cluster, 40, {});
    ReturningReader reader{"/v1/consumers/all/output?part=1/2&"};
    reader.read(cluster, 1);
    rest::Request request = acknowledgement("all", reader.id);
    request.target += "?part=1/2";
    std::atomic<int> conflicts = 0;
    std::vector<std::jthread> acknowledgers(4);
    for (std::jthread& each : acknowledgers) {
        each = std::jthread([&](const std::stop_token& stop) {
            rest::Client client(cluster.cluster_file(), patience);
            while (!stop.stop_requested()) conflicts += client.call(request).status == 409 ? 1 : 0;
        });
    }
    EXPECT_THAT(cluster.tandem({"split", "--to", "16"}), prints("has 16 shards"));
    acknowledgers.clear();
    EXPECT_EQ(conflicts, 0);
}

TEST(ReturningReaders, OfTheClientAreToldOfWhatWasAcknowledgedMeanwhile) {
    TestCluster cluster({.module = TALKERS, .boxes = 3});
    cluster.client().ask({"PUT", "/v1/consumers/all", R"({"prefix":"talker/"})"});
    have_all_say(cluster, 1, {.lines = 4});
    ReturningReader historian{"/v1/consumers/all/output?"};
    historian.read(cluster, 1);
    const std::string first = historian.id;
    historian.read(cluster, 1);
    cluster.client().ask(acknowledgement("all", historian.id));

    for (const std::string& after : {first, historian.id, std::string()}) {
        Client client = client_of(cluster);
        std::vector<std::pair<std::uint64_t, bool>> seen;
        client.consume("all", {.after = after},
                       [&](const ConsumedRecord& record) { seen.emplace_back(record.number, record.missed); });
        for (const Instant deadline = steady_now() + patience; seen.size() < 2 && steady_now() < deadline;)
            client.poll(10ms);
        EXPECT_THAT(seen, ElementsAre(std::pair(3, after == first), std::pair(4, false)));
    }
}

}  // namespace
}  // namespace tandem::support
