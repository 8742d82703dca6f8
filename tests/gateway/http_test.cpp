// What HTTP/1.1 and Server-Sent Events ask of any server, beyond what Beast sees to.
#include "fixture.hpp"

namespace tandem {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class Http : public GatewayTest {
protected:
    [[nodiscard]] std::string answer_to(const std::string& request) const {
        Socket socket = connect();
        socket.send(request);
        socket.stop_sending();
        return socket.to_the_end();
    }
    [[nodiscard]] std::string chunked_add(std::string_view headers, std::string_view trailers) const {
        return fmt::format(
            "POST /v1/processes/tally/a/inputs/Add HTTP/1.1\r\nHost: x\r\n{}{}Transfer-Encoding: chunked\r\n\r\n"
            "c\r\n{{\"amount\":1}}\r\n0\r\n{}\r\n",
            authorization(), headers, trailers);
    }
};

TEST_F(Http, TrailersAreBoundedAndAreNotTakenForHeaders) {
    const std::string key = "Idempotency-Key: k\r\n";
    EXPECT_THAT(answer_to(chunked_add(key, "X: " + std::string(70'000, 'x') + "\r\n")), StartsWith("HTTP/1.1 431"));
    EXPECT_THAT(answer_to(chunked_add("", key)), AllOf(StartsWith("HTTP/1.1 400"), HasSubstr("Idempotency-Key")));
    EXPECT_THAT(answer_to(chunked_add(key, key)), HasSubstr(R"({"status":"saved","reply":{"total":1})"));
}

TEST_F(Http, HeadIsGetWithoutTheBody) {
    EXPECT_THAT(answer_to("HEAD /v1/ping HTTP/1.1\r\nHost: x\r\n\r\n"), StartsWith("HTTP/1.1 204"));
    const std::string rest = " HTTP/1.1\r\nHost: x\r\n" + authorization() + "\r\n";
    const std::string length = fmt::format("Content-Length: {}\r\n", get("/v1/schema").body.size());
    EXPECT_THAT(answer_to("HEAD /v1/schema" + rest),
                AllOf(StartsWith("HTTP/1.1 200"), HasSubstr(length), EndsWith("\r\n\r\n")));
    EXPECT_THAT(answer_to("HEAD /v1/processes/tally/a/output" + rest),
                AllOf(StartsWith("HTTP/1.1 405"), HasSubstr("Allow: GET\r\n")));
    EXPECT_THAT(answer_to("PUT /v1/schema" + rest), HasSubstr("Allow: GET, HEAD\r\n"));
}

TEST_F(Http, ARequestWithNoTokenMayFrameItsEmptyBodyInChunks) {
    const std::string rest = " HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n";
    EXPECT_THAT(answer_to("GET /v1/ping" + rest + "0\r\n\r\n"), StartsWith("HTTP/1.1 204"));
    EXPECT_THAT(answer_to("GET /" + rest + "0\r\n\r\n"), StartsWith("HTTP/1.1 200"));
    EXPECT_THAT(answer_to("GET /v1/ping" + rest + "1\r\n"), StartsWith("HTTP/1.1 413"));
}

TEST_F(Http, APageOfAnotherOriginMayUseEveryMethodAndHeader) {
    const Headers allowed = call("OPTIONS", "/v1/consumers/a", "", {{"Origin", "http://elsewhere.example"}}).headers;
    for (const char* method : {"GET", "POST", "PUT", "DELETE"})
        EXPECT_THAT(allowed.at("access-control-allow-methods"), HasSubstr(method));
    EXPECT_THAT(allowed.at("access-control-allow-headers"), AllOf(HasSubstr("Authorization"), EndsWith("*")));
    EXPECT_THAT(allowed.at("access-control-expose-headers"), AllOf(HasSubstr("Tandem-History"), EndsWith("*")));
}

TEST_F(Http, ATargetMayBeAWholeUrl) {
    EXPECT_THAT(answer_to("GET http://x:1/v1/ping HTTP/1.1\r\nHost: x:1\r\n\r\n"), StartsWith("HTTP/1.1 204"));
    EXPECT_THAT(answer_to("GET HTTP://x?_=/v1/ping HTTP/1.1\r\nHost: x\r\n\r\n"), HasSubstr("text/html"));
}

TEST_F(Http, ACompressedBodyIsRefusedByName) {
    EXPECT_THAT(call("POST", "/v1/inputs", "\x1f\x8b", {{"Content-Encoding", "gzip"}}),
                IsProblem(415, "Content-Encoding"));
}

TEST_F(Http, ABatchInAnArrayIsToldWhatFormItNeeds) {
    EXPECT_THAT(call("POST", "/v1/inputs", "[" + line("a", 1) + "]").body, HasSubstr("JSON Lines"));
}

TEST_F(Http, ChunksFromAnHttp10ClientEndItsConnection) {
    const std::string request = "POST /v1/inputs HTTP/1.0\r\nConnection: keep-alive\r\n" + authorization();
    EXPECT_THAT(answer_to(request + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n"), HasSubstr("Connection: close"));
}

TEST_F(Http, AResumedStreamRepeatsItsPositionBeforeAnEventCouldClearIt) {
    ASSERT_TRUE(add(1, R"({"amount":1})").ok());
    Socket resumed = stream("a/output?keepalive=20", authorization() + "Last-Event-ID: 1\r\n");
    EXPECT_EQ(resumed.through("\n\n"), "event: alive\nid: 1\ndata: {}\n\n");
    EXPECT_EQ(resumed.through("\n\n"), "event: alive\ndata: {}\n\n");
}

}  // namespace
}  // namespace tandem
