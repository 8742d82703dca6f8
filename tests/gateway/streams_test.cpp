#include "fixture.hpp"

namespace tandem {
namespace {

using testing::HasSubstr;

using Streams = GatewayTest;

struct Failover : GatewayTest {
    Failover() : GatewayTest(5) {}
};

std::string total_event(std::uint64_t number) {
    return fmt::format("id: {0}\ndata: {{\"type\":\"Total\",\"body\":{{\"total\":{0}}}}}\n\n", number);
}

std::string next_event(Socket& stream) {
    for (;;) {
        if (std::string event = stream.through("\n\n"); !event.starts_with("event: alive\n")) return event;
    }
}

TEST_F(Streams, StartWhereTheReaderAsks) {
    Socket before_the_process = stream("a/output?after=0");
    ASSERT_TRUE(call("POST", "/v1/inputs", line("a", 1) + "\n" + line("a", 2)).ok());
    Socket from_now = stream("a/output");
    Socket resumed = stream("a/output?after=0", authorization() + "Last-Event-ID: 1\r\n");
    Socket of_another_history = stream("a/output?after=100");
    EXPECT_EQ(next_event(of_another_history), "event: reset\nid: 2\ndata: {\"after\":2}\n\n");
    ASSERT_TRUE(add(3, R"({"amount":1})").ok());

    EXPECT_EQ(next_event(of_another_history), total_event(3));
    EXPECT_EQ(next_event(before_the_process), total_event(1));
    EXPECT_EQ(next_event(resumed), total_event(2));
    EXPECT_EQ(next_event(from_now), "id: 2\n\n");
    EXPECT_EQ(next_event(from_now), total_event(3));
    EXPECT_EQ(from_now.through("\n\n"), "event: alive\ndata: {}\n\n");
    EXPECT_EQ(cluster.records("tally/a", 3).size(), 3);
    EXPECT_THAT(get("/v1/processes/tally/a/output?after=-1"), IsProblem(400, "after"));
}

TEST_F(Streams, ABurstFromOneEventReachesReadersAtEveryBox) {
    std::vector<Socket> readers;
    for (gateway = 0; gateway < 3; ++gateway) readers.push_back(stream("a/output"));
    cluster.send("tally/a", "Say", R"({"count":30,"bytes":1000000})");
    for (Socket& reader : readers) {
        for (int id = 0; id <= 30; ++id) ASSERT_TRUE(next_event(reader).starts_with(fmt::format("id: {}\n", id)));
    }
}

TEST_F(Streams, AReaderThatStopsHoldsUpNobodyAndResumesExactly) {
    constexpr std::uint64_t rounds = 20;
    constexpr std::uint64_t lines = 40;
    Socket stopped = stream("a/output?after=0");
    Socket keen = stream("a/output?after=0");
    const auto expect_lines = [](Socket& reader, std::uint64_t first, std::uint64_t count) {
        for (std::uint64_t id = first; id < first + count; ++id) {
            ASSERT_THAT(next_event(reader).substr(0, 40), testing::StartsWith(fmt::format("id: {}\ndata", id)));
        }
    };
    for (std::uint64_t round = 0; round < rounds; ++round) {
        cluster.send("tally/a", "Say", fmt::format(R"({{"count":{},"bytes":20000}})", lines));
        expect_lines(keen, round * lines + 1, lines);
    }
    expect_lines(stopped, 1, rounds * lines);
}

TEST_F(Streams, OneConnectionCarriesManyReadersAndEachFailsAlone) {
    ASSERT_TRUE(call("POST", "/v1/inputs", line("a", 1) + "\n" + line("a", 2)).ok());
    const std::string readers = R"({"process":"tally/a","after":1}
                                   {"process":"secret/1"}
                                   {"process":"tally/a"}
                                   {"process":"tally/b","after":9})";
    Socket many = connect();
    many.send(fmt::format("POST /v1/outputs HTTP/1.0\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{}",
                          make_token("screen", "read", "tally/"), readers.size(), readers));
    ASSERT_THAT(many.through("\r\n\r\n"), testing::StartsWith("HTTP/1.1 200"));
    std::vector<std::string> events(7);
    for (std::string& event : events) event = next_event(many);
    EXPECT_THAT(events,
                testing::UnorderedElementsAre(
                    ": open\n\n", "event: start\ndata: {\"reader\":0,\"after\":1}\n\n",
                    "data: {\"reader\":0,\"number\":2,\"record\":{\"type\":\"Total\",\"body\":{\"total\":2}}}\n\n",
                    testing::StartsWith("event: refused\ndata: {\"reader\":1,\"status\":403,"),
                    "event: start\ndata: {\"reader\":2,\"after\":2}\n\n",
                    testing::StartsWith("event: start\ndata: {\"reader\":3,"),
                    "event: reset\ndata: {\"reader\":3,\"after\":0}\n\n"));
    EXPECT_THAT(call("POST", "/v1/outputs", R"({"process":"tally/a","after":-1})"), IsProblem(400, "after"));
    EXPECT_THAT(call("POST", "/v1/outputs"), IsProblem(400, "a line"));
}

TEST_F(Streams, ABoxThatIsCutOffSendsItsClientsAway) {
    Socket reader = stream("a/output?after=0");
    cluster.freeze(1);
    cluster.freeze(2);
    EXPECT_THAT(add(1, "{}"), IsProblem(503, ""));
    EXPECT_THAT(reader.to_the_end(), HasSubstr("out of touch"));
    EXPECT_THAT(get("/v1/processes/tally/a"), IsProblem(503, "out of touch"));
    EXPECT_THAT(stream("a/output").to_the_end(), HasSubstr("out of touch"));
    EXPECT_EQ(get("/v1/status").json().at("healthy"), false);
}

TEST_F(Failover, IsHiddenFromInputsAndStreams) {
    ASSERT_TRUE(add(1, R"({"amount":1})").ok());
    const BoxId primary = cluster.boxes_of("tally/a").front();
    gateway = static_cast<BoxId>((primary + 1) % 5);
    Socket reader = stream("a/output?after=0");
    for (std::uint64_t seq = 2; seq <= 10; ++seq) {
        if (seq == 5) cluster.freeze(primary);
        EXPECT_EQ(add(seq, R"({"amount":1})").json().at("status"), "saved");
    }
    for (std::uint64_t number = 1; number <= 10; ++number) EXPECT_EQ(next_event(reader), total_event(number));
}

}  // namespace
}  // namespace tandem
