// What a bridge makes of its positions after a recovery.
#include "tools/kafka/positions.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "kafka/mock_kafka.hpp"
#include "services/http_service.hpp"
#include "tools/kafka/partition_feeder.hpp"

namespace tandem::kafka {
namespace {

struct KafkaPositions : testing::Test {
    support::HttpService box{[](const support::ServiceRequest& request) {
        const int highest = request.target.find("begun") != std::string::npos ? 2 : 10;
        return support::ServiceResponse{200, fmt::format(R"({{"position":0,"highest":{}}})", highest)};
    }};
    PatientClient client{{.endpoints = {box.url()}}, 0, [] { return false; }};
    const InOptions options{.name = "meters"};
};

TEST_F(KafkaPositions, OfANameThatOneShardHasForgottenAreNotBegunAgain) {
    bool has_begun_again = false;
    begin_name(options, client, [&] {
        has_begun_again = true;
        return std::vector<Offsets>();
    });
    EXPECT_FALSE(has_begun_again);
}

TEST_F(KafkaPositions, StillShowWhereTheDestinationChanged) {
    EXPECT_EQ(first_offset_of_destination(options, 0, client), 10U);
}

TEST_F(KafkaPositions, AreReadAgainIfTheInputsMeetAnotherCluster) {
    const support::MockKafka kafka({{"readings", 1}}, 1);
    kafka.write("readings", {{"a", "{}"}});
    const InOptions given{.topic = "readings", .to = "home/$key"};
    const RecordFinder finder({{"bootstrap.servers", kafka.brokers()}}, given.topic);
    std::vector<Record> records;
    records.push_back(finder.find(0, 0, client));
    const support::HttpService other([](const support::ServiceRequest& /*request*/) {
        return support::ServiceResponse{410, R"({"detail":"a new cluster"})",
                                        "Content-Type: application/problem+json\r\n"};
    });
    PatientClient at_other({.endpoints = {other.url()}}, 0, [] { return false; });
    RefusedTopic refused(given);
    EXPECT_THROW(PartitionFeeder(given, 0, {.history = "7"}, at_other, refused, finder).feed(records), WentBack);
}

}  // namespace
}  // namespace tandem::kafka
