// What a bridge makes of its positions after a recovery.
#include "tools/kafka/positions.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "services/http_service.hpp"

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

}  // namespace
}  // namespace tandem::kafka
