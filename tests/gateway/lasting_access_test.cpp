// Access that cannot be ended yet. Both tests are expected to fail.
#include "fixture.hpp"

namespace tandem {
namespace {

using KnownBugAccess = GatewayTest;

TEST_F(KnownBugAccess, TheFirstAdminTokenCanBeRevoked) {
    ASSERT_EQ(insist({"DELETE", "/v1/tokens/admin"}).status, 200);
    EXPECT_TRUE(support::eventually([&] { return get("/v1/tokens").status == 401; }));
}

TEST_F(KnownBugAccess, ASessionCanBeEndedWithoutRevokingItsToken) {
    const std::string key(insist({"POST", "/v1/session"}).json().at("session").as_string());
    EXPECT_TRUE(insist({"DELETE", "/v1/session?session=" + key}).ok());
}

}  // namespace
}  // namespace tandem
