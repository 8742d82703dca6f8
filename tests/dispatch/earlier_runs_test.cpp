// A gateway that has restarted must not take an answer for its earlier run to be that of a new call.
#include <gmock/gmock.h>

#include <random>

#include "rig.hpp"

namespace tandem {
namespace {

// Every answer that a run has been owed comes to each later run, while that has a call open.
TEST(EarlierRuns, OfAGatewayHaveNoAnswerThatALaterOneBelieves) {
    constexpr int runs = 1000;
    constexpr RequestId ids_of_a_run = RequestId{1} << 20U << Attempts::bits;
    std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
    std::vector<RequestId> firsts;
    const auto outcomes = std::make_shared<Outcomes>();
    for (int run = 0; run < runs; ++run) {
        const RequestId first = first_request_id(random());
        Calls calls(1, first);
        ASSERT_TRUE(calls.send_input({"meter/1", producer_id("p"), 1, "body"}, outcomes, run));
        const auto has_used_it = [&](RequestId earlier) { return first - earlier < ids_of_a_run; };
        if (std::ranges::any_of(firsts, has_used_it)) calls.on_answer(first, answer::Saved{});
        firsts.push_back(first);
    }
    EXPECT_THAT(outcomes->seen, testing::IsEmpty());
}

}  // namespace
}  // namespace tandem
