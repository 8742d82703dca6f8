// An operator lists and cancels a wait whose timer is due, and lies in the mail for lack of time.
#include "runtime/versions.hpp"

namespace tandem::rig::cancelled_waits {
namespace {

struct Begin {
    std::string other;
};
TANDEM_FIELDS(Begin, other)
struct Query {
    bool is_slow = false;
};
TANDEM_FIELDS(Query, is_slow)
struct Burden {
    std::string other;
};
TANDEM_FIELDS(Burden, other)

// It asks again until it is cancelled.
struct Poller {
    int timeouts = 0;
    int cancellations = 0;

    static void on(Context& context, const Begin& begin) { context.ask(begin.other, Query{}, 1ms, begin); }
    static void on(Context& context, const Burden& burden) { context.send(burden.other, Query{true}); }
    static void on(Context& /*context*/, const Query& query) { move_handler_clock(query.is_slow ? 60ms : 0ms); }
    void on(Context& context, Timeout timeout, const Begin& begin) {
        ++(timeout.was_cancelled ? cancellations : timeouts);
        if (!timeout.was_cancelled) context.ask(begin.other, Query{}, 1h, begin);
    }
};
TANDEM_FIELDS(Poller, timeouts, cancellations)

using AnAskWhoseTimeoutWaitsForItsTurn = testing::TestWithParam<Protocol>;
INSTANTIATE_TEST_SUITE_P(, AnAskWhoseTimeoutWaitsForItsTurn, testing::Values(protocol_of_0_7, newest_protocol));

TEST_P(AnAskWhoseTimeoutWaitsForItsTurn, IsListedAndCancelled) {
    Rig rig{version<plain<Poller, Begin, Query, Burden>>(), GetParam()};
    const std::string asker = name_on(0, 0, "p");
    const std::string other = name_on(1, 0, "p");
    rig.input(asker, Begin{other});
    rig.input(other, Burden{asker});
    rig.pass(1ms);
    ASSERT_EQ(rig.summary(asker).mail, GetParam() == protocol_of_0_7 ? 1 : 0);
    ASSERT_EQ(rig.state<Poller>(asker).timeouts, 0);

    EXPECT_EQ(std::get<answer::Waiting>(rig.ask(0, request::ListWaiting{.prefix = "p/", .limit = 10})).processes.size(),
              1U);
    EXPECT_TRUE(is<answer::Done>(rig.ask(request::Cancel{asker, rig.fresh_key()})));
    rig.work_off();
    EXPECT_EQ(rig.state<Poller>(asker).cancellations, 1);
    EXPECT_EQ(rig.state<Poller>(asker).timeouts, 0);
    EXPECT_TRUE(rig.snapshot_of(0, true) == rig.snapshot_of(0, false));
    EXPECT_THAT(rig.divergences, IsEmpty());
}

}  // namespace
}  // namespace tandem::rig::cancelled_waits
