// What a box that has left its cluster still knows.
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

TEST(RemovedBox, ItsFileHasNoToken) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 4});
    const std::string leaked = "Bearer " + cluster.config(3).admin_token;
    ASSERT_THAT(cluster.tandem({"box", "drain", "b3"}), prints());
    ASSERT_THAT(cluster.tandem({"box", "remove", "b3"}), prints());
    const rest::Request request{"GET", "/v1/tokens", "", {{"Authorization", leaked}}};
    EXPECT_EQ(cluster.call(0, request).status, 401);
    EXPECT_EQ(leaked.find(cluster.cluster_file().token), std::string::npos);
}

}  // namespace
}  // namespace tandem::support
