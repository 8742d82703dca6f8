#include "io/etcd/api.hpp"

#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <random>

namespace tandem::etcd {
namespace {

namespace json = boost::json;

json::value lost_swap(const json::value& stored) {
    json::value reply = json::parse(R"({"header":{"revision":"9"},"responses":[{"response_range":{"kvs":[{}]}}]})");
    reply.at_pointer("/responses/0/response_range/kvs/0").as_object()["value"] = stored;
    return reply;
}

TEST(EtcdApi, ALostSwapHasNoSucceededFieldAndGivesBackTheStoredBytes) {
    for (const std::string& map : {std::string("a"), std::string("a\0", 2), std::string("\xff\0\0", 3)}) {
        const json::value request = json::parse(*swap_request(1, 2, map).body);
        const Swapped swapped = read_swap(lost_swap(request.at_pointer("/success/1/request_put/value")));
        EXPECT_FALSE(swapped.won);
        EXPECT_EQ(swapped.revision, 9);
        EXPECT_EQ(swapped.stored, map);
    }
}

TEST(EtcdApi, MemberIdsKeepAllSixtyFourBits) {
    const auto members = read_members(
        json::parse(R"({"members":[{"ID":"18446744073709551615","peerURLs":["https://a:1"],"isLearner":true}]})"));
    ASSERT_EQ(members.size(), 1);
    EXPECT_EQ(members[0].member, ~std::uint64_t{0});
    EXPECT_TRUE(members[0].learner);
}

TEST(EtcdApi, NoMutatedReplyIsTakenForAWin) {
    std::mt19937 random(1);
    const std::string whole = json::serialize(lost_swap("YWJjZA=="));
    for (int round = 0; round < 20'000; ++round) {
        std::string text = whole;
        text[random() % text.size()] = static_cast<char>(random() % 128);
        json::error_code error;
        const json::value reply = json::parse(text, error);
        EXPECT_FALSE(read_swap(reply).won);
        EXPECT_TRUE(read_members(reply).empty());
        EXPECT_EQ(read_status(reply).leader, 0);
    }
}

}  // namespace
}  // namespace tandem::etcd
