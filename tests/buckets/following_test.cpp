// Backups to a real server of S3, and those that follow a cluster, as an operator makes them.
#include <fmt/format.h>

#include <csignal>
#include <sstream>

#include "base/hash.hpp"
#include "base/os/file.hpp"
#include "buckets/s3_server.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"
#include "tools/cli/moment.hpp"
#include "tools/cli/stores/bucket.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class FollowingBackup : public Program {
public:
    FollowingBackup(const TestCluster& cluster, std::vector<std::string> flags)
        : Program(words_for(cluster, std::move(flags))) {}

    [[nodiscard]] std::vector<boost::json::value> cuts() const {
        std::vector<boost::json::value> reports;
        std::istringstream lines(out());
        for (std::string line; std::getline(lines, line) && !lines.eof();) reports.push_back(rest::parse_json(line));
        return reports;
    }

    // The next report may be of a cut that has been taken already.
    void await_fresh_cut() const {
        const std::size_t goal = cuts().size() + 2;
        ASSERT_TRUE(eventually([&] { return cuts().size() >= goal; }));
    }

private:
    static std::vector<std::string> words_for(const TestCluster& cluster, std::vector<std::string> flags) {
        flags.insert(flags.begin(),
                     {tandem_program(), "--cluster", cluster.folder().cluster_file(), "--json", "backup", "--follow"});
        return flags;
    }
};

std::string metrics_at(const TestCluster& cluster, BoxId box) {
    return cluster.call(box, {.target = "/metrics"}).body;
}

using Standby = WithS3Server;

TEST_F(Standby, DoesNotPayAnInvoiceThatWasCancelledTenSecondsBeforeTheFirstSiteDied) {
    std::string before_cancelling;
    {
        TestCluster first({.module = INVOICES, .boxes = 3});
        // This also waits until the server has stopped holding up writes.
        ASSERT_THAT(first.tandem({"backup", "--to", "s3://plant/grid"}), prints("Backed up"));
        first.send("invoice/1", "Issue", R"({"due_in_seconds":15})");
        const FollowingBackup backup(first, {"--to", "s3://plant/grid"});
        ASSERT_TRUE(eventually([&] { return !backup.cuts().empty(); }));
        before_cancelling = backup.cuts().front().at("taken").as_string();
        first.send("invoice/1", "Cancel", "{}");
        std::this_thread::sleep_for(10s);  // This is the promise, so it does not wait for a cut.
        backup.signal(SIGKILL);
    }
    const auto outcome_at_a_second_site = [](const std::vector<std::string>& restore) {
        TestCluster second({.module = INVOICES, .boxes = 3, .shards = 3});
        EXPECT_THAT(second.tandem(restore), prints("Restored"));
        EXPECT_THAT(second.tandem({"release"}), prints("Released"));
        const auto step = [&] { return second.state("invoice/1").at("step"); };
        EXPECT_TRUE(eventually([&] { return step() == "paid" || step() == "lapsed"; }));
        return step();
    };
    EXPECT_EQ(outcome_at_a_second_site({"restore", "--from", "s3://plant/grid"}), "lapsed");
    EXPECT_EQ(outcome_at_a_second_site({"restore", "--from", "s3://plant/grid", "--at", before_cancelling}), "paid");
}

using BackupToABucket = WithS3Server;

TEST_F(BackupToABucket, ReplacesOnlySingleOnesFollowsThroughOutagesAndIsRestoredWithAKeyThatOnlyReads) {
    const std::string place = "s3://plant/grid";
    TestCluster first({.module = INVOICES, .boxes = 3});
    TestCluster second({.module = INVOICES, .boxes = 3});
    const auto issue = [&](const char* invoice) { first.send(invoice, "Issue", R"({"due_in_seconds":9999})"); };
    EXPECT_THAT(second.tandem({"restore", "--from", place}), fails_with("holds no backup"));
    issue("invoice/1");
    ASSERT_THAT(first.tandem({"backup", "--to", place, "--endpoint", server->url()}), prints("Backed up"));
    EXPECT_THAT(second.tandem({"backup", "--to", place}), fails_with("another cluster"));
    EXPECT_THAT(second.tandem({"backup", "--to", place, "--follow"}), fails_with("another cluster"));

    FollowingBackup backup(first, {"--to", place, "--every", "1s"});
    backup.await_fresh_cut();
    EXPECT_THAT(first.tandem({"backup", "--to", place}), prints("Backed up"));
    const auto bucket = cli::open_place(place, "", patience);
    EXPECT_EQ(bucket->list("series/", "").size(), 2);
    EXPECT_EQ(bucket->list("data/", "").size(), 2);

    first.stop_all();
    std::this_thread::sleep_for(2s);
    first.start_all();
    first.wait_healthy();
    ASSERT_TRUE(eventually([&] { return !first.status().at("backup").is_null(); }));
    server->signal(SIGSTOP);
    EXPECT_TRUE(eventually([&] { return first.status().at("backup").at("age_ms").as_int64() > 5000; }));
    issue("invoice/2");
    server->signal(SIGCONT);
    backup.await_fresh_cut();
    backup.signal(SIGTERM);
    EXPECT_THAT(backup.finish(), AllOf(prints(), Field(&Outcome::err, HasSubstr("the last cut is still that of"))));

    EXPECT_THAT(second.tandem({"restore", "--from", place, "--at", "1h"}), fails_with("Its first is of 2"));
    Program restore({"env", "AWS_ACCESS_KEY_ID=reader", tandem_program(), "--cluster", second.folder().cluster_file(),
                     "restore", "--from", place});
    EXPECT_THAT(restore.finish(), AllOf(prints("Restored"), Field(&Outcome::err, HasSubstr("nothing keeps this cut"))));
    for (const char* invoice : {"invoice/1", "invoice/2"}) EXPECT_EQ(second.state(invoice).at("step"), "issued");
}

TEST(BackupThatFollows, IsRestoredByItsTimeThoughTheFoldersSingleBackupIsDamaged) {
    const TempFolder folder;
    TestCluster first({.module = INVOICES, .boxes = 3});
    ASSERT_THAT(first.tandem({"backup", "--to", folder.path()}), prints("Backed up"));
    os::replace_file(folder / "manifest", "damaged");
    first.send("invoice/1", "Issue", R"({"due_in_seconds":9999})");
    const FollowingBackup backup(first, {"--to", folder.path(), "--every", "1h"});
    ASSERT_TRUE(eventually([&] { return !backup.cuts().empty(); }));
    const std::string taken(backup.cuts().front().at("taken").as_string());
    first.stop_all();

    TestCluster second({.module = INVOICES, .boxes = 3});
    EXPECT_THAT(second.tandem({"restore", "--from", folder.path()}), fails_with("give --at " + taken));
    EXPECT_THAT(second.tandem({"restore", "--from", folder.path(), "--at", taken}), prints("Restored"));
    EXPECT_EQ(second.state("invoice/1").at("step"), "issued");
}

// As after a change of keys, the file that it began with no longer lets it in.
TEST(BackupThatFollows, ReadsItsClusterFileAgainWhenACutFails) {
    const TempFolder folder;
    TestCluster cluster({.module = INVOICES, .boxes = 3});
    ClusterFile file = cluster.cluster_file();
    const auto write_token = [&](const std::string& name) {
        const std::string wanted = fmt::format(R"({{"name":"{}","role":"admin"}})", name);
        file.token = cluster.client().ask({"POST", "/v1/tokens", wanted}).at("token").as_string();
        save_cluster_file(file, cluster.folder().cluster_file());
    };
    write_token("former");
    const FollowingBackup backup(cluster, {"--to", folder.path(), "--every", "1s"});
    ASSERT_TRUE(eventually([&] { return !backup.cuts().empty(); }));
    write_token("later");
    ASSERT_THAT(cluster.tandem({"token", "revoke", "former"}), prints());
    backup.await_fresh_cut();
}

TEST(BackupThatFollows, AddsOnlyChangesToAFolderDeletesOldCutsAndShowsItsAgeAtEveryBox) {
    const TempFolder folder;
    TestCluster first({.module = INVOICES, .boxes = 3});
    std::string text;
    for (int part = 0; part < 30'000; ++part) text += fmt::format("{:x}", hash64(std::to_string(part)));
    first.send("invoice/1", "Issue", fmt::format(R"({{"due_in_seconds":9999,"text":"{}"}})", text));
    EXPECT_TRUE(first.status().at("backup").is_null());
    ASSERT_THAT(first.tandem({"backup", "--to", folder.path()}), prints("Backed up"));

    const FollowingBackup backup(first, {"--to", folder.path(), "--every", "1s", "--keep", "4s"});
    ASSERT_TRUE(eventually([&] { return !backup.cuts().empty(); }));
    const std::filesystem::path first_series = *std::filesystem::directory_iterator(folder / "data");
    first.send("invoice/1", "Cancel", "{}");
    const auto is_small = [](const boost::json::value& cut) {
        return cut.at("added_bytes").as_int64() < cut.at("bytes").as_int64() / 50;
    };
    EXPECT_TRUE(eventually([&] { return std::ranges::count_if(backup.cuts(), is_small) >= 3; }));
    EXPECT_TRUE(eventually([&] { return !exists(first_series); }));
    for (const BoxId box : first.boxes()) {
        EXPECT_TRUE(eventually([&] {
            return testing::Value(metrics_at(first, box),
                                  testing::ContainsRegex("\ntandem_backup_age_seconds [0-3]\\."));
        }));
        EXPECT_THAT(metrics_at(first, box), HasSubstr("\ntandem_backup_interval_seconds 1\n"));
    }
    EXPECT_EQ(first.client().get("/v1/history").at("actions").as_array().size(), 1);

    TestCluster second({.module = INVOICES, .boxes = 3});
    EXPECT_THAT(second.tandem({"restore", "--from", folder.path()}), prints("Restored"));
    EXPECT_EQ(second.state("invoice/1").at("step"), "cancelled");
    EXPECT_TRUE(second.state("invoice/1").at("text").as_string() == text);
}

}  // namespace
}  // namespace tandem::support
