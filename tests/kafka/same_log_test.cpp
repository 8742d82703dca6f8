// The bridge from Kafka when offsets that it has sent come to mean other records.
#include <gmock/gmock.h>

#include "kafka/plant_rig.hpp"

namespace tandem::support {
namespace {

using testing::HasSubstr;

struct KafkaLog : testing::Test {
    std::unique_ptr<Program> start(std::vector<std::string> more = {}) {
        more.insert(more.end(), {"--name", "meters"});
        return bridge_readings(cluster, kafka, more);
    }
    void write(const std::string& home, std::size_t count) {
        kafka.write("readings", std::vector(count, reading(home, 1)));
    }
    bool has_applied(std::int64_t count) {
        return eventually([&] { return sum_over_homes(cluster, "readings") == count; });
    }
    void read_and_stop(std::int64_t count) {
        const auto bridge = start();
        ASSERT_TRUE(has_applied(count));
        stop(*bridge);
    }
    void make_anew() {
        kafka.remove("readings");
        kafka.create("readings");
    }

    RealKafka kafka{{{"readings", 1}}};
    TestCluster cluster{{.module = PLANT, .boxes = 3}};
};

TEST_F(KafkaLog, ThatWasMadeAnewStopsTheBridgeThoughItLacksTheComparedRecord) {
    write("a", 2);
    ASSERT_NO_FATAL_FAILURE(read_and_stop(2));
    make_anew();
    write("b", 5);
    kafka.expire("readings", 2);
    EXPECT_THAT(expect_failure(*start()), HasSubstr("made anew"));
    EXPECT_TRUE(has_applied(2));
    const auto renamed = bridge_readings(cluster, kafka, {"--name", "again"});
    EXPECT_TRUE(has_applied(5));
}

TEST_F(KafkaLog, ThatWasMadeAnewStopsABridgeThatHasNoIdOfIt) {
    write("a", 2);
    ASSERT_NO_FATAL_FAILURE(read_and_stop(2));
    cluster.client().ask({"DELETE", "/v1/producers/meters:topic"});
    make_anew();
    write("b", 3);
    EXPECT_THAT(expect_failure(*start()), HasSubstr("has another record at that offset"));
    EXPECT_TRUE(has_applied(2));
}

TEST_F(KafkaLog, ThatIsMadeAnewBetweenTwoFetchesStopsTheBridge) {
    write("a", 2);
    const auto bridge = start();
    ASSERT_TRUE(has_applied(2));
    bridge->signal(SIGSTOP);
    make_anew();
    write("b", 3);
    bridge->signal(SIGCONT);
    EXPECT_THAT(expect_failure(*bridge), HasSubstr("made anew"));
    EXPECT_TRUE(has_applied(2));
}

TEST_F(KafkaLog, IsWatchedUnderATokenThatReachesOnlySomeKeys) {
    const Outcome made = cluster.tandem({"token", "create", "some", "--role", "send", "--prefix", "home/a", "--json"});
    const std::string token(made.json().at("token").as_string());
    write("a", 2);
    const auto bridge = start({"--token", token});
    ASSERT_TRUE(has_applied(2));
    bridge->signal(SIGKILL);
    cluster.client().ask({"DELETE", "/v1/producers/meters:topic"});
    make_anew();
    write("ab", 3);
    EXPECT_THAT(expect_failure(*start({"--token", token})), HasSubstr("has another record at that offset"));
}

TEST_F(KafkaLog, IsReadOnThoughItsLandmarkHasBeenCompactedAway) {
    kafka.remove("readings");
    kafka.create("readings", 1,
                 {{"cleanup.policy", "compact"}, {"segment.ms", "100"}, {"min.cleanable.dirty.ratio", "0"}});
    write("a", 1);
    ASSERT_NO_FATAL_FAILURE(read_and_stop(1));
    kafka.write("readings", {reading("a", 2)});
    ASSERT_TRUE(eventually([&] {
        write("b", 1);  // Only a closed segment is compacted.
        return kafka.read("readings").at(0).value == reading("a", 2).value;
    }));
    const auto bridge = start();
    EXPECT_TRUE(eventually([&] { return cluster.state("home/a").at("watt_hours") == 2; }));
}

// Kafka does not sync its files, so a power cut takes a partition's last records, and their offsets are used again.
struct KafkaLostTail : KafkaLog {
    [[nodiscard]] std::filesystem::path segment() const {
        return RealKafka::broker().folder_of(kafka.name("readings")) / "00000000000000000000.log";
    }
    void cut_power(std::uintmax_t bytes_on_disk) const {
        RealKafka::broker().kill();
        std::filesystem::resize_file(segment(), bytes_on_disk);
        RealKafka::broker().start();
    }
};

// The bridge is killed at once, so its position is as a rule still before the lost records.
TEST_F(KafkaLostTail, StopsTheNextBridgeUntilItIsToldWhereToGoOn) {
    write("old", 3);
    const std::uintmax_t synced = std::filesystem::file_size(segment());
    auto bridge = start();
    ASSERT_TRUE(has_applied(3));
    write("old", 2);
    ASSERT_TRUE(has_applied(5));
    bridge.reset();
    cut_power(synced);
    write("old", 4);
    EXPECT_THAT(expect_failure(*start()), testing::AllOf(HasSubstr("has lost"), HasSubstr("end offset is 3")));

    for (const std::string kind : {"", ":seen", ":passed"})
        cluster.client().ask({"DELETE", "/v1/producers/meters:0" + kind});
    ASSERT_EQ(position_of(cluster, "meters:0"), 0U);
    cluster.client().ask(cluster.raising("meters:0", 0, 3));
    bridge = start();
    EXPECT_TRUE(has_applied(9));
}

TEST_F(KafkaLostTail, StopsARunningBridgeThoughAMarkerLiesAtItsLandmark) {
    write("old", 3);
    const std::uintmax_t synced = std::filesystem::file_size(segment());
    write("old", 2);
    const auto bridge = start();
    ASSERT_TRUE(has_applied(5));
    bridge->signal(SIGSTOP);
    cut_power(synced);
    kafka.write_transaction("readings", {reading("new", 1)});
    write("new", 2);
    bridge->signal(SIGCONT);
    EXPECT_THAT(expect_failure(*bridge), HasSubstr("no longer has that record"));
    EXPECT_TRUE(has_applied(5));
}

TEST_F(KafkaLostTail, IsNoticedByTheEpochThatABridgeOf070HasLeft) {
    write("old", 3);
    const std::uintmax_t synced = std::filesystem::file_size(segment());
    write("old", 2);
    ASSERT_NO_FATAL_FAILURE(read_and_stop(5));
    const std::string mark =
        fmt::format(R"({{"blank":true,"producer":"meters:0:epoch","to":"home/kafka-bridge-0","seq":{},"after":0}})",
                    position_of(cluster, "meters:0:epoch"));
    cluster.client().ask({"DELETE", "/v1/producers/meters:0:epoch"});
    ASSERT_EQ(cluster.client().ask({"POST", "/v1/inputs", mark}).at("status"), "saved");
    cut_power(synced);
    kafka.write_transaction("readings", {reading("new", 1)});
    write("new", 2);
    EXPECT_THAT(expect_failure(*start()), HasSubstr("no longer has that record"));
}

// Two new records get the lost offsets, and are deleted unread. That is a gap, which must stop the bridge.
TEST_F(KafkaLostTail, IsNoticedThoughItWasRefilledAndDeleted) {
    write("old", 3);
    const std::uintmax_t synced = std::filesystem::file_size(segment());
    write("old", 2);
    ASSERT_NO_FATAL_FAILURE(read_and_stop(5));
    cut_power(synced);
    write("new", 3);
    kafka.expire("readings", 5);
    EXPECT_THAT(expect_failure(*start()), testing::AllOf(HasSubstr("gone unread"), HasSubstr("--accept-gap")));
    EXPECT_TRUE(has_applied(5));
    auto bridge = start({"--accept-gap"});
    ASSERT_TRUE(has_applied(6));
    stop(*bridge);
    write("new", 1);
    bridge = start();
    EXPECT_TRUE(has_applied(7));
}

TEST_F(KafkaLostTail, IsNotSuspectedIfABridgeHasSeenTheRecordsOutlastOneLeaderAndExpireBeforeTheNext) {
    write("old", 3);
    auto bridge = start();
    ASSERT_TRUE(has_applied(3));
    const std::uint64_t first_epoch = position_of(cluster, "meters:0:epoch");
    cut_power(std::filesystem::file_size(segment()));
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0:epoch") > first_epoch; }));
    kafka.expire("readings");
    const std::string expired = "/v1/producers/meters:0:expired?process=home%2Fkafka-bridge-0";
    ASSERT_TRUE(eventually([&] { return cluster.client().get(expired).at("next") == 4; }));
    stop(*bridge);
    RealKafka::broker().kill();
    RealKafka::broker().start();
    write("new", 2);
    bridge = start();
    EXPECT_TRUE(has_applied(5));
}

// A cut takes each shard at another moment, so it can have inputs and lack the landmark that was stored before them.
struct KafkaTailAtACut : KafkaLostTail {
    // Returns the size of the log before those inputs' records.
    std::uintmax_t restore_with_two_unmarked_inputs() {
        write("old", 3);
        const std::uintmax_t synced = std::filesystem::file_size(segment());
        read_and_stop(3);
        write("old", 2);
        for (const int seq : {4, 5}) {
            const std::string line = fmt::format(
                R"({{"to":"home/old","type":"Reading","body":{},"producer":"meters:0","seq":{},"after":0,"position":3}})",
                reading("old", 1).value, seq);
            EXPECT_EQ(cluster.client().ask({"POST", "/v1/inputs", line}).at("status"), "saved");
        }
        const TempFolder backup;
        run(cluster, {"backup", "--to", backup / "b"});
        run(restored, {"restore", "--from", backup / "b"});
        run(restored, {"release"});
        return synced;
    }
    std::unique_ptr<Program> start_restored() { return bridge_readings(restored, kafka, {"--name", "meters"}); }

    TestCluster restored{{.module = PLANT, .boxes = 3, .shards = 2}};
};

TEST_F(KafkaTailAtACut, ThatIsLostStopsTheBridgeOfTheRestoredCluster) {
    cut_power(restore_with_two_unmarked_inputs());
    write("old", 3);
    EXPECT_THAT(expect_failure(*start_restored()), testing::AllOf(HasSubstr("has lost"), HasSubstr("end offset is 3")));
    EXPECT_EQ(sum_over_homes(restored, "readings"), 5);
}

TEST_F(KafkaTailAtACut, ThatOutlastsItsLeaderIsAppliedOnce) {
    restore_with_two_unmarked_inputs();
    cut_power(std::filesystem::file_size(segment()));
    write("old", 3);
    const auto bridge = start_restored();
    ASSERT_TRUE(eventually([&] { return position_of(restored, "meters:0") == 8; }));
    EXPECT_EQ(sum_over_homes(restored, "readings"), 8);
}

TEST_F(KafkaLostTail, IsNotSuspectedOfARestartThatLosesNothing) {
    write("old", 3);
    const auto bridge = start();
    ASSERT_TRUE(has_applied(3));
    cut_power(std::filesystem::file_size(segment()));
    write("new", 2);
    EXPECT_TRUE(has_applied(5));
}

}  // namespace
}  // namespace tandem::support
