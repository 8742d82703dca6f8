// Commands that their clients give up, or send twice.
#include <linux/filter.h>

#include "base/os/file.hpp"
#include "fixture.hpp"
#include "support/settled.hpp"

namespace tandem {
namespace {

struct GivenUp : GatewayTest {
    // The request as a client has it ready that names the present version. A proxy may deliver it at any later time.
    [[nodiscard]] rest::Request with_version(rest::Request request) const {
        request.headers["If-Match"] = R"("unknown")";
        const rest::Response refusal = insist(request);
        EXPECT_THAT(refusal, IsProblem(412, "did nothing"));
        request.headers["If-Match"] = refusal.headers.at("etag");
        return request;
    }

    void park(int events) {
        for (int event = 0; event < events; ++event) cluster.send("tally/a", "Throw", "{}");
    }
};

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

TEST_F(GivenUp, ACommandWhoseClientsCloseHasNotArrivedDoesNothing) {
    ASSERT_EQ(insist({"PUT", "/v1/consumers/kept", R"({"prefix":"tally/"})"}).status, 200);
    std::ignore = make_token("kept", "read", "");
    cluster.send("tally/kept", "Add", "{}");
    std::vector<Socket> deaf;
    for (const char* target : {"/v1/consumers/kept", "/v1/tokens/kept", "/v1/processes/tally/kept"}) {
        // Like a machine beyond a cut, it neither acknowledges nor resets.
        sock_filter drop_all{BPF_RET | BPF_K, 0, 0, 0};
        const sock_fprog filter{1, &drop_all};
        const Socket& socket = deaf.emplace_back(connect());
        ASSERT_EQ(::setsockopt(socket.fd(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
        socket.send(fmt::format("DELETE {} HTTP/1.1\r\n{}\r\n", target, authorization()));
    }
    // The history has a command once it has ended, in whatever way.
    ASSERT_TRUE(support::eventually([&] { return get("/v1/history").json().at("actions").as_array().size() == 4; }));
    EXPECT_EQ(insist({.target = "/v1/consumers/kept"}).status, 200);
    EXPECT_THAT(insist({.target = "/v1/tokens"}).body, testing::HasSubstr("kept"));
    EXPECT_EQ(insist({.target = "/v1/processes/tally/kept"}).status, 200);
}

TEST_F(GivenUp, ACommandThatNamesAVersionDoesNothingAfterALaterOne) {
    const rest::Request consumer{"PUT", "/v1/consumers/c", R"({"prefix":"tally/"})"};
    const rest::Request token{"POST", "/v1/tokens", R"({"name":"t","role":"read"})"};
    const rest::Request box{"POST", "/v1/boxes",
                            fmt::format(R"({{"name":"b3","address":"127.0.0.1","port":{}}})", cluster.port_for(3))};
    const rest::Request kill{"DELETE", "/v1/processes/tally/a"};
    const rest::Request raise = cluster.raising("p", 0, 500);
    const std::vector<std::pair<rest::Request, rest::Request>> late_and_later{
        {{"DELETE", "/v1/consumers/c"}, consumer},
        {consumer, {"DELETE", "/v1/consumers/c"}},
        {{"DELETE", "/v1/producers/p"}, {"DELETE", "/v1/producers/p"}},
        {raise, {"DELETE", "/v1/producers/p"}},
        {{"DELETE", "/v1/producers/p"}, raise},
        {{"DELETE", "/v1/tokens/t"}, token},
        {token, {"DELETE", "/v1/tokens/t"}},
        {kill, kill},
        {{"POST", "/v1/processes/tally/a/erase"}, {kill.method, kill.target, "", {{"Idempotency-Key", "second"}}}},
        {{"POST", "/v1/processes/tally/a/resume"}, {"POST", "/v1/processes/tally/a/erase"}},
        {{"POST", "/v1/resume"}, {"POST", "/v1/resume"}},
        {{"POST", "/v1/deploy", os::read_file(TALLY2_MODULE)}, {"POST", "/v1/deploy", os::read_file(TALLY1_MODULE)}},
        {{"DELETE", "/v1/boxes/b3"}, box}};
    for (const auto& [late, later] : late_and_later) {
        SCOPED_TRACE(late.method + ' ' + late.target);
        cluster.send("tally/a", "Add", "{}");
        const rest::Request held = with_version(late);
        EXPECT_EQ(insist(with_version(later)).status, 200);
        EXPECT_EQ(insist(held).status, 412);
    }
}

TEST_F(GivenUp, AKillOrAnErasureThatIsSentTwiceEndsOneLife) {
    for (rest::Request end :
         {rest::Request{"DELETE", "/v1/processes/tally/a"}, {"POST", "/v1/processes/tally/a/erase"}}) {
        cluster.send("tally/a", "Add", "{}");
        EXPECT_EQ(insist(end).status, 200);
        cluster.send("tally/a", "Add", R"({"amount":5})");
        EXPECT_THAT(insist(end), IsProblem(428, "Idempotency-Key"));
        EXPECT_EQ(insist(with_version(end)).status, 428);
        EXPECT_EQ(cluster.state("tally/a").at("total"), 5);
        end.headers["Idempotency-Key"] = "new";
        EXPECT_EQ(insist(end).status, 200);
    }
}

TEST_F(GivenUp, ASkipThatIsSentTwiceDropsOneEvent) {
    park(3);
    const std::string skip = R"({"skip":true})";
    EXPECT_EQ(insist({"POST", "/v1/processes/tally/a/resume", skip}).status, 200);
    ASSERT_TRUE(support::eventually([&] { return cluster.inspect("tally/a").at("parked").is_object(); }));
    EXPECT_EQ(insist({"POST", "/v1/processes/tally/a/resume", skip}).status, 428);
    EXPECT_EQ(insist({"POST", "/v1/resume", skip}).status, 428);
    EXPECT_EQ(cluster.inspect("tally/a").at_pointer("/parked/waiting"), 2);
    EXPECT_EQ(cluster.tandem({"resume", "--all", "--skip"}).out, "Resumed 1 process.\n");
}

TEST_F(GivenUp, AKeyedSkipOfAllThatIsRepeatedAfterASplitGetsItsFirstAnswerAndDropsNothing) {
    rest::Request skip{"POST", "/v1/resume", R"({"skip":true})", {{"Idempotency-Key", "once"}}};
    const std::vector<std::string> names{"tally/a", "tally/b", "tally/c", "tally/d", "tally/e", "tally/f"};
    for (const std::string& name : std::span(names).first(4)) cluster.send(name, "Throw", "{}");
    const rest::Response first = insist(skip);
    EXPECT_EQ(first.json().at("resumed"), 4);
    for (const std::string& name : std::span(names).last(3)) cluster.send(name, "Throw", "{}");
    const std::size_t shards = cluster.status().at("shards").at("total").to_number<std::size_t>();
    ASSERT_EQ(cluster.tandem({"split", "--to", std::to_string(2 * shards)}).status, 0);
    EXPECT_EQ(insist(skip).body, first.body);
    for (const std::string& name : std::span(names).last(3))
        EXPECT_TRUE(cluster.inspect(name).at("parked").is_object()) << name;
    skip.body = "{}";
    EXPECT_EQ(insist(skip).status, 422);
}

TEST_F(GivenUp, AKeyedSkipOfAllGetsItsFirstAnswerAfterARestoreIntoOtherShards) {
    const rest::Request skip{"POST", "/v1/resume", R"({"skip":true})", {{"Idempotency-Key", "once"}}};
    for (int key = 0; key < 12; ++key) cluster.send(fmt::format("tally/{}", key), "Throw", "{}");
    const rest::Response first = insist(skip);
    const support::TempFolder backup;
    ASSERT_EQ(cluster.tandem({"backup", "--to", backup.path()}).status, 0);
    support::TestCluster restored({.module = TALLY1_MODULE, .boxes = 3, .shards = 1});
    ASSERT_EQ(restored.tandem({"restore", "--from", backup.path()}).status, 0);
    ASSERT_EQ(restored.tandem({"release"}).status, 0);
    EXPECT_EQ(restored.client().ask(skip), first.json());
}

TEST_F(GivenUp, ARaiseOfAPositionDoesNotKeepOutASkipOfAll) {
    const rest::Request held = with_version({"POST", "/v1/resume", R"({"skip":true})"});
    EXPECT_EQ(insist(cluster.raising("p", 0, 500)).status, 200);
    EXPECT_EQ(insist(held).status, 200);
}

TEST_F(GivenUp, TheMarkOfAKillWithoutAKeyIsNoInputsKey) {
    support::wait_settled(cluster);
    cluster.send("tally/a", "Add", "{}");
    ASSERT_EQ(insist({"DELETE", "/v1/processes/tally/a"}).status, 200);
    const rest::Request input{"POST", "/v1/processes/tally/a/inputs/Add", "{}", {{"Idempotency-Key", "bare kill"}}};
    EXPECT_EQ(insist(input).json().at("status"), "saved");
    EXPECT_EQ(insist(input).json().at("status"), "duplicate");
}

TEST_F(GivenUp, ASkipOfOneProcessAndASkipOfAllDoNotLandAfterEachOther) {
    const auto skip = [](const std::string& target, const std::string& key) {
        return rest::Request{"POST", target, R"({"skip":true})", {{"Idempotency-Key", key + target}}};
    };
    const auto is_parked = [&] { return cluster.inspect("tally/a").at("parked").is_object(); };
    const std::string one = "/v1/processes/tally/a/resume";
    const std::string all = "/v1/resume";
    park(3);
    for (const auto& [late, later] : {std::pair(one, all), std::pair(all, one)}) {
        const rest::Request held = with_version(skip(late, "late"));
        EXPECT_EQ(insist(skip(later, "later")).status, 200);
        ASSERT_TRUE(support::eventually(is_parked));
        EXPECT_EQ(insist(held).status, 412) << late;
    }
    EXPECT_TRUE(is_parked());
}

TEST_F(GivenUp, ARollbackThatIsSentTwiceDoesNotRollForward) {
    const boost::json::value first = cluster.status().at("module");
    ASSERT_EQ(insist({"POST", "/v1/deploy", os::read_file(TALLY2_MODULE)}).status, 200);
    EXPECT_EQ(insist({"POST", "/v1/rollback?drop=Tally.weight"}).status, 200);
    EXPECT_THAT(insist({"POST", "/v1/rollback?drop=Tally.weight"}), IsProblem(428, "add to="));
    EXPECT_EQ(insist(with_version({"POST", "/v1/rollback?drop=Tally.weight"})).status, 428);
    EXPECT_EQ(cluster.status().at("module"), first);
}

TEST_F(GivenUp, ATokenWhoseAnswerWasLostIsAskedForAgainWithItsSeed) {
    const rest::Request request{
        "POST", "/v1/tokens", R"({"name":"t","role":"read"})", {{"Tandem-Seed", std::string(32, 's')}}};
    for (int tries = 0; tries < 2; ++tries) {
        const std::string secret(insist(request).json().at("token").as_string());
        EXPECT_EQ(insist({"GET", "/v1/map", "", {{"Authorization", "Bearer " + secret}}}).status, 200);
    }
    EXPECT_THAT(insist({"POST", "/v1/tokens", request.body}), IsProblem(409, "already a token"));
}

TEST_F(GatewayTest, WithOneOfThreeBoxesDeadANewTokenIsPendingAndItsSecretIsShown) {
    cluster.kill_silently(2);
    const support::Outcome made = cluster.tandem({"token", "create", "t"});
    EXPECT_EQ(made.status, 0);
    EXPECT_THAT(made.err, testing::HasSubstr("fewer than three disks"));
    const std::string secret = made.out.substr(0, made.out.find('\n'));
    EXPECT_EQ(insist({"GET", "/v1/map", "", {{"Authorization", "Bearer " + secret}}}).status, 200);
}

}  // namespace
}  // namespace tandem
