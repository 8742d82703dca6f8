// The billing example in the test kit.
#include <gmock/gmock.h>

#include <tandem/test_kit.hpp>

#include "examples/billing/messages.hpp"

extern "C" const tandem::abi::Module* tested_billing_example();

namespace billing {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t meters = 100;

std::string meter(std::uint32_t number) {
    return "meter/" + std::to_string(number);
}

// Pledges pour in across the deadline, and a box dies just before it.
TEST(InTheKit, AnEventCountsExactlyThePledgesThatMetersTook) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
        tandem::TestCluster cluster(tested_billing_example, {.seed = seed});
        cluster.set_table("tariffs", Tariffs{{{"home", 31}}, 150});
        for (std::uint32_t number = 0; number < meters; ++number) cluster.submit(meter(number), Connect{"home"});
        cluster.run_until_saved();
        cluster.submit("event/evening", Call{2s});
        cluster.run_for(1900ms);
        Report taken;
        for (std::uint32_t number = 0; number < meters; ++number) {
            if (!cluster.call<Receipt>(meter(number), Pledge{number}).counts) continue;
            taken = {taken.meters + 1, taken.watts + number};
            if (number == seed) cluster.kill(cluster.primary_of(meter(number)));
        }
        cluster.run_for(5s);

        const std::vector<Report> reports = cluster.output<Report>("event/evening");
        ASSERT_EQ(reports.size(), 1) << seed;
        EXPECT_GT(taken.meters, 0) << seed;
        EXPECT_LT(taken.meters, meters) << seed;
        EXPECT_EQ(reports[0].meters, taken.meters) << seed;
        EXPECT_EQ(reports[0].watts, taken.watts) << seed;
    }
}

TEST(InTheKit, AMeterWithoutAPriceParks) {
    tandem::TestCluster cluster(tested_billing_example);
    cluster.submit("meter/1", Connect{"home"});
    cluster.submit("meter/1", Reading{1000});
    cluster.run_until_saved();
    EXPECT_THAT(cluster.why_parked("meter/1"), testing::Optional(testing::HasSubstr("no plan named \"home\"")));
    EXPECT_THAT([&] { cluster.set_table("tarifs", Tariffs{}); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("the module has: tariffs")));
}

}  // namespace
}  // namespace billing
