// The billing example on a real cluster, with the commands that it shows.
#include <fmt/format.h>

#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

TEST(Billing, ChangesATariffGathersAnEventAndExportsItsBillsThroughAKill) {
    constexpr int meters = 30;
    TestCluster cluster({.module = BILLING});
    const auto name = [](int meter) { return fmt::format("meter/{}", meter); };
    const auto tell_all = [&](std::string_view message, const std::string& body) {
        for (int meter = 0; meter < meters; ++meter) cluster.send(name(meter), message, body);
    };
    ASSERT_THAT(cluster.tandem({"table", "set", "tariffs", TARIFFS}), prints());
    tell_all("Connect", R"({"plan":"home"})");
    tell_all("Reading", R"({"watt_hours":2000})");
    ASSERT_THAT(
        cluster.tandem({"table", "set", "tariffs", "-"}, R"({"cents_per_kwh":{"home":40},"rebate_cents_per_kw":100})"),
        prints());
    tell_all("Reading", R"({"watt_hours":1000})");

    cluster.send("event/evening", "Call", R"({"window":5})");
    std::vector<bool> counted;
    for (int meter = 0; meter < meters; ++meter) {
        ASSERT_EQ(cluster.records(name(meter), 1).size(), 1);
        counted.push_back(cluster.send(name(meter), "Pledge", R"({"watts":500})").at("reply").at("counts").as_bool());
        if (meter == meters / 2) cluster.kill_silently(cluster.boxes_of("event/evening").front());
    }
    const auto pledges = std::ranges::count(counted, true);
    EXPECT_GT(pledges, 0);
    EXPECT_THAT(cluster.tandem({"tail", "event/evening", "--count", "1"}),
                prints(fmt::format("Report {{meters: {}, watts: {}}}", pledges, 500 * pledges)));

    const Outcome bills = cluster.tandem({"export", "meter/", "--fields", "plan,watt_hours,millicents", "--csv"});
    for (int meter = 0; meter < meters; ++meter) {
        const int millicents = 2000 * 31 + 1000 * 40 - (counted[meter] ? 500 * 100 : 0);
        ASSERT_THAT(bills, prints(fmt::format(R"("{}","home",3000,{})", name(meter), millicents)));
    }
}

}  // namespace
}  // namespace tandem::support
