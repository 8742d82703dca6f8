// A late reply that the compiler could not foresee, because it would have gone to an ordinary handler.
#include <gmock/gmock.h>

#include <tandem/tandem.hpp>
#include <tandem/test_kit.hpp>

namespace unforeseen {

using namespace std::chrono_literals;
using tandem::Context;

struct Begin {};
TANDEM_FIELDS(Begin)
struct Charge {};
TANDEM_FIELDS(Charge)
struct Due {
    tandem::Asker asker;
};
TANDEM_FIELDS(Due, asker)
struct Receipt {};
TANDEM_FIELDS(Receipt)

struct Shop {
    int receipts = 0;

    static void on(Context& ctx, const Begin& /*begin*/) { ctx.ask("shop/bank", Charge{}, 1s, Begin{}); }
    static void on(Context& /*ctx*/, tandem::Timeout /*timeout*/, const Begin& /*purpose*/) {}
    static void on(Context& ctx, const Charge& /*charge*/) { ctx.after(5s, Due{ctx.defer()}); }
    static void on(Context& ctx, const Due& due) { ctx.reply(due.asker, Receipt{}); }
    void on(Context& /*ctx*/, const Receipt& /*receipt*/) { ++receipts; }
};
TANDEM_FIELDS(Shop, receipts)

void define(tandem::Types& types) {
    types.process<Shop, Begin, Charge, Due, Receipt>("shop", tandem::ignoring<tandem::Late<Due>>);
}

TEST(LateReply, ThatNothingAllowsForParksItsAsker) {
    tandem::TestCluster cluster(&tandem::module_entry<define>);
    cluster.submit("shop/a", Begin{});
    cluster.run_for(20s);
    EXPECT_THAT(cluster.why_parked("shop/a"),
                testing::Optional(testing::HasSubstr("no handler for tandem::Late<Receipt>")));
    EXPECT_EQ(cluster.state<Shop>("shop/a").receipts, 0);
}

}  // namespace unforeseen
