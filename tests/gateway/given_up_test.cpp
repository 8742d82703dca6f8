#include "fixture.hpp"

namespace tandem {
namespace {

using GivenUp = GatewayTest;

TEST_F(GivenUp, ACommandThatAPausedBoxReadsAfterItsClientHasLeftDoesNothing) {
    ASSERT_EQ(insist({"PUT", "/v1/consumers/kept", R"({"prefix":"tally/"})"}).status, 200);
    Socket socket = connect();
    cluster.freeze(gateway);
    const std::string request = "DELETE /v1/consumers/kept HTTP/1.1\r\n" + authorization() + "\r\n";
    socket.send(request, MSG_MORE);  // It leaves together with the end, in case the box has not stopped yet.
    socket.stop_sending();
    cluster.thaw(gateway);
    EXPECT_THAT(socket.to_the_end(), testing::StartsWith("HTTP/1.1 503"));
    EXPECT_EQ(insist({.target = "/v1/consumers/kept"}).status, 200);
}

}  // namespace
}  // namespace tandem
