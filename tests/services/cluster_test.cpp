// A running cluster that calls real HTTP services on loopback.
#include <gmock/gmock.h>

#include <fstream>
#include <latch>

#include "base/hash.hpp"
#include "io/config/keys.hpp"
#include "services/market.hpp"
#include "storage/search.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

std::int64_t total_of(TestCluster& cluster, const std::string& field) {
    std::int64_t total = 0;
    std::istringstream lines(cluster.tandem({"export", "payer/", "--fields", field}).out);
    for (std::string line; std::getline(lines, line);) total += rest::parse_json(line).at("state").at(field).as_int64();
    return total;
}

void set_market(TestCluster& cluster, const std::string& url, std::vector<std::string> more = {}) {
    more.insert(more.begin(), {"service", "set", "market", "--url", url});
    const Outcome set = cluster.tandem(more);
    ASSERT_EQ(set.status, 0) << set;
}

boost::json::value listed_market(TestCluster& cluster) {
    return cluster.client().get("/v1/services").at("services").at(1);
}

TEST(Services, AnAnswerThatComesAfterAnErasureReachesNoNewLifeAndNoFile) {
    const std::string secret = "Erika-Mustermann-of-Heidestrasse-17";
    std::atomic<bool> is_asked = false;
    std::latch erased(1);
    const HttpService service([&](const ServiceRequest& /*request*/) {
        if (is_asked.exchange(true)) return ServiceResponse{200, "{}"};
        erased.wait();
        return ServiceResponse{400, secret};
    });
    TestCluster cluster({.module = PAYERS, .boxes = 3, .shards = 1});
    cluster.client().ask({"PUT", "/v1/services/market", fmt::format(R"({{"url":"{}","at_once":1}})", service.url())});
    cluster.send("payer/a", "Pay", "{}");
    EXPECT_TRUE(eventually([&] { return is_asked.load(); }));
    EXPECT_EQ(cluster.tandem({"erase", "payer/a"}).status, 0);
    cluster.send("payer/a", "CallOff", "{}");
    erased.count_down();
    // The answer leaves no trace to wait for. But with one call at a time, the next begins only once it has come.
    cluster.send("payer/b", "Pay", "{}");
    const Instant end = steady_now() + 3s;
    ASSERT_TRUE(eventually([&] {
        const bool has_come = cluster.state("payer/b").at("paid") == 1;
        for (const BoxId box : cluster.boxes())
            EXPECT_THAT(storage::files_that_hold(cluster.data(box), secret), testing::IsEmpty());
        return has_come && steady_now() >= end;
    }));
    EXPECT_TRUE(cluster.state("payer/a").at("refusals").as_array().empty());
}

TEST(Services, AFirstModulesRequestWithNoNameIsPointedOut) {
    const TempFolder folder;
    const Outcome outcome =
        run_tandem({"init", "--dir", folder / "cluster", "--module", PAYERS_WITH_FEES, "--box=b0=127.0.0.1:7400",
                    "--box=b1=127.0.0.1:7410", "--box=b2=127.0.0.1:7420"});
    EXPECT_EQ(outcome.status, 0) << outcome;
    EXPECT_THAT(outcome.err, testing::HasSubstr("Payment has no field idempotency_key"));
}

TEST(Services, PayExactlyOnceThroughFailuresKillsASplitAndADeploy) {
    constexpr int payers = 40;
    constexpr int each = 60;
    Market market;
    std::atomic<unsigned> turn = 0;
    const HttpService service([&](const ServiceRequest& request) {
        ServiceResponse response = market.pay(request);
        constexpr std::array statuses{200, 500, 200, 0, 200, 429, 200, 200, 408, 200, 200};
        response.status = statuses[turn++ % statuses.size()];
        std::this_thread::sleep_for(20ms);
        return response;
    });
    TestCluster cluster({.module = PAYERS});
    set_market(cluster, service.url());
    for (int payer = 0; payer < payers; ++payer)
        cluster.send(fmt::format("payer/{}", payer), "Pay",
                     fmt::format(R"({{"cents":3,"count":2,"then":{}}})", each - 2));

    const auto make_progress = [&] {
        const std::size_t goal = std::min<std::size_t>(market.keys() + 100, payers * each);
        ASSERT_TRUE(eventually([&] { return market.keys() >= goal; }));
    };
    for (BoxId box = 0; box < 5; ++box) {  // One of them makes the calls.
        make_progress();
        cluster.kill(box);
        make_progress();
        cluster.start(box);
        ASSERT_EQ(cluster.tandem({"status", "--wait"}).status, 0);
        if (box == 0) {
            ASSERT_EQ(cluster.tandem({"split", "--to", "9"}).status, 0);
        } else if (box == 1) {
            const Outcome deployed = cluster.tandem({"deploy", PAYERS_WITH_FEES});
            ASSERT_EQ(deployed.status, 0) << deployed;
        }
    }
    EXPECT_TRUE(eventually([&] { return total_of(cluster, "paid") == payers * each; }));
    EXPECT_EQ(total_of(cluster, "cents"), 3 * payers * each);
    EXPECT_EQ(total_of(cluster, "late") + total_of(cluster, "timeouts"), 0);
    EXPECT_EQ(market.keys(), payers * each);
    EXPECT_TRUE(market.is_consistent());
    EXPECT_EQ(listed_market(cluster).at("waiting"), 0);
}

TEST(Services, GetTheSameKeysFromARestoredClusterOnceItIsReleased) {
    Market market;
    std::atomic<bool> is_up = false;
    const HttpService service([&](const ServiceRequest& request) {
        const ServiceResponse paid = market.pay(request);
        return is_up ? paid : ServiceResponse{503};
    });
    const TempFolder backup;
    {
        TestCluster first({.module = PAYERS, .boxes = 3});
        set_market(first, service.url());
        first.send("payer/waiting", "Pay", R"({"count":5})");
        ASSERT_TRUE(eventually([&] { return listed_market(first).at("failing") == 5; }));
        EXPECT_THAT(first.tandem({"service", "list"}).out, HasSubstr("the service answered 503"));
        ASSERT_EQ(first.tandem({"backup", "--to", backup.path()}).status, 0);
        is_up = true;
        first.send("payer/after-the-cut", "Pay", R"({"count":5})");
        ASSERT_TRUE(eventually([&] { return total_of(first, "paid") == 10; }));
    }
    const std::size_t attempts = market.attempts();

    TestCluster second({.module = PAYERS, .boxes = 3, .shards = 7});
    set_market(second, service.url());
    const Outcome restored = second.tandem({"restore", "--from", backup.path()});
    ASSERT_EQ(restored.status, 0) << restored;
    EXPECT_EQ(listed_market(second).at("waiting"), 5);
    EXPECT_EQ(second.client().get("/v1/consumers").at("consumers").as_array().size(), 0U);
    std::this_thread::sleep_for(2s);
    EXPECT_EQ(market.attempts(), attempts);

    ASSERT_EQ(second.tandem({"release"}).status, 0);
    second.send("payer/after-the-cut", "Pay", R"({"count":5})");
    EXPECT_TRUE(eventually([&] { return total_of(second, "paid") == 10; }));
    EXPECT_EQ(market.keys(), 10U);
    EXPECT_TRUE(market.is_consistent());
}

TEST(Services, GetTheSameKeysFromTheRestoreOfABackupThatDidNotKnowThem) {
    Market market;
    const HttpService service([&](const ServiceRequest& request) { return market.pay(request); });
    const TempFolder backup;
    const auto deploy_and_pay = [&](TestCluster& cluster) {
        ASSERT_EQ(cluster.tandem({"deploy", PAYERS}).status, 0);
        for (int payer = 0; payer < 10; ++payer) cluster.send(fmt::format("payer/{}", payer), "Pay", "{}");
        set_market(cluster, service.url());
        EXPECT_TRUE(eventually([&] { return total_of(cluster, "paid") == 10; }));
    };
    {
        TestCluster first({.module = PAYERS_WITHOUT_MARKET, .boxes = 3});
        ASSERT_EQ(first.tandem({"backup", "--to", backup.path()}).status, 0);
        deploy_and_pay(first);
    }
    TestCluster second({.module = PAYERS, .boxes = 3, .shards = 7});
    ASSERT_EQ(second.tandem({"restore", "--from", backup.path()}).status, 0);
    ASSERT_EQ(second.tandem({"release"}).status, 0);
    deploy_and_pay(second);
    EXPECT_EQ(market.keys(), 10U);
}

TEST(Services, ThatAreRemovedAndDroppedFromTheModuleLetTheirAskersGo) {
    TestCluster cluster({.module = PAYERS, .boxes = 3, .shards = 8});
    const HttpService down([](const ServiceRequest& /*request*/) { return ServiceResponse{503}; });
    set_market(cluster, down.url(), {"--quota", "1048576"});
    cluster.send("payer/first", "Pay", "{}");
    ASSERT_TRUE(eventually([&] { return listed_market(cluster).at("failing") == 1; }));
    // These fill their shard's share of the quota, and last beyond the deploy.
    const std::string to = "market/" + std::string(190, 'x');
    const std::string pay = fmt::format(R"({{"count":600,"timeout_ms":8000,"to":"{}"}})", to);
    cluster.send("payer/a", "Pay", pay);
    ASSERT_EQ(cluster.tandem({"service", "remove", "market"}).status, 0);
    ASSERT_EQ(cluster.tandem({"deploy", PAYERS_WITHOUT_MARKET}).status, 0);
    EXPECT_TRUE(eventually([&] { return cluster.state("payer/a").at("timeouts") == 600; }));
}

TEST(Services, ThatAreRemovedAndDroppedFromTheModuleStillAnswerTheAttemptsThatHadBegun) {
    std::atomic<int> asked = 0;
    std::latch retired(1);
    const HttpService service([&](const ServiceRequest& /*request*/) {
        ++asked;
        retired.wait();
        return ServiceResponse{200, "{}"};
    });
    TestCluster cluster({.module = PAYERS, .boxes = 3});
    set_market(cluster, service.url());
    cluster.send("payer/a", "Pay", "{}");
    EXPECT_TRUE(eventually([&] { return asked == 1; }));
    cluster.send("payer/a", "CallOff", "{}");
    EXPECT_EQ(cluster.tandem({"service", "remove", "market"}).status, 0);
    EXPECT_EQ(cluster.tandem({"deploy", PAYERS_WITHOUT_MARKET}).status, 0);
    retired.count_down();
    EXPECT_TRUE(eventually([&] { return cluster.state("payer/a").at("late") == 1; })) << cluster.state("payer/a");
}

TEST(Services, NeverGetAKeyAgainFromALaterLifeOfTheSameName) {
    Market market;
    const HttpService service([&](const ServiceRequest& request) { return market.pay(request); });
    std::size_t lives = 0;
    // Each life's first payment has the same body.
    const auto pay_after = [&](TestCluster& cluster, std::string_view end) {
        cluster.client().ask(
            {"POST", "/v1/processes/payer/a/inputs/Pay", "{}", {{"Idempotency-Key", fmt::format("life-{}", lives)}}});
        ASSERT_TRUE(eventually([&] { return cluster.state("payer/a").at("paid") == 1; })) << end;
        EXPECT_EQ(market.keys(), ++lives) << end;
    };
    const TempFolder backup;
    {
        TestCluster first({.module = PAYERS, .boxes = 3});
        set_market(first, service.url());
        // A shard has its salt once it has handed out a call. Before that, keys are random.
        pay_after(first, "nothing");
        for (int again = 0; again < 2; ++again) {
            first.send("payer/a", "CallOff", R"({"exits":true})");
            pay_after(first, "an exit");
            ASSERT_EQ(first.tandem({"kill", "payer/a"}).status, 0);
            pay_after(first, "a kill");
            ASSERT_EQ(first.tandem({"erase", "payer/a"}).status, 0);
            pay_after(first, "an erasure");
        }
        for (int again = 0; again < 2; ++again) {
            ASSERT_EQ(first.tandem({"kill", "payer/a"}).status, 0);
            // A shard with very many producers lists the count under this hash.
            const std::string by_hash = fmt::format("/v1/producers/~{:016x}", hash64("market", 0x63616C6C73U));
            EXPECT_THAT(first.client().call({"DELETE", by_hash}).body, HasSubstr("counts the calls to market"));
            std::ignore = first.client().call({"DELETE", "/v1/producers/calls%20to%20market"});
            pay_after(first, "a deletion of the count");
        }
        ASSERT_EQ(first.tandem({"erase", "payer/a"}).status, 0);
        ASSERT_EQ(first.tandem({"backup", "--to", backup.path()}).status, 0);
    }
    TestCluster second({.module = PAYERS, .boxes = 3, .shards = 7});
    set_market(second, service.url());
    ASSERT_EQ(second.tandem({"restore", "--from", backup.path()}).status, 0);
    ASSERT_EQ(second.tandem({"release"}).status, 0);
    pay_after(second, "an erasure and a restore");
}

TEST(Services, TellTheAskerOfEachAnswerThatIsNoReply) {
    const std::map<std::string, ServiceResponse> answers{{"/v2/declined", {402, "no funds"}},
                                                         {"/v2/latin", {402, "d\xE9j\xE0"}},
                                                         {"/v2/long", {402, std::string(499, '.') + "é"}},
                                                         {"/v2/moved", {307, "", "Location: /v2/blank\r\n"}},
                                                         {"/v2/garbled", {200, R"({"cents":"many"})"}},
                                                         {"/v2/huge", {200, std::string(2 << 20, ' ')}},
                                                         {"/v2/blank", {200, ""}},
                                                         {"/v2/a%20b%3Fc%23/%25%C3%A9", {201, R"({"cents":9})"}}};
    const HttpService service([&](const ServiceRequest& request) {
        return answers.contains(request.target) ? answers.at(request.target) : ServiceResponse{404, request.target};
    });
    TestCluster cluster({.module = PAYERS, .boxes = 3});
    set_market(cluster, service.url() + "/v2/");
    const auto outcome_of = [&](const std::string& path) {
        const std::string name = "payer/" + path;
        cluster.send(name, "Pay", fmt::format(R"({{"to":"market/{}"}})", path));
        boost::json::value state;
        EXPECT_TRUE(eventually([&] {
            state = cluster.state(name);
            return state.at("paid") == 1 || !state.at("refusals").as_array().empty();
        }));
        return serialize(state.at(state.at("paid") == 1 ? "cents" : "refusals"));
    };
    EXPECT_EQ(outcome_of("declined"), R"(["Payment to market/declined: the service answered 402: no funds"])");
    EXPECT_THAT(outcome_of("latin"), HasSubstr("402: d%E9j%E0"));  // TypeScript takes only well-formed text.
    EXPECT_THAT(outcome_of("long"), HasSubstr(".%C3"));
    EXPECT_THAT(outcome_of("moved"), AllOf(HasSubstr("answered 307"), HasSubstr("may have taken effect")));
    EXPECT_THAT(outcome_of("garbled"), HasSubstr("succeeded, but its answer cannot be read"));
    EXPECT_THAT(outcome_of("huge"), HasSubstr("over the limit"));
    EXPECT_EQ(outcome_of("blank"), "0");
    EXPECT_EQ(outcome_of("a b?c#/%é"), "9");
}

TEST(Services, ThatAnswerAnOverlapWith409AreAskedUntilTheyHaveTheFirstAnswer) {
    std::atomic<int> attempts = 0;
    const HttpService service([&](const ServiceRequest& /*request*/) {
        const int attempt = ++attempts;
        return attempt > 3 ? ServiceResponse{200, R"({"cents":9})"} : ServiceResponse{attempt == 1 ? 504 : 409, ""};
    });
    TestCluster cluster({.module = PAYERS, .boxes = 3});
    set_market(cluster, service.url());
    cluster.send("payer/a", "Pay", "{}");
    EXPECT_TRUE(eventually([&] { return cluster.state("payer/a").at("cents") == 9; })) << cluster.state("payer/a");
}

TEST(Services, ThatDropAKeptConnectionAndRefuseTheRepeatMayHaveActed) {
    std::atomic<int> requests = 0;
    const HttpService service([&](const ServiceRequest& /*request*/) {
        const int request = ++requests;
        return request == 1 ? ServiceResponse{200, "{}"} : ServiceResponse{request == 2 ? 0 : 402, ""};
    });
    TestCluster cluster({.module = PAYERS, .boxes = 3});
    set_market(cluster, service.url());
    cluster.send("payer/a", "Pay", "{}");
    ASSERT_TRUE(eventually([&] { return cluster.state("payer/a").at("paid") == 1; }));
    cluster.send("payer/a", "Pay", "{}");
    ASSERT_TRUE(eventually([&] { return !cluster.state("payer/a").at("refusals").as_array().empty(); }));
    EXPECT_THAT(serialize(cluster.state("payer/a").at("refusals")), HasSubstr("may have taken effect"));
}

TEST(Services, AreUnderstoodWhateverTheFieldsHoldThatTheReplyLacks) {
    const std::vector<std::string> others{R"("note":"\ud83d")",
                                          R"("\udc00":{"\ud83d":["\"}\\",1]})",
                                          "\"name\":\"d\xE9j\xE0\"",
                                          "\"lines\":\"a\nb\"",
                                          R"("rate":NaN,"rate":-Infinity)",
                                          "\"deep\":" + std::string(5000, '[') + std::string(5000, ']')};
    const HttpService service([&](const ServiceRequest& request) {
        return ServiceResponse{200,
                               fmt::format(R"({{{},"cents":9}})", others.at(std::stoul(request.target.substr(1))))};
    });
    TestCluster cluster({.module = PAYERS, .boxes = 3});
    set_market(cluster, service.url());
    for (std::size_t answer = 0; answer < others.size(); ++answer) {
        const std::string name = fmt::format("payer/{}", answer);
        cluster.send(name, "Pay", fmt::format(R"({{"to":"market/{}"}})", answer));
        EXPECT_TRUE(eventually([&] { return cluster.state(name).at("cents") == 9; })) << cluster.state(name);
    }
}

TEST(Services, GetNoNewRequestWithoutANameUnlessItIsHarmlessToRepeat) {
    TestCluster cluster({.boxes = 3});
    const auto is_refused = fails_with("Payment has no field idempotency_key");
    EXPECT_THAT(cluster.tandem({"deploy", PAYERS_WITH_FEES}), is_refused);
    ASSERT_THAT(cluster.tandem({"deploy", PAYERS_WITHOUT_MARKET}), prints("Deployed"));
    EXPECT_THAT(cluster.tandem({"deploy", PAYERS_WITH_FEES}), is_refused);
    ASSERT_THAT(cluster.tandem({"deploy", PAYERS}), prints("Deployed"));
    EXPECT_THAT(cluster.tandem({"deploy", PAYERS_WITH_FEES}), prints("Deployed"));  // The request is no longer new.
}

TEST(Services, GetTheirSecretsOnlyOverACheckedConnectionAndNobodyElseSeesThem) {
    const Authority authority = make_authority();
    std::atomic<int> calls = 0;
    const HttpService service(
        [&](const ServiceRequest& request) {
            ++calls;
            return ServiceResponse{request.authorization == "Bearer hush-hush" ? 200 : 401, "{}"};
        },
        issue_keys(authority, {.name = "market", .address = "127.0.0.1", .port = 1}, 0));
    const TempFolder files;
    const std::string headers = files.path() / "headers";
    const std::string ca = files.path() / "ca.pem";
    std::ofstream(headers) << "Authorization: Bearer hush-hush\r\n\n";
    std::ofstream(ca) << authority.certificate;

    TestCluster cluster({.module = PAYERS, .boxes = 3});
    set_market(cluster, service.url(), {"--header-file", headers});
    cluster.send("payer/a", "Pay", "{}");
    EXPECT_TRUE(eventually([&] { return cluster.tandem({"service", "list"}).out.find("certificate") != SIZE_MAX; }));
    EXPECT_EQ(calls, 0);
    set_market(cluster, service.url(), {"--header-file", headers, "--ca-file", ca});
    EXPECT_TRUE(eventually([&] { return cluster.state("payer/a").at("paid") == 1; }));

    for (const char* target : {"/v1/services", "/v1/history", "/v1/status", "/v1/map", "/metrics"})
        EXPECT_THAT(cluster.call(0, {.target = target}).body, Not(HasSubstr("hush"))) << target;
    const std::map<std::string, std::string> mistakes{
        {R"({"url":"ftp://127.0.0.1/"})", "expected http"},
        {R"({"url":"http://me:hush@127.0.0.1/"})", "into a header"},
        {R"({"url":"http://127.0.0.1/?a=1"})", "cannot have ?"},
        {R"({"url":"http://127.0.0.1/","headers":["hush"]})", "NAME: VALUE"},
        {R"({"url":"http://127.0.0.1/","headers":["A: hush\r\nB: 1"]})", "NAME: VALUE"},
        {R"({"url":"http://127.0.0.1/","headers":["idempotency-key: hush"]})", "itself"},
        {R"({"url":"http://127.0.0.1/","at_once":0})", "at_once"}};
    for (const auto& [body, words] : mistakes) {
        const rest::Response refused = cluster.client().call({"PUT", "/v1/services/market", body});
        EXPECT_EQ(refused.status, 400U) << body;
        EXPECT_THAT(refused.body, testing::AllOf(HasSubstr(words), Not(HasSubstr("hush"))));
    }
    EXPECT_EQ(cluster.tandem({"service", "remove", "market"}).status, 0);
    EXPECT_TRUE(eventually([&] { return listed_market(cluster).at("url").is_null(); }));
}

TEST(ConsumerCommands, SetListAndDelete) {
    TestCluster cluster({.module = PAYERS, .boxes = 3});
    EXPECT_THAT(cluster.tandem({"consumer", "set", "books"}).err, HasSubstr("give --prefix"));
    EXPECT_THAT(cluster.tandem({"consumer", "set", "books", "--prefix", "payr/"}).err, HasSubstr("payer"));
    EXPECT_EQ(cluster.tandem({"consumer", "set", "books", "--prefix", "payer/", "--types", "Payment"}).status, 0);
    EXPECT_EQ(cluster.tandem({"consumer", "set", "books", "--quota", "2MiB"}).status, 0);
    EXPECT_EQ(cluster.tandem({"consumer", "list", "--json"}).json().at_pointer("/consumers/0/quota_bytes"), 2 << 20);
    EXPECT_THAT(cluster.tandem({"consumer", "list"}).out, testing::ContainsRegex("books +payer/. +Payment +0"));
    EXPECT_EQ(cluster.tandem({"consumer", "delete", "books"}).status, 0);
    EXPECT_THAT(cluster.tandem({"consumer", "list"}).out, Not(HasSubstr("books")));
}

}  // namespace
}  // namespace tandem::support
