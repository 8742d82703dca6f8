#include "module/schema/enums.hpp"

#include "schema/samples.hpp"

namespace samples {
namespace {

using testing::AllOf;
using testing::HasSubstr;

template <class Position>
struct Switch {
    Position position{};
    std::vector<Position> history;
    std::map<Position, std::int32_t> counts;
};

enum class Two : std::uint8_t { open, closed };
enum class Three : std::uint8_t { unknown, open, closed };
enum Unscoped { before = -128, after = 1023 };
enum class Rights : std::uint32_t { read = 1, write = 2, run = 4 };
enum class MoreRights : std::uint32_t { list = 1, read = 2, write = 4, run = 1U << 31U };
enum class Far : std::int32_t { near, far = 5000 };
enum class Serial : std::uint16_t {};

TANDEM_FIELDS(Switch<Two>, position, history, counts)
TANDEM_FIELDS(Switch<Three>, position, history, counts)
TANDEM_FIELDS(Switch<Unscoped>, position, history, counts)
TANDEM_FIELDS(Switch<Rights>, position, history, counts)
TANDEM_FIELDS(Switch<MoreRights>, position, history, counts)
TANDEM_FIELDS(Switch<Far>, position, history, counts)
TANDEM_FIELDS(Switch<Serial>, position, history, counts)

// The encoded value, or the problem.
template <class To, class From>
std::string converted(const Switch<From>& value) {
    const Schema from = schema_of<Switch<From>>();
    const Schema to = schema_of<Switch<To>>();
    Buffer out;
    const Problem problem =
        transcode(from, from.processes()[0].state, encode_value(value), to, to.processes()[0].state, out);
    return problem.value_or(std::string(out.view()));
}

template <class Position>
std::string parsed(std::string_view json) {
    const Schema schema = schema_of<Nothing, Switch<Position>>();
    Buffer out;
    const Problem problem = message_from_json(schema, schema.messages()[0], json, out);
    return problem.value_or(std::string(out.view()));
}

TEST(Enums, EnumeratorsAreMatchedByName) {
    EXPECT_EQ(converted<Three>(Switch<Two>{Two::closed, {Two::open, Two::closed}, {{Two::open, 7}}}),
              encode_value(Switch<Three>{Three::closed, {Three::open, Three::closed}, {{Three::open, 7}}}));
    EXPECT_EQ(converted<Two>(Switch<Three>{Three::closed}), encode_value(Switch<Two>{Two::closed}));
    EXPECT_THAT(converted<Two>(Switch<Three>{Three::open, {Three::unknown}}),
                HasSubstr("history[0]: it holds unknown"));
}

TEST(Enums, FlagsAreMatchedOneByOne) {
    EXPECT_EQ(converted<MoreRights>(Switch<Rights>{Rights{5}}),
              encode_value(Switch<MoreRights>{MoreRights{2U | 1U << 31U}}));
    EXPECT_THAT(converted<Rights>(Switch<MoreRights>{MoreRights{3}}), HasSubstr("it holds 3"));
}

TEST(Enums, ANumberWithNoNameIsNeverGivenOne) {
    EXPECT_EQ(converted<Three>(Switch<Two>{Two{9}}), encode_value(Switch<Three>{Three{9}}));
    EXPECT_THAT(converted<Three>(Switch<Two>{Two{2}}), HasSubstr("it holds 2"));
}

TEST(Enums, AnOperatorForEveryEnumDoesNotTurnAPlainOneIntoFlags) {
    const auto with_or = [](std::vector<description::Enumerator> all) { return Enum{0, "Mode", std::move(all), true}; };
    const Enum modes = with_or({{"manual", 0}, {"remote", 1}, {"local", 2}, {"locked", 3}});
    const Enum shifted = with_or({{"test", 0}, {"manual", 1}, {"remote", 2}, {"local", 3}, {"locked", 4}});
    EXPECT_EQ(renumber(modes, shifted, 0), 1);
    EXPECT_EQ(renumber(modes, shifted, 3), 4);
    EXPECT_EQ(renumber(shifted, modes, 3), 2);
    EXPECT_EQ(renumber(shifted, modes, 0), std::nullopt);

    const Enum rights = with_or({{"none", 0}, {"read", 1}, {"write", 2}, {"all", 3}});
    EXPECT_EQ(renumber(rights, with_or({{"none", 0}, {"read", 1}, {"write", 2}, {"run", 4}, {"all", 7}}), 3), 3);
}

TEST(Enums, AUnionOfFlagsDoesNotKeepItsNumberWhileTheyMove) {
    const Enum masked{0, "Mode", {{"manual", 1}, {"remote", 2}, {"local", 4}, {"by_hand", 5}}};
    const Enum moved{0, "Mode", {{"test", 1}, {"manual", 2}, {"remote", 4}, {"local", 8}, {"by_hand", 10}}};
    const Enum grown{0, "Mode", {{"manual", 1}, {"remote", 2}, {"local", 4}, {"by_hand", 5}, {"test", 8}}};
    EXPECT_EQ(renumber(masked, moved, 6), std::nullopt);
    EXPECT_EQ(renumber(masked, grown, 6), 6);
}

TEST(Enums, AHookThatMissesByItsEnumIsNotPassedByInSilence) {
    const Schema next = schema_of<Switch<Three>>([](detail::Describer& describer, Process& process) {
        describer.module().enums[0].name = detail::qualified_name<Two>();
        process.upgrades_from.push_back(process.state);
    });
    EXPECT_THAT(check_upgrade(schema_of<Switch<Two>>(), next).value_or(""), HasSubstr("the hook would not run"));
}

TEST(Enums, InputsTakeNamesAndRefuseUnknownNumbers) {
    EXPECT_EQ(parsed<Two>(R"({"position":"closed","history":[1,"open"],"counts":{"0":4,"closed":3}})"),
              encode_message(Switch<Two>{Two::closed, {Two::closed, Two::open}, {{Two::open, 4}, {Two::closed, 3}}}));
    EXPECT_EQ(parsed<Unscoped>(R"({"position":"before","history":["after"]})"),
              encode_message(Switch<Unscoped>{before, {after}}));
    EXPECT_THAT(parsed<Two>(R"({"position":"ajar"})"), AllOf(HasSubstr("has no \"ajar\""), HasSubstr("open, closed")));
    EXPECT_THAT(parsed<Two>(R"({"position":2})"), HasSubstr("has no number 2"));
    EXPECT_THAT(parsed<Two>(R"({"counts":{"2":1}})"), HasSubstr("has no number 2"));

    const Schema schema = schema_of<Nothing, Switch<Two>>();
    EXPECT_THAT(validate_input(schema, schema.processes()[0], encode_message(Switch<Two>{{}, {Two{7}}})).value_or(""),
                HasSubstr("has no number 7"));
}

TEST(Enums, InputsStillTakeFlagsSerialsAndEnumeratorsThatCannotBeFound) {
    EXPECT_EQ(parsed<Rights>(R"({"position":3})"), encode_message(Switch<Rights>{Rights{3}}));
    EXPECT_EQ(parsed<Serial>(R"({"position":3})"), encode_message(Switch<Serial>{Serial{3}}));
    EXPECT_EQ(parsed<Far>(R"({"position":5000})"), encode_message(Switch<Far>{Far::far}));
}

TEST(Enums, AnOldRecordIsShownWithTheCurrentNumbers) {
    const Schema old = schema_of<Nothing, Switch<Three>>();
    const Schema current = schema_of<Switch<Two>>([](detail::Describer& describer, Process& /*process*/) {
        describer.module().enums[0].name = detail::qualified_name<Three>();
    });
    const std::string record = encode_message(Switch<Three>{Three::closed, {Three::unknown}, {{Three::open, 7}}});
    Buffer out;
    ASSERT_EQ(message_to_json(old, record, out, &current), std::nullopt);
    EXPECT_THAT(out.view(), HasSubstr(R"({"position":1,"history":["unknown"],"counts":{"0":7}})"));
}

TEST(Enums, AnOldRecordKeepsItsMeaningWhenItsEnumIsRenamedOrGone) {
    const Schema old = schema_of<Switch<Two>>();
    const auto shown_under = [&](const Schema& current) {
        Buffer out;
        EXPECT_EQ(value_to_json(old, old.processes()[0].state, encode_value(Switch<Two>{Two::closed}), out, &current),
                  std::nullopt);
        return std::string(out.view());
    };
    EXPECT_THAT(shown_under(schema_of<Switch<Three>>()), HasSubstr(R"("position":2)"));
    EXPECT_THAT(shown_under(schema_of<Nothing>()), HasSubstr(R"("position":"closed")"));
}

}  // namespace
}  // namespace samples
