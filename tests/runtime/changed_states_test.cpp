// A deploy carries a state over with its meaning, or is refused.
#include "runtime/versions.hpp"

namespace tandem::rig {
namespace {

using ChangedState = Versions;

struct Touch {};
TANDEM_FIELDS(Touch)

enum class SwitchPosition : std::uint8_t { open, closed, unknown };

struct Coded {
    std::uint8_t position = 1;  // Open.
    void on(Context& /*context*/, const Touch& /*touch*/) {}
};
TANDEM_FIELDS(Coded, position)

struct Named {
    SwitchPosition position = SwitchPosition::unknown;
    void upgrade(const Coded& coded) {
        position = coded.position == 1 ? SwitchPosition::open : SwitchPosition::unknown;
    }
    void on(Context& /*context*/, const Touch& /*touch*/) {}
};
TANDEM_FIELDS(Named, position)

void named_again(Types& types) {
    hooked<Named, Coded, Touch>(types);
}

TEST_F(ChangedState, AHookFromAnIntegerToAnEnumIsNeededAndRunsOnce) {
    deploy(version<plain<Coded, Touch>>());
    rig.input(p, Touch{});
    EXPECT_THAT(check(version<plain<Named, Touch>>()), HasSubstr("position was an integer and is now an enum"));
    ASSERT_EQ(deploy(version<hooked<Named, Coded, Touch>>()), "");
    ASSERT_EQ(deploy(version<named_again>()), "");
    EXPECT_EQ(rig.state<Named>(p).position, SwitchPosition::open);

    EXPECT_THAT(check(version<plain<Coded, Touch>>()), HasSubstr("position was an enum and is now an integer"));
    ASSERT_EQ(deploy(version<plain<Coded, Touch>>(), {"Named.position"}), "");
    EXPECT_EQ(rig.state<Coded>(p).position, Coded().position);
}

struct Replier {
    SwitchPosition position = SwitchPosition::open;
    static void on(Context& context, const Touch& touch) { context.reply(touch); }
};
TANDEM_FIELDS(Replier, position)

TEST_F(ChangedState, AnAnswerWithAMessageNamesTheModuleThatNumbersIt) {
    const ModuleHash module = version<plain<Replier, Touch>>();
    deploy(module);
    rig.input(p, Touch{});
    Buffer first_frame;
    wire::put_frame<answer::Any>(first_frame, answer::Switched{module, deploys});
    EXPECT_TRUE(rig.heard.back().payload.starts_with(first_frame.view()));
}

struct Watts {
    std::int64_t power = 5;
    void on(Context& /*context*/, const Touch& /*touch*/) {}
};
TANDEM_FIELDS(Watts, power)

struct Milliwatts {
    std::int64_t power = 0;
    std::string note;
    void upgrade(const Watts& watts) { power = 1000 * watts.power; }
    void on(Context& /*context*/, const Touch& /*touch*/) {}
};
TANDEM_FIELDS(Milliwatts, power, note)

TEST_F(ChangedState, ARollbackPastAHookIsRefusedThoughEveryFieldKeptItsName) {
    deploy(version<plain<Watts, Touch>>());
    rig.input(p, Touch{});
    ASSERT_EQ(deploy(version<hooked<Milliwatts, Watts, Touch>>()), "");
    EXPECT_THAT(check(version<plain<Watts, Touch>>()), HasSubstr("a hook for the way back"));
    EXPECT_EQ(check(version<plain<Watts, Touch>>(), {"Watts"}), "");
}

int hook_runs = 0;

struct Counting {
    static void upgrade(const Watts& /*watts*/) { ++hook_runs; }
    void on(Context& /*context*/, const Touch& /*touch*/) {}
};
TANDEM_FIELDS(Counting)

TEST_F(ChangedState, ACheckThatIsSentAgainIsNotRunAgain) {
    deploy(version<plain<Watts, Touch>>());
    rig.input(p, Touch{});
    Buffer payload;
    wire::put_frame<request::Any>(payload, request::Check{version<hooked<Counting, Watts, Touch>>()});
    const event::Request request{.id = 1'000'000, .payload = payload.view()};
    rig.log(0, request);
    restart_from_snapshots();
    ASSERT_GT(std::exchange(hook_runs, 0), 0);
    rig.log(0, request);
    EXPECT_EQ(hook_runs, 0);
    EXPECT_THAT(rig.answers_to(request.id), SizeIs(2));
}

template <class Value>
struct Holder {
    Value value{};
    void on(Context& /*context*/, const Touch& /*touch*/) {
        if constexpr (requires { typename Value::key_type; }) value = {{-1, 9000}, {1, 40}};
    }
};

struct BySize {
    bool operator()(int one, int other) const { return one * one < other * other; }
};
using Totals = std::map<int, int>;
using TotalsDownwards = std::map<int, int, std::greater<>>;
using TotalsBySize = std::map<int, int, BySize>;

TANDEM_FIELDS(Holder<Time>, value)
TANDEM_FIELDS(Holder<LocalTime>, value)
TANDEM_FIELDS(Holder<Totals>, value)
TANDEM_FIELDS(Holder<TotalsDownwards>, value)
TANDEM_FIELDS(Holder<TotalsBySize>, value)

TEST_F(ChangedState, ATimeInUtcDoesNotPassForALocalOne) {
    deploy(version<plain<Holder<Time>, Touch>>());
    EXPECT_THAT(check(version<plain<Holder<LocalTime>, Touch>>()), HasSubstr("in UTC and is now a local time"));
}

TEST_F(ChangedState, AMapLosesEntriesToANewOrderOnlyOnRequest) {
    deploy(version<plain<Holder<Totals>, Touch>>());
    rig.input(p, Touch{});
    EXPECT_EQ(check(version<plain<Holder<TotalsDownwards>, Touch>>()), "");
    const std::string refused = check(version<plain<Holder<TotalsBySize>, Touch>>());
    ASSERT_THAT(refused, HasSubstr("would lose 1 of its 2 entries"));
    EXPECT_EQ(check(version<plain<Holder<TotalsBySize>, Touch>>(), {refused.substr(refused.rfind(' ') + 1)}), "");
}

struct Emitter {
    static void on(Context& context, const Touch& touch) { context.emit(touch); }
};
TANDEM_FIELDS(Emitter)

void keeps_a_day(Types& types) {
    types.process<Emitter, Touch>("p").keep_output_for(24h);
}

TEST_F(ChangedState, KeptOutputIsCutShortOnlyOnRequest) {
    deploy(version<keeps_a_day>());
    EXPECT_EQ(check(version<plain<Emitter, Touch>>()), "");
    rig.input(p, Touch{});
    EXPECT_THAT(check(version<plain<Emitter, Touch>>()), HasSubstr("--drop p.output"));
    rig.serve(1h);
    EXPECT_THAT(check(version<plain<Emitter, Touch>>()), HasSubstr("--drop p.output"));
    EXPECT_EQ(deploy(version<plain<Emitter, Touch>>(), {"p.output"}), "");
    EXPECT_EQ(check(version<keeps_a_day>()), "");
}

struct Bill {};
TANDEM_FIELDS(Bill)

// Modules that are linked into one program share what they emit, so this one knows its record by accepting it.
struct Biller {
    void on(Context& /*context*/, const Bill& /*bill*/) {}
};
TANDEM_FIELDS(Biller)

TEST_F(ChangedState, AConsumerIsCutOffFromItsRecordsOnlyOnRequest) {
    deploy(version<plain<Biller, Bill>>());
    rig.ask(0, request::PutConsumer{{.name = "billing", .prefix = "p/", .types = {"Bill"}}});
    EXPECT_THAT(check(version<plain<Emitter, Touch>>()), HasSubstr("--drop billing.Bill"));
    EXPECT_EQ(check(version<plain<Emitter, Touch>>(), {"billing.Bill"}), "");
}

TEST_F(ChangedState, AConsumerThatWouldEscapeTheCheckIsRefused) {
    deploy(version<plain<Biller, Bill>>());
    const ModuleHash next = version<plain<Emitter, Touch>>();
    const request::PutConsumer put{{.name = "billing", .prefix = "p/", .types = {"Bill"}}};
    ASSERT_EQ(check(next), "");
    EXPECT_THAT(refusal(rig.ask(0, put)), HasSubstr("no message named Bill"));
    rig.ask(0, request::KeepCheck{next, false});
    EXPECT_TRUE(is<answer::Done>(rig.ask(0, put)));
}

TEST_F(ChangedState, AStateThatChangesAfterTheCheckDoesNotPark) {
    deploy(version<plain<Holder<Totals>, Touch>>());
    const ModuleHash next = version<plain<Holder<TotalsBySize>, Touch>>();
    ASSERT_EQ(check(next), "");
    EXPECT_TRUE(is<answer::Busy>(rig.input(p, Touch{})));
    prepare(next);
    rig.ask(0, request::Switch{next, deploys});
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{p})));
    EXPECT_TRUE(is<answer::Saved>(rig.input(p, Touch{})));
    EXPECT_FALSE(rig.summary(p).parked);
}

struct Listed {
    std::vector<int> keys;
    void upgrade(const Holder<TotalsBySize>& earlier) {
        for (const auto& [key, total] : earlier.value) keys.push_back(key);
    }
    void on(Context& /*context*/, const Touch& /*touch*/) {}
};
TANDEM_FIELDS(Listed, keys)

TEST_F(ChangedState, AHookIsNotGivenFewerEntriesThanWereSaved) {
    deploy(version<plain<Holder<Totals>, Touch>>());
    rig.input(p, Touch{});
    EXPECT_THAT(check(version<hooked<Listed, Holder<TotalsBySize>, Touch>>()), HasSubstr("would lose entries"));
}

enum class Trip : std::uint8_t { overload = 1, fault };
enum class TripOrNone : std::uint8_t { none, overload, fault };

struct Set {
    std::uint8_t number = 0;
};
TANDEM_FIELDS(Set, number)

template <class Enum>
struct Breaker {
    Enum last{};
    void on(Context& /*context*/, const Set& set) { last = static_cast<Enum>(set.number); }
};
TANDEM_FIELDS(Breaker<Trip>, last)
TANDEM_FIELDS(Breaker<TripOrNone>, last)

TEST_F(ChangedState, EveryStateIsTriedIfAnEnumInItHasChanged) {
    deploy(version<plain<Breaker<Trip>, Set>>());
    for (const int place : {0, 1, 2})
        rig.input(name_on(0, place, "p"), Set{place == 1 ? std::uint8_t{0} : std::uint8_t{1}});
    EXPECT_THAT(check(version<plain<Breaker<TripOrNone>, Set>>()), HasSubstr("it holds 0"));
}

TEST_F(ChangedState, AnEnumTakesNoUnnamedNumberAfterTheCheck) {
    deploy(version<plain<Breaker<Trip>, Set>>());
    rig.input(p, Set{1});
    ASSERT_EQ(check(version<plain<Breaker<TripOrNone>, Set>>()), "");
    EXPECT_TRUE(is<answer::Busy>(rig.input(p, Set{0})));
}

}  // namespace
}  // namespace tandem::rig
