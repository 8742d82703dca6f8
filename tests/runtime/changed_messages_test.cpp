// After a deploy that was accepted, every timer, watch, reply and table comes through with its meaning.
#include "runtime/versions.hpp"

namespace tandem::rig {
namespace {

using ChangedMessage = Versions;

struct Begin {
    std::string other;
};
TANDEM_FIELDS(Begin, other)

// Only digits can be loaded.
struct Amount {
    std::string digits = "0";
};

}  // namespace
}  // namespace tandem::rig

template <>
struct tandem::SavedAs<tandem::rig::Amount> {
    static std::string save(const rig::Amount& amount) { return amount.digits; }
    static rig::Amount load(const std::string& text) { return {std::to_string(std::stoi(text))}; }
};

namespace tandem::rig {
namespace {

// Versions of one message, each with what a Repeater notes of it.
namespace first {
struct Shed {
    std::uint8_t level = 1;
    [[nodiscard]] int noted() const { return level; }
};
TANDEM_FIELDS(Shed, level)
}  // namespace first

namespace second {
struct Shed {
    std::uint8_t level = 1;
    std::string rebate;
    [[nodiscard]] int noted() const { return level; }
};
TANDEM_FIELDS(Shed, level, rebate)
}  // namespace second

namespace third {
struct Shed {
    std::uint8_t level = 0;
    std::string rebate;
    int restore = 0;
    void upgrade(const auto& earlier) { restore = 500 * earlier.level; }
    [[nodiscard]] int noted() const { return restore; }
};
TANDEM_FIELDS(Shed, level, rebate, restore)
}  // namespace third

namespace named {
enum class Level : std::uint8_t { low, high };
struct Shed {
    Level level{};
    void upgrade(const first::Shed& earlier) { level = earlier.level == 1 ? Level::low : Level::high; }
    [[nodiscard]] int noted() const { return level == Level::low ? 10 : 20; }
};
TANDEM_FIELDS(Shed, level)
}  // namespace named

namespace priced {
struct Shed {
    std::uint8_t level = 1;
    Amount rebate;
    [[nodiscard]] int noted() const { return level; }
};
TANDEM_FIELDS(Shed, level, rebate)
}  // namespace priced

template <class Shed>
struct Repeater {
    int noted = 0;
    static void on(Context& context, const Begin& /*begin*/) { context.every(1s, Shed{}); }
    void on(Context& /*context*/, const Shed& shed) { noted = shed.noted(); }
};
TANDEM_FIELDS(Repeater<first::Shed>, noted)
TANDEM_FIELDS(Repeater<second::Shed>, noted)
TANDEM_FIELDS(Repeater<third::Shed>, noted)
TANDEM_FIELDS(Repeater<named::Shed>, noted)
TANDEM_FIELDS(Repeater<priced::Shed>, noted)

template <class Shed, class... Earlier>
void repeats(Types& types) {
    plain<Repeater<Shed>, Begin, Shed>(types);
    (types.message<Shed>().template upgrade_from<Earlier>(), ...);
}

TEST_F(ChangedMessage, ATimerGoesThroughAHookFromAnIntegerToAnEnum) {
    deploy(version<repeats<first::Shed>>());
    rig.input(p, Begin{});
    ASSERT_EQ(deploy(version<repeats<named::Shed, first::Shed>>()), "");
    rig.pass(2s);
    EXPECT_EQ(rig.state<Repeater<named::Shed>>(p).noted, 10);
}

TEST_F(ChangedMessage, AnOldTimerCannotPassByAHook) {
    deploy(version<repeats<first::Shed>>());
    rig.input(p, Begin{});
    ASSERT_EQ(deploy(version<repeats<second::Shed>>()), "");
    EXPECT_THAT(check(version<repeats<third::Shed, second::Shed>>()), HasSubstr("would pass by an upgrade hook"));
    ASSERT_EQ(deploy(version<repeats<third::Shed, first::Shed, second::Shed>>()), "");
    rig.pass(2s);
    EXPECT_EQ(rig.state<Repeater<third::Shed>>(p).noted, 500);
    EXPECT_THAT(check(version<repeats<third::Shed>>()), HasSubstr("would pass by an upgrade hook"));
    EXPECT_EQ(check(version<repeats<second::Shed>>(), {"Shed.restore"}), "");
}

TEST_F(ChangedMessage, ATimerThatCannotBeDecodedIsDiscardedOnlyOnRequest) {
    deploy(version<repeats<second::Shed>>());
    rig.input(p, Begin{});
    EXPECT_THAT(check(version<repeats<priced::Shed>>()), HasSubstr("SavedAs::load threw. --drop Shed"));
    ASSERT_EQ(deploy(version<repeats<priced::Shed>>(), {"Shed"}), "");
    rig.pass(2s);
    EXPECT_FALSE(rig.summary(p).parked);
}

template <class Table>
void has_table(Types& types) {
    repeats<first::Shed>(types);
    types.table<Table>("t");
}

TEST_F(ChangedMessage, ATableThatCannotBeLoadedIsNeitherCarriedOverNorSet) {
    deploy(version<has_table<second::Shed>>());
    ASSERT_TRUE(is<answer::Done>(rig.ask(0, request::SetTable{"t", 1, encode_message(second::Shed{})})));
    rig.pass(1s);
    EXPECT_THAT(check(version<has_table<priced::Shed>>()), HasSubstr("--drop t would discard"));
    ASSERT_EQ(deploy(version<has_table<priced::Shed>>(), {"t"}), "");
    EXPECT_THAT(refusal(rig.ask(0, request::SetTable{"t", 3, encode_message(priced::Shed{1, {"x"}})})),
                HasSubstr("cannot be loaded"));
    EXPECT_TRUE(is<answer::Done>(rig.ask(0, request::SetTable{"t", 3, encode_message(priced::Shed{1, {"3"}})})));
}

TEST_F(ChangedMessage, OfTwoThatSetATableToTheSameValueOnOneVersionOnlyOneSucceeds) {
    deploy(version<has_table<second::Shed>>());
    const std::string value = encode_message(second::Shed{});
    const request::SetTableOnce one{{"t", 1, value}, 1};
    const request::SetTableOnce other{one.set, 2};
    for (int round = 0; round < 2; ++round) {
        EXPECT_TRUE(is<answer::Done>(rig.ask(0, one)));
        EXPECT_TRUE(is<answer::NotFound>(rig.ask(0, other)));
        rig.pass(1s);
    }
    EXPECT_TRUE(is<answer::Done>(rig.ask(0, request::SetTableOnce{{"t", 2, value}, 3})));
    rig.pass(1s);
    EXPECT_TRUE(is<answer::Done>(rig.ask(0, one)));
}

TEST_F(ChangedMessage, ATableThatWouldEscapeACheckWaitsForTheDeploy) {
    deploy(version<has_table<second::Shed>>());
    ASSERT_EQ(check(version<has_table<priced::Shed>>()), "");
    EXPECT_TRUE(is<answer::Done>(rig.ask(0, request::SetTable{"t", 1, encode_message(second::Shed{1, "3"})})));
    rig.pass(1s);
    const std::string unfit = encode_message(second::Shed{1, "x"});
    EXPECT_TRUE(is<answer::Busy>(rig.ask(0, request::SetTable{"t", 2, unfit})));
    rig.pass(15s);
    EXPECT_TRUE(is<answer::Done>(rig.ask(0, request::SetTable{"t", 2, unfit})));
}

TEST_F(ChangedMessage, ASecondCheckLetsNoTableEscapeTheFirst) {
    deploy(version<has_table<second::Shed>>());
    ASSERT_EQ(check(version<has_table<priced::Shed>>()), "");
    ASSERT_EQ(check(version<has_table<third::Shed>>()), "");
    EXPECT_TRUE(is<answer::Busy>(rig.ask(0, request::SetTable{"t", 1, encode_message(second::Shed{1, "x"})})));
}

struct Query {};
TANDEM_FIELDS(Query)
struct Tallied {};
TANDEM_FIELDS(Tallied)
struct NoAnswer {};
TANDEM_FIELDS(NoAnswer)

struct Waiter {
    static void on(Context& context, const Begin& /*begin*/) { context.after(1s, NoAnswer{}); }
    void on(Context& /*context*/, const NoAnswer& /*timer*/) {}
};
TANDEM_FIELDS(Waiter)

template <bool Asks>
struct Collector {
    int totals = 0;
    static void on(Context& context, const Begin& begin) {
        if constexpr (Asks) context.ask(begin.other, Query{}, 1h, NoAnswer{});
    }
    static void on(Context& context, const Query& /*query*/) { context.reply(Tallied{}); }
    void on(Context& /*context*/, const Tallied& /*total*/) { ++totals; }
    void on(Context& /*context*/, Timeout /*timeout*/, const NoAnswer& /*purpose*/) requires Asks {}
};
TANDEM_FIELDS(Collector<true>, totals)
TANDEM_FIELDS(Collector<false>, totals)

constexpr auto asks = &plain<Collector<true>, Begin, Query, Tallied, NoAnswer>;
constexpr auto asks_too = &plain<Collector<true>, Begin, Query, NoAnswer, Tallied>;
constexpr auto never_asks = &plain<Collector<false>, Begin, Query, Tallied>;
constexpr auto never_asks_either = &plain<Collector<false>, Begin, Tallied, Query>;

TEST_F(ChangedMessage, ATimerWhoseTypeBecomesAPurposeIsDiscardedOnlyOnRequest) {
    deploy(version<plain<Waiter, Begin, NoAnswer>>());
    EXPECT_THAT(check(version<asks>()), HasSubstr("--drop NoAnswer"));
    rig.input(p, Begin{});
    ASSERT_EQ(deploy(version<asks>(), {"NoAnswer"}), "");
    EXPECT_THAT(check(version<asks_too>()), HasSubstr("only as part of an ask"));
    rig.pass(2s);
    EXPECT_FALSE(rig.summary(p).parked);
}

TEST_F(ChangedMessage, AReplyOutlastsThePurposeOfItsAsk) {
    deploy(version<asks>());
    rig.stopped = {1};
    rig.input(p, Begin{q});
    ASSERT_EQ(deploy(version<never_asks>(), {"NoAnswer"}), "");
    rig.stopped.clear();
    rig.pass(1s);
    EXPECT_EQ(rig.state<Collector<false>>(p).totals, 1);
    EXPECT_EQ(check(version<never_asks_either>()), "") << "the ask has not ended";
}

struct Watcher {
    static void on(Context& context, const Begin& begin) { context.watch(begin.other); }
    void on(Context& /*context*/, const Exited& /*exited*/) {}
};
TANDEM_FIELDS(Watcher)

TEST_F(ChangedMessage, AWatchNeedsItsDropInEveryLaterDeploy) {
    deploy(version<plain<Watcher, Begin>>());
    rig.input(p, Begin{q});
    ASSERT_EQ(deploy(version<never_asks>(), {"Exited"}), "");
    EXPECT_THAT(check(version<never_asks_either>()), HasSubstr("a watch of " + p));
    EXPECT_EQ(check(version<never_asks_either>(), {"Exited"}), "");
}

template <bool Hears>
struct Sender {
    static void on(Context& context, const Begin& begin) { context.send(begin.other, Query{}); }
    void on(Context& /*context*/, const Query& /*query*/) {}
    void on(Context& /*context*/, const Undelivered& /*returned*/) requires Hears {}
};
TANDEM_FIELDS(Sender<false>)
TANDEM_FIELDS(Sender<true>)

template <bool Hears>
void sends(Types& types) {
    types.process<Sender<Hears>, Begin, Query>("p").template starts_on<Begin>();
}

TEST_F(ChangedMessage, AReturnedMessageDoesNotSwitchAShardEarly) {
    deploy(version<sends<false>>());
    rig.ask(0, request::Prepare{version<sends<true>>(), ++deploys});
    rig.input(p, Begin{q});
    rig.pass(1s);
    EXPECT_EQ(std::get<answer::Modules>(rig.ask(0, request::WhichModules{})).current, version<sends<false>>());
}

}  // namespace
}  // namespace tandem::rig
