// Whoever connects, and whatever they send or fail to send, the others are served.
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "fixture.hpp"
#include "io/config/keys.hpp"
#include "io/net/hello.hpp"
#include "io/net/packet.hpp"

namespace tandem::containment {
namespace {

struct Ballast {
    std::string ballast;
};
TANDEM_FIELDS(Ballast, ballast)

namespace asio = boost::asio;
using asio::ip::tcp;

class Clients : public Contained {
protected:
    rest::Response post(const std::string& message, std::string body, const std::string& token = "") {
        rest::Request request{"POST", "/v1/processes/account/a/inputs/" + message, std::move(body)};
        request.headers["Idempotency-Key"] = std::to_string(++keys_);
        if (!token.empty()) request.headers["Authorization"] = "Bearer " + token;
        return cluster.call(0, request);
    }

    tcp::socket connect(std::uint16_t port) {
        tcp::socket socket(io_);
        socket.connect({asio::ip::address_v4::loopback(), port});
        return socket;
    }

    // Whether one of a box's inner ports says anything to a caller who shows these keys, or none.
    bool answers(std::uint16_t port, const std::optional<Keys>& keys, std::string_view greeting) {
        asio::ssl::context tls(asio::ssl::context::tls_client);
        if (keys) {
            tls.use_certificate_chain(asio::buffer(keys->certificate));
            tls.use_private_key(asio::buffer(keys->private_key), asio::ssl::context::pem);
        }
        asio::ssl::stream<tcp::socket> stream(connect(port), tls);
        boost::system::error_code error;
        stream.handshake(asio::ssl::stream_base::client, error);
        if (!error) asio::write(stream, asio::buffer(greeting), error);
        std::array<char, 1> first{};
        return !error && stream.read_some(asio::buffer(first), error) == 1;
    }

private:
    asio::io_context io_;
    int keys_ = 0;
};

TEST_F(Clients, NoInnerPortTalksToAPeerWithoutTheClustersCertificate) {
    // Of a format that no host takes, so that even the caller with good keys only gets the reason.
    const std::string hello = wire::encode(net::Hello{.protocol = 0});
    Buffer packet;
    net::put_packet_header(packet, hello);
    packet.append(hello);
    const Keys foreign = issue_keys(make_authority(), cluster.config(1).boxes[1], 1);

    const auto port = static_cast<std::uint16_t>(cluster.port_for(0) + link_port);
    EXPECT_FALSE(answers(port, std::nullopt, packet.view()));
    EXPECT_FALSE(answers(port, foreign, packet.view()));
    EXPECT_TRUE(answers(port, cluster.config(1).keys, packet.view()));
    EXPECT_EQ(failovers(), 0);
}

TEST_F(Clients, NoCommandIsObeyedWithoutAnAdminToken) {
    client.call("account/a", Add{1});
    const json::value made = cluster.client().ask({"POST", "/v1/tokens", R"({"name":"field","role":"send"})"});
    const std::string sender(made.at("token").as_string());
    ASSERT_TRUE(eventually([&] { return post("Add", "{}", sender).ok(); }));
    const json::value before = cluster.client().get("/v1/map");

    for (rest::Request request : std::vector<rest::Request>{{"DELETE", "/v1/processes/account/a"},
                                                            {"POST", "/v1/processes/account/a/resume"},
                                                            {"DELETE", "/v1/producers/p"},
                                                            {"POST", "/v1/deploy"},
                                                            {"POST", "/v1/boxes"},
                                                            {"POST", "/v1/boxes/b1/drain"},
                                                            {"DELETE", "/v1/boxes/b1"},
                                                            {"POST", "/v1/recover", R"({"gone":["b1"]})"},
                                                            {"POST", "/v1/tokens", R"({"name":"x","role":"admin"})"},
                                                            {"GET", "/v1/tokens"},
                                                            {"DELETE", "/v1/tokens/field"}}) {
        request.headers["Authorization"] = "";
        EXPECT_EQ(cluster.call(0, request).status, 401) << request.target;
        request.headers["Authorization"] = "Bearer " + sender;
        EXPECT_EQ(cluster.call(0, request).status, 403) << request.target;
    }
    EXPECT_EQ(post("Add", R"({"amount":1})", "wrong").status, 401);
    EXPECT_EQ(total_of("account/a"), 1);
    EXPECT_EQ(cluster.client().get("/v1/map").at("boxes"), before.at("boxes"));
}

TEST_F(Clients, SlowAndIdleOnesStarveNobodyAndAreDroppedInTheEnd) {
    const std::string head = "POST /v1/inputs HTTP/1.1\r\nAuthorization: Bearer " + cluster.cluster_file().token;
    const std::array<std::string, 3> openings{"", head, head + "\r\nContent-Length: 16000000\r\n\r\n{"};
    std::vector<tcp::socket> dawdlers;
    for (std::size_t count = 0; count < 600; ++count) {
        asio::write(dawdlers.emplace_back(connect(cluster.port_for(0))), asio::buffer(openings.at(count % 3)));
    }
    EXPECT_EQ(post("Add", R"({"amount":1})").status, 200);
    EXPECT_EQ(post("Text", R"({"text":")" + std::string(1'000'000, 'x') + "\"}").status, 200);

    // Trickling its headers in buys a client no more time.
    const auto is_dropped = [&] {
        boost::system::error_code error;
        dawdlers[1].write_some(asio::buffer("x", 1), error);
        return error.failed();
    };
    EXPECT_TRUE(eventually(is_dropped));
    EXPECT_EQ(post("Add", R"({"amount":1})").status, 200);
    EXPECT_EQ(total_of("account/a"), 2);
}

TEST_F(Clients, AMessageMayBeAsLargeAndDeepAsTheLimitsAndNoMore) {
    const auto of_size = [](std::size_t bytes) { return R"({"text":")" + std::string(bytes - 11, 'x') + "\"}"; };
    EXPECT_EQ(post("Text", of_size(mib)).status, 200);
    EXPECT_EQ(post("Text", of_size(mib + 1)).status, 413);

    const auto around = [](std::string inner, int quotes) {
        while (quotes-- > 0) inner = fmt::format(R"({{"quotes":[{}]}})", inner);
        return inner;
    };
    EXPECT_EQ(post("Text", around("", 32)).status, 200);
    EXPECT_THAT(post("Text", around("{}", 32)).problem(), HasSubstr("64"));
    EXPECT_THROW(client.call("account/a", Text{std::string(2 * mib, 'x')}), ClientError);
    EXPECT_EQ(summary_of("account/a").at("records"), 2);
}

TEST_F(Clients, MailForAParkedProcessIsPushedBackAndNoneThatWasSavedIsLost) {
    client.call("account/a", Add{0});
    const BoxId home = cluster.boxes_of("account/a").front();
    client.call("account/a", Misbehave{Way::throws});
    // An input that is on its way while the shard changes hands gets 503, since the gateway cannot know its fate.
    ASSERT_TRUE(eventually([&] { return cluster.boxes_of("account/a").front() == home; }));
    const std::string large = R"({"text":")" + std::string(mib / 2, 'x') + "\"}";
    std::int64_t saved = 0;
    rest::Response answer;
    while (saved < 100 && (answer = post("Text", large)).ok()) ++saved;
    EXPECT_EQ(answer.status, 429);
    EXPECT_EQ(saved, 8);
    client.call(name_on(cluster, shard("account/a"), "account/neighbour"), Add{1});

    ASSERT_THAT(cluster.tandem({"resume", "account/a", "--skip"}), prints());
    client.call("account/a", Add{1});
    EXPECT_EQ(summary_of("account/a").at("records"), saved);
}

class TightClients : public DataPlace, public Clients {};
INSTANTIATE_TEST_SUITE_P(InMemory, TightClients, testing::Values(Medium::memory));
INSTANTIATE_TEST_SUITE_P(DISABLED_OnDisk, TightClients, testing::Values(Medium::disk));  // For `make soak`.

TEST_P(TightClients, AStateThatOutgrowsItsLimitParksItsProcess) {
    Bystanders bystanders(cluster);
    std::uint64_t grown = 0;
    do {
        client.call("account/a", Grow{16 * mib});
    } while ((grown += 16) < 512 && summary_of("account/a").at("parked") == false);
    EXPECT_THAT(await_parking("account/a"), HasSubstr("256 MiB"));
    EXPECT_GE(grown, 256);
    EXPECT_THAT(cluster.tandem({"inspect", "account/a"}), AllOf(prints("over the limit"), prints("not shown")));
    EXPECT_THAT([&] { client.read<Total>("account/a"); }, testing::ThrowsMessage<ClientError>(HasSubstr("80 MiB")));
    EXPECT_THAT(cluster.tandem({"kill", "account/a"}), prints("Killed"));
    expect_no_long_pause(bystanders);
    EXPECT_EQ(failovers(), 0);
}

TEST_F(Clients, AStateOf64MebibytesCanBeReadThroughAnotherBoxWhileItsShardIsBusy) {
    client.call("account/a", Grow{64 * mib});
    Bystanders bystanders(cluster);
    const rest::Response read = cluster.call(box_without("account/a"), {.target = "/v1/processes/account/a"});
    ASSERT_EQ(read.status, 200);
    EXPECT_EQ(rest::parse_json(read.body).at("state").at("ballast").as_string().size(), 64 * mib);
    EXPECT_TRUE(client.read<Ballast>("account/a").value().ballast == std::string(64 * mib, 'x'));
    expect_no_long_pause(bystanders);
    EXPECT_EQ(failovers(), 0);
}

TEST_P(TightClients, LargeAnswersDoNotCrowdOutTheLog) {
    client.call("account/a", Grow{15 * mib});
    const BoxId backup = cluster.boxes_of("account/a").back();
    Bystanders bystanders(cluster);
    std::vector<std::future<unsigned>> reads(12);
    for (auto& read : reads) {
        read = std::async(std::launch::async,
                          [&] { return cluster.call(backup, {.target = "/v1/processes/account/a"}).status; });
    }
    for (auto& read : reads) EXPECT_THAT(read.get(), testing::AnyOf(200, 429));
    expect_no_long_pause(bystanders);

    ClusterFile through_backup = cluster.cluster_file();
    through_backup.endpoints = {cluster.endpoint(backup)};
    rest::OutputReader reader(through_backup, "account/a", 0);
    client.call("account/a", Say{1, 1});
    ASSERT_TRUE(reader.next(support::patience));
    client.call("account/a", Say{2000, 50'000});
    for (std::uint64_t id = 2; id <= 2001; ++id) ASSERT_EQ(reader.next(support::patience).value().id, id);
    expect_no_long_pause(bystanders);
    EXPECT_EQ(failovers(), 0);
}

TEST(Connections, AtTheLimitAnIdleOneMakesRoomAndWithNoneIdleTheRefusalSaysSo) {
    const support::ClusterGround ground(3);
    LocalCluster cluster({.folder = ground.scratch.path(),
                          .spec = {.boxes = loopback_boxes(3, ground.ports.first()), .module = SUSPECTS_MODULE},
                          .program = support::tandem_program(),
                          .prefix = [](BoxId) {
                              return std::vector<std::string>{"prlimit", "--nofile=400"};
                          }});
    cluster.start_all();
    cluster.wait_healthy();
    std::deque<rest::Connection> connections;
    const auto connect = [&]() -> rest::Connection& {
        return connections.emplace_back(cluster.cluster_file(), cluster.endpoint(0), support::patience);
    };

    for (int count = 0; count < 300; ++count) connect();
    EXPECT_EQ(connect().call({.target = "/v1/map"}, support::patience).status, 200);
    for (int count = 0; count < 200; ++count) {
        ASSERT_EQ(connect().open({.target = "/v1/processes/account/a/output"}, support::patience).status, 200);
    }
    const rest::Response refusal = connect().call({.target = "/v1/map"}, support::patience);
    EXPECT_EQ(refusal.status, 503);
    EXPECT_THAT(refusal.problem(), HasSubstr("connections"));

    connections.clear();
    cluster.wait_healthy();
}

TEST(ResourceLimits, AHostRefusesThoseThatLeaveNoRoomForSnapshots) {
    for (const auto& [limit, advice] : {std::pair{"--fsize", "ulimit -f"}, std::pair{"--as", "ulimit -v"}}) {
        const support::ClusterGround ground(3);
        // 64 TiB leaves room for AddressSanitizer.
        const std::vector<std::string> prefix{"prlimit", fmt::format("{}={}", limit, std::uint64_t{1} << 46U)};
        LocalCluster cluster({.folder = ground.scratch.path(),
                              .spec = {.boxes = loopback_boxes(3, ground.ports.first()), .module = SUSPECTS_MODULE},
                              .program = support::tandem_program(),
                              .prefix = [&](BoxId) { return std::vector(prefix); }});
        cluster.start_all();
        EXPECT_THAT([&] { cluster.wait_healthy(); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr(advice)));
    }
}

}  // namespace
}  // namespace tandem::containment
