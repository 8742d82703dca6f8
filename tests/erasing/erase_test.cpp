#include "base/os/file.hpp"
#include "erasing/fixture.hpp"
#include "storage/search.hpp"
#include "support/repeated_input.hpp"
#include "support/settled.hpp"

namespace tandem::support {
namespace {

using storage::files_that_hold;
using testing::AllOf;
using testing::IsEmpty;
using testing::Not;

const std::string secret = "Erika-Mustermann-of-Heidestrasse-17";
// It repeats itself, so that entries with it are compressed.
const std::string story = fmt::format("{}", fmt::join(std::vector<std::string>(100, secret), " "));

struct Erase : Customers {
    static rest::Request keyed_input() {
        return {"POST", "/v1/processes/customer/17/inputs/Remember", body_with(story), {{"Idempotency-Key", "first"}}};
    }
    rest::Response send_with_key() { return cluster.client().call(keyed_input()); }
    std::size_t boxes_that_hold(const std::string& text) {
        return std::ranges::count_if(cluster.boxes(),
                                     [&](BoxId box) { return !files_that_hold(cluster.data(box), text).empty(); });
    }
};

TEST_F(Erase, LeavesNothingOnAnyRunningBoxAndTheOneThatWasAwayFollows) {
    cluster.client().ask({"PUT", "/v1/consumers/historian", R"({"prefix":"customer/"})"});
    ASSERT_THAT(send_with_key().body, testing::HasSubstr(secret));
    for (int other = 0; other < 20; ++other) tell(fmt::format("customer/other-{}", other), "stays");
    flood(8);
    tell("customer/17", story);
    cluster.send("customer/17", "Reminder", body_with(story));  // It parks, and keeps that as mail.
    ASSERT_GE(boxes_that_hold(secret), 4);

    const BoxId away = cluster.boxes_of("customer/17").front();
    cluster.kill_silently(away);
    EXPECT_THAT(cluster.tandem({"erase", "customer/17"}),
                AllOf(prints("Erased customer/17."), prints("when they return: " + cluster.name(away))));
    for (const BoxId box : cluster.boxes()) {
        EXPECT_EQ(files_that_hold(cluster.data(box), secret).empty(), box != away) << box;
    }
    EXPECT_THAT(cluster.tandem({"inspect", "customer/17"}), fails_with("not running"));
    EXPECT_THAT(cluster.tandem({"tail", "customer/17", "--no-follow"}).out, Not(testing::HasSubstr(secret)));
    EXPECT_THAT(cluster.tandem({"replay", "customer/other-3", "--at", "0s"}), prints("stays"));

    cluster.start(away);
    EXPECT_TRUE(eventually([&] { return files_that_hold(cluster.data(away), secret).empty(); }));
    cluster.wait_healthy();
    EXPECT_THAT(cluster.tandem({"replay", "customer/17", "--since", "1h"}).out, Not(testing::HasSubstr(secret)));

    cluster.stop_all();
    cluster.start_all();
    cluster.wait_healthy();
    EXPECT_EQ(boxes_that_hold(secret), 0);
    for (int other = 0; other < 20; ++other) {
        EXPECT_EQ(cluster.state(fmt::format("customer/other-{}", other)).at("text"), "stays");
    }
    EXPECT_THAT(serialize(repeat_input(cluster.client(), keyed_input())), Not(testing::HasSubstr(secret)));
    tell("customer/17", "somebody new");
    EXPECT_EQ(cluster.state("customer/17").at("told"), 1);
    EXPECT_EQ(cluster.inspect("customer/17").at("records"), 3);
}

TEST_F(Erase, ReachesOneThatHasExitedInShardsThatHaveSplitSinceAndInTheNextBackup) {
    ASSERT_TRUE(send_with_key().ok());
    cluster.send("customer/17", "Leave", "{}");
    ASSERT_THAT(cluster.tandem({"split", "--to", "16"}), prints());
    for (int other = 0; other < 200; ++other) tell(fmt::format("customer/other-{}", other), std::string(5000, 's'));
    const TempFolder backup;
    ASSERT_THAT(cluster.tandem({"backup", "--to", backup.path()}), prints());
    ASSERT_THAT(files_that_hold(backup.path(), secret), Not(IsEmpty()));

    EXPECT_THAT(cluster.tandem({"erase", "customer/17"}), prints("which was not running"));
    EXPECT_EQ(boxes_that_hold(secret), 0);
    ASSERT_THAT(cluster.tandem({"backup", "--to", backup.path()}), prints());
    EXPECT_THAT(files_that_hold(backup.path(), secret), IsEmpty());

    TestCluster restored({.module = CUSTOMERS, .boxes = 3});
    ASSERT_THAT(restored.tandem({"restore", "--from", backup.path()}), prints());
    EXPECT_EQ(restored.state("customer/other-7").at("told"), 1);
    EXPECT_THAT(restored.tandem({"erase", "customer/other-7"}), prints());
    EXPECT_THAT(restored.tandem({"inspect", "customer/other-7"}), fails_with("not running"));
    EXPECT_THAT(cluster.tandem({"erase", "no-slash"}), fails_with(""));
}

// So many that both halves of a split get some.
struct ErasedUnderAKey : Customers {
    static constexpr int customers = 12;

    static std::string name_of(int customer) { return fmt::format("customer/{}", customer); }
    static boost::json::value post(TestCluster& to, int customer, std::string_view action, const std::string& body) {
        const std::string path = fmt::format("{}/{}", rest::process_path(name_of(customer)), action);
        return to.client().ask({"POST", path, body, {{"Idempotency-Key", "once"}}});
    }
    static void expect_repeats_to_spare_new_lives(TestCluster& in) {
        for (int customer = 0; customer < customers; ++customer) {
            post(in, customer, "inputs/Remember", body_with("new"));
            EXPECT_EQ(post(in, customer, "erase", "").at("was_running"), true);
            EXPECT_EQ(in.state(name_of(customer)).at("text"), "new");
        }
    }
};

TEST_F(ErasedUnderAKey, BeginAgainAndOutliveItsRepeatAfterASplitAndAfterARestore) {
    for (int customer = 0; customer < customers; ++customer) {
        tell(name_of(customer), "old");
        post(cluster, customer, "erase", "");
    }
    ASSERT_THAT(cluster.tandem({"split", "--to", "8"}), prints());
    const TempFolder backup;
    ASSERT_THAT(cluster.tandem({"backup", "--to", backup.path()}), prints());
    expect_repeats_to_spare_new_lives(cluster);

    TestCluster restored({.module = CUSTOMERS, .boxes = 3, .shards = 5});
    ASSERT_THAT(restored.tandem({"restore", "--from", backup.path()}), prints());
    ASSERT_THAT(restored.tandem({"release"}), prints());
    expect_repeats_to_spare_new_lives(restored);
}

struct EarlierBackup : Erase {
    EarlierBackup() {
        os::replace_file(key_file, "0123456789abcdef0123456789abcdef\n");
        cluster.client().ask({"PUT", "/v1/consumers/historian", R"({"prefix":"customer/"})"});
        EXPECT_TRUE(send_with_key().ok());
        tell("customer/18", "stays");
    }

    void expect_no_secret_in(const TestCluster& restored) const {
        EXPECT_THAT(restored.tandem({"inspect", "customer/17"}), fails_with("not running"));
        for (const BoxId box : restored.boxes()) EXPECT_THAT(files_that_hold(restored.data(box), secret), IsEmpty());
    }

    const TempFolder scratch;
    const std::string backup = scratch / "backup";
    const std::string key_file = scratch / "key";
    TestCluster restored{{.module = CUSTOMERS, .boxes = 3}};
};

TEST_F(EarlierBackup, BringsNoErasedProcessBackAndItsRepeatsReachNoFile) {
    ASSERT_THAT(cluster.tandem({"backup", "--to", backup}), prints());
    ASSERT_THAT(cluster.tandem({"erase", "customer/17"}), prints("bring it back: " + backup));
    ASSERT_TRUE(send_with_key().ok());
    EXPECT_EQ(boxes_that_hold(secret), 0);

    ASSERT_THAT(restored.tandem({"restore", "--from", backup}), prints("Left out 1 process"));
    expect_no_secret_in(restored);
    wait_settled(restored);
    // The token is an admin's, so the held cluster answers it, as the repeat that it is.
    for (const BoxId box : restored.boxes())
        EXPECT_THAT(restored.call(box, keyed_input()).body, testing::HasSubstr("duplicate"));
    ASSERT_THAT(restored.tandem({"release"}), prints());
    expect_no_secret_in(restored);
    EXPECT_EQ(restored.state("customer/18").at("text"), "stays");
    EXPECT_THAT(restored.tandem({"erase", "customer/18"}), prints("could not be told"));
    EXPECT_THAT(restored.tandem({"backup", "--to", backup, "--erasures-only"}), prints());
}

TEST_F(EarlierBackup, SparesALifeThatBeganAfterTheErasureAndPurgesARepeatFromBeforeTheRestore) {
    ASSERT_THAT(cluster.tandem({"erase", "customer/17"}), prints());
    tell("customer/17", "somebody new");
    ASSERT_THAT(cluster.tandem({"backup", "--to", backup}), prints());
    // It is refused, so the cluster still counts as unused.
    restored.client().call({"POST",
                            "/v1/processes/customer/17/inputs/Remember",
                            R"({"text":[")" + secret + R"("]})",
                            {{"Idempotency-Key", "first"}}});
    ASSERT_THAT(restored.tandem({"restore", "--from", backup}), AllOf(prints(), Not(prints("Left out"))));
    EXPECT_EQ(restored.state("customer/17").at("text"), "somebody new");
    for (const BoxId box : restored.boxes()) EXPECT_THAT(files_that_hold(restored.data(box), secret), IsEmpty());
}

// As a backup of 0.6.1 has none.
TEST_F(EarlierBackup, WithNoLedgerStillKeepsRepeatsOfWhatItHadErasedFromEveryFile) {
    ASSERT_THAT(cluster.tandem({"erase", "customer/17"}), prints());
    ASSERT_THAT(cluster.tandem({"backup", "--to", backup}), prints());
    ASSERT_GT(std::filesystem::remove_all(backup + "/erasures"), 0);
    EXPECT_THAT(restored.tandem({"restore", "--from", backup}), fails_with("has lost its ledger"));
    ASSERT_GT(std::filesystem::remove_all(backup + "/places"), 0);
    ASSERT_THAT(restored.tandem({"restore", "--from", backup}), prints("has no ledger"));
    ASSERT_THAT(restored.tandem({"release"}), prints());
    wait_settled(restored);
    for (const BoxId box : restored.boxes())
        EXPECT_THAT(restored.call(box, keyed_input()).body, testing::HasSubstr("duplicate"));
    expect_no_secret_in(restored);
}

TEST_F(EarlierBackup, CannotBeReadWithoutItsKeyWhoseLedgerGuardsACopyToo) {
    flood(3);
    for (int round = 0; round < 2; ++round) {
        tell("customer/19", std::to_string(round));
        ASSERT_THAT(cluster.tandem({"backup", "--to", backup, "--key-file", key_file}), prints());
    }
    const std::string copy = scratch / "copy";
    std::filesystem::copy(backup, copy, std::filesystem::copy_options::recursive);
    ASSERT_THAT(cluster.tandem({"erase", "customer/17"}), prints("bring it back: " + backup));
    for (const std::string& text : {secret, std::string("customer/1"), std::string("Remember")})
        EXPECT_THAT(files_that_hold(scratch.path(), text), IsEmpty());

    os::replace_file(scratch / "other", "another key, which is long enough");
    EXPECT_THAT(cluster.tandem({"backup", "--to", backup}), fails_with("give its --key-file"));
    EXPECT_THAT(restored.tandem({"restore", "--from", copy}), fails_with("give its --key-file"));
    EXPECT_THAT(restored.tandem({"restore", "--from", copy, "--key-file", scratch / "other"}),
                fails_with("another key"));
    ASSERT_THAT(restored.tandem({"restore", "--from", copy, "--key-file", key_file}), prints("Left out 1 process"));
    expect_no_secret_in(restored);
    EXPECT_EQ(restored.state("customer/19").at("text"), "1");
}

}  // namespace
}  // namespace tandem::support
