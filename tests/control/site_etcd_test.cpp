// A cluster that keeps its map in an etcd which the test runs, as an operator would.
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/os/file.hpp"
#include "cluster/coordinator/changes.hpp"
#include "cluster/map/map_codec.hpp"
#include "cluster/tuning.hpp"
#include "io/etcd/site_etcd.hpp"
#include "services/http_service.hpp"
#include "support/eventually_answered.hpp"
#include "support/known_bug.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

using testing::HasSubstr;

class OperatorsEtcd : public testing::Test {
protected:
    static constexpr std::size_t boxes = 5;

    void SetUp() override {
        const Keys keys = issue_keys(make_authority(), {"etcd", "127.0.0.1", 1}, 0);
        os::replace_file(scratch / "ca", keys.ca);
        os::replace_file(scratch / "certificate", keys.certificate);
        os::replace_file(scratch / "key", keys.private_key);
        start_etcd();
        // Nothing listens at the first.
        std::vector<std::string> words{"init",
                                       "--dir",
                                       scratch / "cluster",
                                       "--module",
                                       TALLY_MODULE,
                                       "--nodes",
                                       "1",
                                       "--etcd",
                                       url(2) + "," + url(0),
                                       "--etcd-ca",
                                       scratch / "ca",
                                       "--etcd-certificate",
                                       scratch / "certificate",
                                       "--etcd-key",
                                       scratch / "key"};
        for (const BoxAddress& box : loopback_boxes(boxes, ports.first())) {
            words.push_back(fmt::format("--box={}=127.0.0.1:{}", box.name, box.port));
        }
        ASSERT_THAT(run_tandem(words), prints());
        cluster.emplace(LocalCluster::Options{.folder = scratch / "cluster", .program = tandem_program()});
        client.emplace(cluster->cluster_file(), patience);
        cluster->start_all();
        expect_service();
    }

    [[nodiscard]] std::string url(int offset, std::string_view scheme = "https") const {
        return fmt::format("{}://127.0.0.1:{}", scheme, ports.first() + boxes * ports_per_box + offset);
    }
    void start_etcd(const std::string& quota = "0") {
        const auto file = [&](const std::string& flag, const char* name) { return flag + (scratch / name).string(); };
        etcd.emplace(std::vector<std::string>{
            "/usr/bin/env", "etcd", file("--data-dir=", "etcd"), "--election-timeout=100", "--heartbeat-interval=10",
            "--listen-client-urls=" + url(0), "--advertise-client-urls=" + url(0),
            "--listen-peer-urls=" + url(1, "http"), "--initial-advertise-peer-urls=" + url(1, "http"),
            "--initial-cluster=default=" + url(1, "http"), "--client-cert-auth", "--quota-backend-bytes=" + quota,
            file("--trusted-ca-file=", "ca"), file("--cert-file=", "certificate"), file("--key-file=", "key")});
    }
    void add_one() {
        const std::string key = std::to_string(++total);
        const auto answer =
            client->ask({"POST", "/v1/processes/tally/a/inputs/Add", R"({"amount":1})", {{"Idempotency-Key", key}}});
        EXPECT_EQ(answer.at("reply").at("total"), total);
    }
    void expect_service() {
        cluster->wait_healthy();
        add_one();
    }
    boost::json::value status() { return client->get("/v1/status"); }

    TempFolder scratch;
    FreePorts ports{(boxes + 1) * ports_per_box};
    std::optional<Program> etcd;
    std::optional<LocalCluster> cluster;
    std::optional<rest::Client> client;
    std::int64_t total = 0;
};

TEST_F(OperatorsEtcd, ServesForDeathsAndABlackoutWithNoSeatOnAnyBox) {
    EXPECT_EQ(status().at("can_lose"), 2);
    for (const BoxId box : cluster->boxes()) EXPECT_FALSE(std::filesystem::exists(cluster->data(box) / "etcd.log"));
    cluster->kill(0);
    cluster->wipe(1);
    expect_service();
    EXPECT_EQ(status().at("etcd").at("founding"), 1);
    cluster->stop_all();
    cluster->start_all();
    expect_service();
    EXPECT_EQ(status().at("etcd").at("founding"), 2);

    cluster->kill(4);
    BoxConfig config = cluster->config(4);
    config.etcd = {};
    cluster->folder().save_config(config);
    EXPECT_THAT(run_tandem({"host", "--config", cluster->folder().config("b4"), "--data", cluster->data(4)}),
                fails_with("[etcd]"));
}

TEST_F(OperatorsEtcd, MayStopAndMayReturnWithOldDataOrNone) {
    etcd.reset();
    EXPECT_TRUE(
        eventually([&] { return serialize(status().at("advice")).find("does not answer") != std::string::npos; }));
    add_one();
    std::filesystem::copy(scratch / "etcd", scratch / "backup", std::filesystem::copy_options::recursive);
    start_etcd();
    cluster->wait_healthy();
    client->ask({"POST", "/v1/tokens", R"({"name":"made-later","role":"read"})"});

    for (const bool has_backup : {true, false}) {
        const std::int64_t founding = status().at("etcd").at("founding").as_int64();
        etcd.reset();
        std::filesystem::remove_all(scratch / "etcd");
        if (has_backup) std::filesystem::rename(scratch / "backup", scratch / "etcd");
        start_etcd();
        ASSERT_TRUE(eventually([&] { return status().at("etcd").at("founding").as_int64() > founding; }));
        cluster->restart(2);
        expect_service();
        EXPECT_THAT(serialize(client->get("/v1/tokens")), HasSubstr("made-later"));
    }
}

TEST_F(OperatorsEtcd, MayReturnWithTheLaterMapOfAFormerCluster) {
    client->ask({"POST", "/v1/tokens", R"({"name":"of-this-one","role":"read"})"});
    const std::int64_t founding = status().at("etcd").at("founding").as_int64();
    Map former = first_map(std::vector<Box>(boxes), 1, 1, "");
    former.origin = 1;
    former.version = 1000;
    std::atomic<bool> is_stored = false;
    etcd::SiteEtcd restorer(cluster->config(0), {.on_reading = [](etcd::StoreReading /*reading*/) {},
                                                 .on_stored = [&](const Blob& /*map*/) { is_stored = true; },
                                                 .on_founding_ended = [] {}});
    restorer.start();
    ASSERT_TRUE(eventually([&] {
        if (!is_stored) restorer.found(std::make_shared<const std::string>(encode_map(former)));
        return is_stored.load();
    }));

    ASSERT_TRUE(eventually([&] { return status().at("etcd").at("founding").as_int64() > founding; }));
    cluster->restart(2);
    expect_service();
    EXPECT_THAT(serialize(client->get("/v1/tokens")), HasSubstr("of-this-one"));
}

TEST_F(OperatorsEtcd, ServesForARecoveryWithoutAMajority) {
    for (const BoxId box : {0, 1, 2}) cluster->kill(box);
    ASSERT_TRUE(eventually([&] { return status().at("shards").at("waiting_for").as_array().size() == 3; }));
    ASSERT_THAT(run_tandem({"recover", "b0", "b1", "b2", "--yes", "--cluster", cluster->folder().cluster_file()}),
                prints());
    EXPECT_TRUE(eventually([&] { return status().at("boxes").at(0).at("state") == "removed"; }));
}

class PartedBoxes : public OperatorsEtcd {
protected:
    void SetUp() override {
        OperatorsEtcd::SetUp();
        for (const BoxId box : {3, 4}) {
            cluster->kill(box);
            expect_service();
        }
        // Keys of another authority cut these two off from the others, but not from etcd.
        const Authority other = make_authority();
        for (const BoxId box : {3, 4}) {
            BoxConfig config = cluster->config(box);
            config.keys = issue_keys(other, config.boxes[box], box);
            cluster->folder().save_config(config);
            cluster->start(box);
        }
        of_the_rest.emplace(ClusterFile{.endpoints = {cluster->endpoint(3)}, .token = cluster->cluster_file().token},
                            patience);
        ASSERT_TRUE(eventually_answered([&] { return of_the_rest->get("/v1/status").at("map_version") != 0; }));
    }
    rest::Response name_the_majority_as_gone() {
        return of_the_rest->call({"POST", "/v1/recover", R"({"gone":["b0","b1","b2"]})"}, patience);
    }

    std::optional<rest::Client> of_the_rest;
};

TEST_F(PartedBoxes, AreShownByAnOperatorsEtcdThatTheMajorityLives) {
    EXPECT_THAT(name_the_majority_as_gone().body, HasSubstr("has just written to the etcd"));
    add_one();
    for (const BoxId box : {0, 1, 2}) cluster->kill(box);
    EXPECT_TRUE(eventually([&] { return name_the_majority_as_gone().ok(); }));
}

TEST_F(PartedBoxes, TakeNoPauseOfThatEtcdForTheMajoritysSilence) {
    etcd->signal(SIGSTOP);
    const std::jthread pause([&] {
        std::this_thread::sleep_for(std::chrono::milliseconds(1900));
        etcd->signal(SIGCONT);
    });
    const rest::Response answer = name_the_majority_as_gone();
    EXPECT_FALSE(answer.ok()) << answer.body;
}

TEST_F(OperatorsEtcd, HoldsBothMapsWhenAMajorityIsNamedAsGoneAndRunsOn) {
    const ClusterFile former = cluster->cluster_file();
    const auto call_at = [&](BoxId box, const rest::Request& request) {
        return rest::Connection(former, cluster->endpoint(box), patience).call(request, patience);
    };
    const auto comes_to_say = [&](BoxId box, const rest::Request& request, std::string_view words) {
        return eventually([&] {
            try {
                return call_at(box, request).body.find(words) != std::string::npos;
            } catch (const rest::Unreachable&) {
                return false;
            }
        });
    };
    const rest::Request status{.target = "/v1/status"};
    for (const BoxId box : {3, 4}) {
        cluster->kill(box);
        expect_service();
    }
    for (const BoxId box : {0, 1, 2}) cluster->freeze(box);
    for (const BoxId box : {3, 4}) cluster->start(box);
    ASSERT_TRUE(comes_to_say(3, status, R"("waiting_for":["b0","b1","b2"])"));
    ASSERT_THAT(run_tandem({"recover", "b0", "b1", "b2", "--yes", "--cluster", cluster->folder().cluster_file()}),
                prints());
    for (const BoxId box : {0, 1, 2}) cluster->thaw(box);
    ASSERT_TRUE(comes_to_say(3, status, "was named as gone, but has run since"));

    // The majority has all that it acknowledged, and each side can still change its own map.
    const rest::Request add{
        "POST", "/v1/processes/tally/a/inputs/Add", R"({"amount":1})", {{"Idempotency-Key", "last"}}};
    EXPECT_TRUE(comes_to_say(0, add, fmt::format(R"("total":{})", total + 1)));
    EXPECT_TRUE(call_at(0, {"POST", "/v1/tokens", R"({"name":"of-majority","role":"read"})"}).ok());
    EXPECT_TRUE(call_at(3, {"POST", "/v1/tokens", R"({"name":"of-the-rest","role":"read"})"}).ok());
    EXPECT_THAT(call_at(0, {.target = "/v1/tokens"}).body, testing::Not(HasSubstr("of-the-rest")));
    EXPECT_THAT(call_at(3, {.target = "/v1/tokens"}).body, testing::Not(HasSubstr("of-majority")));

    // The new cluster notices that its own keys are gone. The majority serves on, and founds only once all five answer.
    etcd.reset();
    std::filesystem::remove_all(scratch / "etcd");
    start_etcd();
    ASSERT_TRUE(eventually([&] { return call_at(3, status).json().at("etcd").at("founding").as_int64() > 2; }));
    EXPECT_TRUE(call_at(3, {"POST", "/v1/tokens", R"({"name":"made-later","role":"read"})"}).ok());
    EXPECT_TRUE(comes_to_say(0, {.target = "/v1/processes/tally/a"}, fmt::format(R"("total":{})", total + 1)));
}

TEST_F(OperatorsEtcd, CountsAsAwayWhileItIsFullAndARecoveryThenChangesNothing) {
    etcd.reset();
    start_etcd("1");
    const auto advice_has = [&](std::string_view words) {
        return eventually([&] { return serialize(status().at("advice")).find(words) != std::string::npos; });
    };
    ASSERT_TRUE(advice_has("refuses its writes"));
    // A mere restart of etcd would be over by now.
    EXPECT_TRUE(eventually([&] {
        return run_tandem({"status", "--wait", "--timeout", "3", "--cluster", cluster->folder().cluster_file()})
                   .status == 1;
    }));

    cluster->kill(4);
    EXPECT_TRUE(eventually([&] {
        rest::Connection connection(cluster->cluster_file(), cluster->endpoint(0), patience);
        return connection.call({"POST", "/v1/recover", R"({"gone":["b4"]})"}, patience)
                   .body.find("nothing was changed") != std::string::npos;
    }));
}

// The host that would take the readings is still being built then.
TEST_F(OperatorsEtcd, IsNotReadBeforeTheStart) {
    std::atomic<int> readings = 0;
    etcd::SiteEtcd early(cluster->config(0), {.on_reading = [](etcd::StoreReading /*reading*/) { ADD_FAILURE(); }});
    etcd::SiteEtcd started(cluster->config(0), {.on_reading = [&](etcd::StoreReading /*reading*/) { ++readings; }});
    started.start();
    EXPECT_TRUE(eventually([&] { return readings >= 2; }));
}

// One box's dealings with an etcd that has no TLS, and that is set up in some unhelpful way.
class UnhelpfulEtcd : public testing::Test {
protected:
    void start_etcd(const std::string& flag) {
        const std::string peer = fmt::format("http://127.0.0.1:{}", ports.first() + 1);
        server.emplace(std::vector<std::string>{
            "/usr/bin/env", "etcd", "--data-dir=" + (scratch / "etcd").string(), "--listen-client-urls=" + url,
            "--advertise-client-urls=" + url, "--listen-peer-urls=" + peer, "--initial-advertise-peer-urls=" + peer,
            "--initial-cluster=default=" + peer, "--election-timeout=100", "--heartbeat-interval=10", flag});
    }
    void connect(const std::string& user = "", const std::string& password = "") {
        box.emplace(BoxConfig{.etcd = {.urls = {url}, .user = user, .password = password}},
                    etcd::SiteEtcd::Callbacks{.on_reading = [this](etcd::StoreReading /*reading*/) { ++readings; },
                                              .on_trouble =
                                                  [this](const std::string& text) {
                                                      const std::lock_guard lock(mutex);
                                                      trouble = text;
                                                  }});
        box->start();
    }
    bool comes_to_say(std::string_view words) {
        return eventually([&] {
            const std::lock_guard lock(mutex);
            return trouble.find(words) != std::string::npos;
        });
    }
    bool comes_to_read() {
        return eventually([this, before = readings.load()] { return readings > before; });
    }
    boost::json::value ask(const std::string& path, const std::string& body = "{}") {
        const rest::Response answer = rest::Connection({}, url, patience).call({"POST", "/v3/" + path, body}, patience);
        EXPECT_TRUE(answer.ok()) << answer.body;
        return answer.json();
    }
    int entries_logged() { return std::stoi(ask("maintenance/status").at("raftIndex").as_string().c_str()); }
    // As often as a coordinator does.
    void offer_map_for(Duration length, std::size_t bytes) {
        for (const Instant end = steady_now() + length; steady_now() < end;) {
            box->try_swap(1, 2, std::make_shared<const std::string>(bytes, 'x'));
            std::this_thread::sleep_for(ClusterTuning().swap_retry);
        }
    }

    TempFolder scratch;
    FreePorts ports{2};
    std::string url = fmt::format("http://127.0.0.1:{}", ports.first());
    std::optional<Program> server;
    std::atomic<int> readings = 0;
    std::mutex mutex;
    std::string trouble;
    std::optional<etcd::SiteEtcd> box;
};

using Knocks = UnhelpfulEtcd;

// The coordinator's next reading then shows both writes as one.
TEST_F(Knocks, AreAnsweredThoughTheMapHasOnlyJustChanged) {
    start_etcd("--unsafe-no-fsync");
    connect();
    box->answer_knocks(true);
    const auto map_with = [](std::uint64_t version) {
        Map map = first_map(std::vector<Box>(5), 1, 1, "");
        map.version = version;
        return std::make_shared<const std::string>(encode_map(map));
    };
    std::atomic<int> stored = 0;
    std::atomic<bool> is_answered = false;
    etcd::SiteEtcd asker(BoxConfig{.etcd = {.urls = {url}}}, {.on_reading = [](etcd::StoreReading /*reading*/) {},
                                                              .on_stored = [&](const Blob& /*map*/) { ++stored; },
                                                              .on_founding_ended = [] {}});
    ASSERT_TRUE(comes_to_read());
    asker.start();
    asker.found(map_with(1));
    ASSERT_TRUE(eventually([&] { return stored == 1; }) && comes_to_read());
    asker.try_swap(1, 2, map_with(2));
    ASSERT_TRUE(eventually([&] { return stored == 2; }));
    asker.knock(steady_now() + patience, [&](bool lives) { is_answered = lives; });
    EXPECT_TRUE(eventually([&] { return is_answered.load(); }));
}

// One that has been emptied refuses a knock with 400, which does show that no majority keeps a map there.
TEST_F(Knocks, ThatEtcdFailsToServeShowNoSilence) {
    std::atomic<int> status = 503;
    std::atomic<bool> has_ended = false;
    const HttpService front([&](const ServiceRequest& /*request*/) { return ServiceResponse{status, "{}"}; });
    etcd::SiteEtcd asker(BoxConfig{.etcd = {.urls = {front.url()}}}, {.on_reading = [](etcd::StoreReading /*it*/) {}});
    asker.start();
    asker.knock(steady_now() + patience, [&](bool /*lives*/) { has_ended = true; });
    std::this_thread::sleep_for(std::chrono::seconds(3));
    EXPECT_FALSE(has_ended);
    status = 400;
    EXPECT_TRUE(eventually([&] { return has_ended.load(); }));
}

class KnownBugUnsteadyEtcd : public UnhelpfulEtcd {
protected:
    ServiceResponse pass_on(const ServiceRequest& request) try {
        if (stalls && ++requests % 3 == 0) std::this_thread::sleep_for(std::chrono::milliseconds(1300));
        const rest::Response answer =
            rest::Connection({}, url, patience).call({"POST", request.target, request.body}, patience);
        return {static_cast<int>(answer.status), answer.body};
    } catch (const rest::Unreachable&) {
        return {0};
    }

    std::atomic<bool> stalls = false;
    std::atomic<unsigned> requests = 0;
};

// journal/bugs/knock-lost-beside-a-swap.md
TEST_F(KnownBugUnsteadyEtcd, ThatStallsEveryThirdRequestLetsAMajorityBeNamedAsGone) {
    start_etcd("--enable-grpc-gateway=true");
    const HttpService front([this](const ServiceRequest& request) { return pass_on(request); });
    const FreePorts box_ports{3 * ports_per_box};
    std::vector<std::string> words{"init", "--dir", scratch / "cluster", "--nodes=1", "--etcd=" + front.url()};
    for (const BoxAddress& each : loopback_boxes(3, box_ports.first()))
        words.push_back(fmt::format("--box={}=127.0.0.1:{}", each.name, each.port));
    ASSERT_THAT(run_tandem(words), prints());
    LocalCluster cluster({.folder = scratch / "cluster", .program = tandem_program()});
    cluster.start_all();
    cluster.wait_healthy();
    for (const BoxId gone : {0, 1}) cluster.kill(gone);
    stalls = true;
    rest::Connection left(cluster.cluster_file(), cluster.endpoint(2), patience);
    rest::Response answer;
    ASSERT_TRUE(eventually([&] {
        answer = left.call({"POST", "/v1/recover", R"({"gone":["b0","b1"]})"}, patience);
        return answer.body.find("is running, so it is not gone") == std::string::npos;
    }));
    KNOWN_BUG(EXPECT_TRUE(answer.ok()) << answer.body);
}

TEST_F(UnhelpfulEtcd, OneThatIsFullIsNotFlooded) {
    start_etcd("--quota-backend-bytes=1");
    connect();
    ASSERT_TRUE(comes_to_say("database space exceeded"));
    const Instant began = steady_now();
    const int before = entries_logged();
    offer_map_for(std::chrono::seconds(3), 100);
    constexpr int while_backing_off = 14;
    EXPECT_LE(entries_logged() - before, while_backing_off + (steady_now() - began) / std::chrono::seconds(1));
}

TEST_F(UnhelpfulEtcd, OneWithoutItsJsonInterfaceIsNamed) {
    start_etcd("--enable-grpc-gateway=false");
    connect();
    EXPECT_TRUE(comes_to_say(R"(answers 404, "404 page not found", as it does without enable-grpc-gateway)"));
}

TEST_F(UnhelpfulEtcd, OneThatRefusesTheMapAsTooLargeGivesNoReadings) {
    start_etcd("--max-request-bytes=10000");
    connect();
    ASSERT_TRUE(comes_to_read());
    EXPECT_TRUE(eventually([&] {
        const int before = readings;
        offer_map_for(std::chrono::seconds(2), 9'990);
        return readings == before;
    }));
    EXPECT_TRUE(comes_to_say("request is too large"));
}

TEST_F(UnhelpfulEtcd, OneWithAuthenticationIsLoggedInToAndAgainWhenItForgetsTheLogin) {
    start_etcd("--bcrypt-cost=4");
    connect();
    ASSERT_TRUE(comes_to_read());
    ask("auth/user/add", R"({"name":"root","password":"sesame"})");
    ask("auth/user/grant", R"({"user":"root","role":"root"})");
    ask("auth/enable");
    EXPECT_TRUE(comes_to_say("it needs a user and a password"));
    connect("root", "wrong");
    EXPECT_TRUE(comes_to_say("authentication failed"));
    connect("root", "sesame");
    EXPECT_TRUE(comes_to_read());
    server.reset();
    ASSERT_TRUE(comes_to_say("cannot be"));
    os::replace_file(scratch / "secret", "a key for another kind of token");
    start_etcd("--auth-token=jwt,sign-method=HS256,priv-key=" + (scratch / "secret").string());
    EXPECT_TRUE(comes_to_read());
}

}  // namespace
}  // namespace tandem::support
