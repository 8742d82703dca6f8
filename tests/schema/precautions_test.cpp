// What a gateway refuses of a deploy from the two descriptions alone.
#include "module/schema/precautions.hpp"

#include <gmock/gmock.h>

#include "module/schema/comparison.hpp"
#include "schema/samples.hpp"

namespace samples::precautions {
namespace {

using detail::Describer;
using testing::HasSubstr;
using Names = std::vector<std::string>;

// The process "p", to which handlers may send each of its messages.
template <class State, class... Messages>
Schema module_of(const std::function<void(Describer&, Process&)>& adjust = [](auto&, auto&) {}) {
    Describer describer;
    Process process{.name = "p", .state = describer.type<State>(), .accepts = {describer.message<Messages>()...}};
    describer.module().sendable = {fingerprint_of<Messages>...};
    adjust(describer, process);
    describer.module().processes.push_back(process);
    describer.append_remarks();
    return Schema(encode_value(describer.module()));
}

std::string refusal(const Schema& running, const Schema& next, const Names& drops = {},
                    std::vector<ByteView> ran = {}) {
    ran.emplace_back(running.encoded());
    return check_precautions({running, next, drops, ran}).value_or("");
}

struct Counts {
    int days = 0;
    int fills = 0;
};
TANDEM_FIELDS(Counts, days, fills)

struct Swapped {
    int fills = 0;
    int days = 0;
};
TANDEM_FIELDS(Swapped, fills, days)

struct Totals {
    int days = 0;
    int fills = 0;
    int total = 0;
};
TANDEM_FIELDS(Totals, days, fills, total)

template <class Earlier>
void hook_from(Describer& describer, Process& process) {
    process.upgrades_from = {describer.type<Earlier>()};
}

TEST(Precautions, ANewHookForAStateMustRun) {
    const Schema running = module_of<Counts>();
    const Schema miscopied = module_of<Totals>(hook_from<Swapped>);
    EXPECT_EQ(refusal(running, module_of<Totals>(hook_from<Counts>)), "");
    EXPECT_THAT(refusal(running, miscopied), HasSubstr("the hook would not run"));
    EXPECT_EQ(refusal(running, miscopied, {"Swapped"}), "");
}

TEST(Precautions, AHookThatHasHadItsTurnStopsNeitherADeployNorARollback) {
    const Schema hooked = module_of<Totals>(hook_from<Counts>);
    EXPECT_EQ(refusal(hooked, module_of<Totals, Counts>(hook_from<Counts>)), "");
    EXPECT_EQ(refusal(module_of<Totals>(), hooked, {}, {hooked.encoded()}), "");
}

namespace old {
struct Alarm {
    int degrees = 0;
};
TANDEM_FIELDS(Alarm, degrees)
}  // namespace old

struct Alarm {
    int level = 0;
};
TANDEM_FIELDS(Alarm, level)

struct Warning {
    int level = 0;
};
TANDEM_FIELDS(Warning, level)

template <class Earlier>
void alarm_from(Describer& describer, Process& /*process*/) {
    const description::MessageHook hook{describer.type<Earlier>(), describer.message<Alarm>()};
    describer.module().message_hooks.push_back(hook);
}

TEST(Precautions, ANewHookForAMessageMustHaveOneToRunOn) {
    const Schema running = module_of<Counts, Alarm>();
    const Schema alike = module_of<Counts, Alarm>(alarm_from<Warning>);
    const Schema for_old = module_of<Counts, Alarm>(alarm_from<old::Alarm>);
    EXPECT_THAT(refusal(running, alike), HasSubstr("both are stored alike"));
    EXPECT_EQ(refusal(module_of<Counts, Warning>(), alike), "");
    EXPECT_EQ(refusal(alike, module_of<Totals, Alarm>(alarm_from<Warning>)), "");
    EXPECT_THAT(refusal(running, for_old), HasSubstr("has had such a message"));
    EXPECT_EQ(refusal(running, for_old, {}, {module_of<Counts, old::Alarm>().encoded()}), "");
}

enum class Trip : std::uint8_t { overload = 1, fault };
enum class TripOrNone : std::uint8_t { none, overload, fault };

namespace before {
struct Tripped {
    Trip cause{};
};
TANDEM_FIELDS(Tripped, cause)

struct Usage {
    int watts = 0;
};
TANDEM_FIELDS(Usage, watts)
}  // namespace before

namespace named {
struct Tripped {
    Trip cause = Trip::fault;
};
TANDEM_FIELDS(Tripped, cause)
}  // namespace named

struct Tripped {
    TripOrNone cause{};
};
TANDEM_FIELDS(Tripped, cause)

TEST(Precautions, TheDefaultOfAnEnumCountsAsAValueThatMayBeSent) {
    const Schema next = module_of<Counts, Tripped>();
    EXPECT_THAT(refusal(module_of<Counts, before::Tripped>(), next), HasSubstr("--drop Tripped.cause"));
    EXPECT_EQ(refusal(module_of<Counts, before::Tripped>(), next, {"Tripped.cause"}), "");
    EXPECT_EQ(refusal(module_of<Counts, named::Tripped>(), next), "");
}

namespace before {
struct Trips {
    std::optional<Trip> last;
    std::vector<Trip> all;
};
TANDEM_FIELDS(Trips, last, all)
}  // namespace before

struct Trips {
    std::optional<TripOrNone> last;
    std::vector<TripOrNone> all;
};
TANDEM_FIELDS(Trips, last, all)

TEST(Precautions, AnEnumMayChangeInAnOptionalAListOrASpentHook) {
    EXPECT_EQ(refusal(module_of<Counts, before::Trips>(), module_of<Counts, Trips>()), "");
    EXPECT_EQ(
        refusal(module_of<Counts, before::Trips>(hook_from<before::Trips>), module_of<Counts, Trips>(hook_from<Trips>)),
        "");
}

TEST(Precautions, AHookWhoseOwnEnumHasChangedIsNew) {
    EXPECT_THAT(refusal(module_of<Counts>(hook_from<before::Trips>), module_of<Counts>(hook_from<Trips>)),
                HasSubstr("the hook would not run"));
}

namespace spent {
struct Day {
    double total = 0;
};
TANDEM_FIELDS(Day, total)

struct Previous {
    std::vector<Day> days;
};
TANDEM_FIELDS(Previous, days)

struct Today {
    Day day;
};
TANDEM_FIELDS(Today, day)
}  // namespace spent

struct Day {
    std::uint64_t total = 0;
};
TANDEM_FIELDS(Day, total)

struct Previous {
    std::vector<Day> days;
};
TANDEM_FIELDS(Previous, days)

struct Today {
    Day day;
};
TANDEM_FIELDS(Today, day)

TEST(Precautions, AHookWithASpentOnesNamesAndOtherTypesIsNew) {
    EXPECT_THAT(refusal(module_of<Counts>(hook_from<spent::Day>), module_of<Totals>(hook_from<Day>)),
                HasSubstr("the hook would not run"));
    EXPECT_THAT(refusal(module_of<Counts, Alarm>(alarm_from<spent::Day>), module_of<Counts, Alarm>(alarm_from<Day>)),
                HasSubstr("would not run"));
    const Schema running = module_of<Counts>(hook_from<spent::Previous>);
    EXPECT_THAT(refusal(running, module_of<Totals>(hook_from<Previous>)), HasSubstr("the hook would not run"));
    EXPECT_EQ(refusal(module_of<spent::Today>(hook_from<spent::Previous>), module_of<Today>(hook_from<Previous>)), "")
        << "the state's own struct may change";
}

namespace before {
struct Day {
    std::uint32_t total = 0;
};
TANDEM_FIELDS(Day, total)

struct Today {
    Day day;
};
TANDEM_FIELDS(Today, day)
}  // namespace before

// Its author has named the module's own struct, where a copy of the running one was needed.
TEST(Precautions, AHookThatHasComeToShareAStructIsNew) {
    EXPECT_THAT(refusal(module_of<before::Today>(hook_from<spent::Today>), module_of<Today>(hook_from<Today>)),
                HasSubstr("the hook would not run"));
}

TEST(Precautions, SuchADefaultInAStateIsLeftToTheShards) {
    const Schema running = module_of<before::Tripped>();
    const Schema next = module_of<Tripped>([](Describer& describer, Process& process) {
        describer.remark(description::remark::always_loads, process.state);
    });
    EXPECT_EQ(refusal(running, next), "");
}

struct Usage {
    int watts = 0;
    std::string band;
};
TANDEM_FIELDS(Usage, watts, band)

// As TypeScript describes a union.
auto with_bands(const Names& bands, bool as_table = false) {
    return [=](Describer& describer, Process& /*process*/) {
        for (const std::string& band : bands)
            describer.remark(description::remark::choice, describer.type<std::string>(), band);
        if (as_table) describer.module().tables.push_back({"tariff", describer.message<Usage>()});
    };
}

TEST(Precautions, AMessageThatMayBeSentNeitherGainsAUnionNorLosesAChoice) {
    const Schema two = module_of<Counts, Usage>(with_bands({"day", "night"}));
    const Schema three = module_of<Counts, Usage>(with_bands({"day", "night", "peak"}));
    EXPECT_THAT(refusal(module_of<Counts, before::Usage>(), two), HasSubstr("Usage.band has no default"));
    EXPECT_EQ(refusal(module_of<Counts, before::Usage>(), module_of<Counts, Usage>()), "");
    EXPECT_EQ(refusal(two, three), "");
    EXPECT_THAT(refusal(three, two), HasSubstr("can no longer be \"peak\""));
    EXPECT_EQ(refusal(three, two, {"Usage"}), "");
    EXPECT_THAT(refusal(module_of<Counts, Usage>(), two), HasSubstr("can no longer be any string"));
}

TEST(Precautions, ANumberThatMayBeSentDoesNotBecomeAUnion) {
    const Schema next = module_of<Counts, Usage>([](Describer& describer, Process& /*process*/) {
        for (const char* const choice : {"1", "2"})
            describer.remark(description::remark::number_choice, describer.type<int>(), choice);
    });
    EXPECT_THAT(refusal(module_of<Counts, Usage>(), next), HasSubstr("Usage.watts"));
    const auto in_typescript = [](bool is_of_0_6_0) {
        return module_of<Counts, Usage>([=](Describer& describer, Process& process) {
            describer.remark(description::remark::vetted, describer.type<Usage>());
            if (!is_of_0_6_0) describer.remark(tells_number_choices_remark, process.state);
        });
    };
    EXPECT_THAT(refusal(in_typescript(false), next), HasSubstr("can no longer be any number"));
    EXPECT_EQ(refusal(in_typescript(true), next), "") << "its source may be the same";
}

template <class Reply>
void replies_with(Describer& describer, Process& /*process*/) {
    describer.module().sendable.push_back(describer.message<Reply>().fingerprint);
}

TEST(Precautions, AReplyThatOnlyClientsGotMustFitAProcessThatNowTakesIt) {
    const Schema running = module_of<Counts>(replies_with<old::Alarm>);
    const Schema new_type =
        module_of<Counts, Alarm>([](Describer& /*describer*/, Process& process) { process.name = "q"; });
    EXPECT_THAT(refusal(running, module_of<Counts, Alarm>()), HasSubstr("--drop Alarm.degrees"));
    EXPECT_THAT(refusal(running, new_type), HasSubstr("--drop Alarm.degrees"));
    EXPECT_EQ(refusal(running, module_of<Counts, Alarm>(), {"Alarm.degrees"}), "");
    EXPECT_EQ(refusal(running, module_of<Counts, Alarm>(alarm_from<old::Alarm>)), "");
    EXPECT_EQ(refusal(running, module_of<Counts, old::Alarm>()), "");
    EXPECT_EQ(refusal(running, module_of<Counts>(replies_with<Alarm>)), "");
}

TEST(Precautions, ANewTableMustBeReadableBeforeItIsSet) {
    const Schema next = module_of<Counts>(with_bands({"day", "night"}, true));
    EXPECT_THAT(refusal(module_of<Counts>(), next), HasSubstr("--drop tariff"));
    EXPECT_EQ(refusal(module_of<Counts>(), module_of<Counts>(with_bands({}, true))), "");
    EXPECT_EQ(refusal(module_of<Totals>(with_bands({"day", "peak"}, true)), next), "");
}

template <class... Requests>
void market_takes(Describer& describer, Process& /*process*/) {
    for (const TypeId request : {describer.message<Requests>().type...}) {
        describer.remark(description::remark::service_request, request, "market");
        describer.remark(description::remark::service_reply, describer.message<Alarm>().type, "market");
    }
}

TEST(Precautions, ARequestStaysDeclaredWhileACallMayBeOpen) {
    const Schema running = module_of<Counts, Alarm>(market_takes<Usage>);
    const Schema renamed = module_of<Counts, Alarm>(market_takes<Warning>);
    EXPECT_THAT(refusal(running, renamed), HasSubstr("--drop Usage"));
    EXPECT_EQ(refusal(running, renamed, {"Usage"}), "");
    EXPECT_EQ(refusal(running, module_of<Counts, Alarm>(market_takes<Usage, Warning>)), "");
}

TEST(Precautions, AServiceStaysDeclaredUntilItHasNoAddress) {
    const Schema running = module_of<Counts, Alarm>(market_takes<Usage>);
    const Schema next = module_of<Counts, Alarm>();
    const Names served{"market"};
    EXPECT_EQ(refusal(running, next), "");
    EXPECT_THAT(check_precautions({running, next, {}, {}, served}).value_or(""), HasSubstr("--drop Usage"));
}

}  // namespace
}  // namespace samples::precautions
