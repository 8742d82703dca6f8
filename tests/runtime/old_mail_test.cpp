// Mail that a parked process has kept since before an upgrade.
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

struct Doorman {
    std::string last_caller;
    void on(Context& context, const Report& /*knock*/) { last_caller = context.caller(); }
};
TANDEM_FIELDS(Doorman, last_caller)

void define_doorman(Types& types) {
    types.process<Doorman, Report>("doorman");
}

// The gateways of 0.5.1 logged the same bytes whichever token had sent an input.
TEST(OldMail, IsNotResumedUntilItsCallerIsNamed) {
    Rig rig(add_test_module(&module_entry<&define_doorman>), oldest_protocol);
    const std::string name = name_on(0, 0, "doorman");
    rig.input(name, Report{});
    rig.log(0, event::Divergence{name, "it parks"});
    rig.input(name, Report{});
    rig.log(0, event::UseProtocol{newest_protocol});
    const auto resume = [&] {
        Buffer command;
        wire::put_frame<request::Any>(command, request::Resume{name, false, rig.fresh_key()});
        return rig.ask(request::Guarded{.process = name, .command = command.view()});
    };
    EXPECT_THAT(std::string(std::get<answer::Refused>(resume()).detail), HasSubstr("--caller"));
    ASSERT_EQ(rig.summary(name).events, 1);
    rig.ask(request::NameCaller{name, "admin"});
    EXPECT_TRUE(is<answer::Done>(resume()));
    ASSERT_EQ(rig.summary(name).events, 2);
    EXPECT_EQ(rig.state<Doorman>(name).last_caller, "admin");
}

}  // namespace
}  // namespace tandem::rig
