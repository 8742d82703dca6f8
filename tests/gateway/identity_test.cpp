#include "gateway/http/identity.hpp"

#include <gmock/gmock.h>

#include <set>

namespace tandem::gateway {
namespace {

TEST(Catalog, ANumberHasOneDigestHoweverItIsWritten) {
    const std::vector<std::vector<std::string>> values{
        {"1000", "1e3", "1E+3", "10.00e2", "0.001e6", "10000e-1", "1000.0"},
        {"-0.015", "-1.5e-2", "-15e-03"},
        {"0", "-0", "0e5", "-0.0e-5"},
        {"100", "1e2"},
        {"30000001024.5", "30000001024.0000000001"},
        {"1.5"},
        {"1.0000000001"},
        {"0.015", "1.5e-2"},
        {"1e99999999999999"}};
    std::set<InputDigest> distinct;
    for (const std::vector<std::string>& spellings : values) {
        const InputDigest plain = digests_of_json("M", spellings[0]).former;
        for (const std::string& each : spellings) EXPECT_EQ(digests_of_json("M", each).by_value, plain) << each;
        distinct.insert(plain);
    }
    EXPECT_EQ(distinct.size(), values.size());
    EXPECT_EQ(digests_of_json("M", "1e3").former, digest_from(hash64("1e3", hash64("M", hash64("")))));
}

}  // namespace
}  // namespace tandem::gateway
