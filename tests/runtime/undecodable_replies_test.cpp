// A reply that its asker cannot decode runs no handler, and so ends no ask, on any copy.
#include "runtime/versions.hpp"

namespace tandem::rig::undecodable {
namespace {

struct Begin {
    std::string other;
};
TANDEM_FIELDS(Begin, other)
struct Query {};
TANDEM_FIELDS(Query)
struct Purpose {};
TANDEM_FIELDS(Purpose)

struct Desk {
    int replies = 0;
    int timeouts = 0;

    static void on(Context& context, const Begin& begin) { context.ask(begin.other, Query{}, 5s, Purpose{}); }
    static void on(Context& context, const Query& /*query*/) { context.reply(AddEven{{1}}); }
    void on(Context& /*context*/, const AddEven& /*reply*/, const Purpose& /*purpose*/) { ++replies; }
    void on(Context& /*context*/, Timeout /*timeout*/, const Purpose& /*purpose*/) { ++timeouts; }
};
TANDEM_FIELDS(Desk, replies, timeouts)

class UndecodableReply : public testing::TestWithParam<Protocol> {
protected:
    Rig rig{version<plain<Desk, Begin, Query, AddEven, Purpose>>(), GetParam()};
    const std::string asker = name_on(0, 0, "p");
};

TEST_P(UndecodableReply, LeavesItsAskOpen) {
    rig.input(asker, Begin{name_on(1, 0, "p")});
    ASSERT_NE(rig.summary(asker).parked, std::nullopt);
    EXPECT_TRUE(rig.snapshot_of(0, true) == rig.snapshot_of(0, false));
    rig.ask(request::Resume{asker, true, rig.fresh_key()});
    rig.pass(6s);
    EXPECT_EQ(rig.state<Desk>(asker).timeouts, 1);
    EXPECT_THAT(rig.divergences, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(BeforeAndAfterAnUpgrade, UndecodableReply, testing::Values(oldest_protocol, newest_protocol));

}  // namespace
}  // namespace tandem::rig::undecodable
