#include "schema/samples.hpp"

namespace samples {
namespace {

using testing::AllOf;
using testing::HasSubstr;

namespace v1 {
struct Sample {
    std::int16_t watts = 0;
    std::string removed;
};
TANDEM_FIELDS(Sample, watts, removed)
struct Meter {
    std::uint8_t count = 0;
    std::array<std::int16_t, 2> history{};
    std::map<std::string, Sample> samples;
    float scale = 0;
    std::chrono::seconds period{};
};
TANDEM_FIELDS(Meter, count, history, samples, scale, period)
}  // namespace v1

namespace v2 {
struct Sample {
    std::string added = "default";
    std::int64_t watts = 0;
};
TANDEM_FIELDS(Sample, added, watts)
struct Meter {
    std::map<std::string, Sample> samples;
    std::vector<std::int32_t> history;
    std::optional<std::int32_t> count;
    std::array<double, 3> zeros{};
    double scale = 0;
};
TANDEM_FIELDS(Meter, samples, history, count, zeros, scale)
}  // namespace v2

namespace lossy {
struct Sample {
    std::uint16_t watts = 0;
};
TANDEM_FIELDS(Sample, watts)
struct Meter {
    std::string count;
    std::chrono::milliseconds period{};
};
TANDEM_FIELDS(Meter, count, period)
}  // namespace lossy

TEST(Evolution, FieldsAreMatchedByNameAndMayWiden) {
    const Schema from = schema_of<v1::Meter, v1::Sample>();
    const Schema to = schema_of<v2::Meter, v2::Sample>();
    ASSERT_EQ(check_upgrade(from, to), std::nullopt);

    const std::string saved = encode_value(v1::Meter{200, {-1, 2}, {{"a", {-7, "x"}}}, 0.5F, {}});
    Buffer out;
    ASSERT_EQ(transcode(from, from.processes()[0].state, saved, to, to.processes()[0].state, out), std::nullopt);
    EXPECT_EQ(out.view(), encode_value(v2::Meter{{{"a", {"default", -7}}}, {-1, 2}, 200, {}, 0.5}));
}

TEST(Evolution, MessageFromAnotherVersionArrivesUnderItsName) {
    const Schema from = schema_of<Nothing, v1::Sample, Phase>();
    const Schema to = schema_of<Nothing, v2::Sample>();
    Buffer out;
    ASSERT_EQ(transcode_message(from, encode_message(v1::Sample{5, "x"}), to, to.processes()[0], out), std::nullopt);
    EXPECT_EQ(out.view(), encode_message(v2::Sample{"default", 5}));
    EXPECT_EQ(transcode_message(from, encode_message(Phase{}), to, to.processes()[0], out),
              R"("p" does not accept "Phase"; it accepts: Sample)");
}

TEST(Evolution, UnchangedTypeKeepsItsBytes) {
    const Schema schema = schema_of<Everything>();
    const TypeId state = schema.processes()[0].state;
    Buffer out;
    ASSERT_EQ(check_upgrade(schema, schema), std::nullopt);
    ASSERT_EQ(transcode(schema, state, encode_value(filled()), schema, state, out), std::nullopt);
    EXPECT_EQ(out.view(), encode_value(filled()));
}

TEST(Evolution, EveryChangeThatCouldLoseDataIsExplained) {
    EXPECT_THAT(
        check_upgrade(schema_of<v1::Meter, v1::Sample>(), schema_of<lossy::Meter, lossy::Sample>()).value_or(""),
        AllOf(HasSubstr("Meter.count was uint8 and is now string"),
              HasSubstr("Meter.period was int64 in units of 1 s and is now int64 in units of 1/1000 s"),
              HasSubstr("upgrade_from"), HasSubstr("Sample.watts was int16 and is now uint16")));
}

TEST(Evolution, DeployThatAddedAProcessTypeCanBeRolledBack) {
    const Schema renamed = schema_of<Nothing>([](detail::Describer&, Process& process) { process.name = "q"; });
    EXPECT_EQ(check_upgrade(renamed, schema_of<Nothing>()), std::nullopt);
}

void add_hook_for_v1(detail::Describer& describer, Process& process) {
    process.upgrades_from.push_back(describer.type<v1::Meter>());
}

TEST(Evolution, HookForTheRunningStateAllowsAnyChange) {
    EXPECT_EQ(check_upgrade(schema_of<v1::Meter>(), schema_of<lossy::Meter>(add_hook_for_v1)), std::nullopt);
}

TEST(Evolution, HookThatDoesNotFitMayNotLetItsFieldsBeDropped) {
    EXPECT_THAT(check_upgrade(schema_of<v2::Meter>(), schema_of<Nothing>(add_hook_for_v1)).value_or(""),
                HasSubstr("Meter.history would be dropped"));
}

Problem convert_meter(const v1::Meter& meter, const std::vector<std::string>& drops) {
    const Schema from = schema_of<v1::Meter>();
    const Schema to = schema_of<v2::Meter>();
    Buffer out;
    return transcode(from, from.processes()[0].state, encode_value(meter), to, to.processes()[0].state, out,
                     {.removed = Conversion::Removed::refused_unless_default, .drops = drops});
}

TEST(Evolution, ARemovedFieldMayHoldDataOnlyIfItIsDropped) {
    const v1::Meter meter{.samples = {{"a", {-7, "x"}}}};
    EXPECT_EQ(convert_meter({.samples = {{"a", {-7, ""}}}}, {}), std::nullopt);
    EXPECT_THAT(convert_meter(meter, {"Meter.period"}).value_or(""), HasSubstr("--drop Sample.removed"));
    EXPECT_EQ(convert_meter(meter, {"Sample.removed"}), std::nullopt);
}

TEST(Evolution, AMessageThatHandlersSendMayLoseNothingWhateverItHolds) {
    const Schema from_clients = schema_of<Nothing, v1::Sample>();
    const Schema from_handlers = schema_of<Nothing, v1::Sample>([](detail::Describer& describer, Process& /*process*/) {
        describer.module().sendable = {fingerprint_of<v1::Sample>};
    });
    const Schema next = schema_of<Nothing, v2::Sample>();
    EXPECT_EQ(check_sendable_messages(from_clients, next, {}), std::nullopt);
    EXPECT_THAT(check_sendable_messages(from_handlers, next, {}).value_or(""), HasSubstr("--drop Sample.removed"));
    EXPECT_EQ(check_sendable_messages(from_handlers, next, std::vector<std::string>{"Sample.removed"}), std::nullopt);
    EXPECT_THAT(check_sendable_messages(from_handlers, schema_of<Nothing>(), {}).value_or(""),
                HasSubstr("no longer accepts Sample"));
}

namespace slim {
struct Batch {
    std::vector<Nothing> items;
};
TANDEM_FIELDS(Batch, items)
}  // namespace slim

namespace wide {
struct Item {
    std::array<double, 100> history{};
};
TANDEM_FIELDS(Item, history)
struct Batch {
    std::vector<Item> items;
};
TANDEM_FIELDS(Batch, items)
}  // namespace wide

TEST(Evolution, DefaultsStopInflatingAMessageAtTheLimit) {
    const Schema to = schema_of<Nothing, wide::Batch>();
    Buffer out;
    const Problem problem = transcode_message(schema_of<Nothing, slim::Batch>(),
                                              encode_message(slim::Batch{std::vector<Nothing>(1'000'000)}), to,
                                              to.processes()[0], out, {.most_bytes = 8000});
    EXPECT_THAT(problem.value_or(""), HasSubstr("items[9].history: the message is over 8000 bytes"));
}

namespace bought {
struct Sample {
    std::uint16_t watts = 0;
};
TANDEM_FIELDS(Sample, watts)
}  // namespace bought

TEST(Evolution, StructsThatDifferOnlyInTheirNamespaceAreDifferentMessages) {
    EXPECT_NE(fingerprint_of<bought::Sample>, fingerprint_of<lossy::Sample>);
    EXPECT_FALSE(decode_message<bought::Sample>(encode_message(lossy::Sample{})));
}

TEST(Evolution, TwoKeysThatAreNotUtf8StayTwo) {
    const Schema schema = schema_of<v1::Meter>();
    const v1::Meter meter{.samples = {{"KFM\x9A", {}}, {"KFM\xB7", {}}, {"KFM\uFFFD9A", {}}, {"é", {}}}};
    Buffer out;
    ASSERT_EQ(value_to_json(schema, schema.processes()[0].state, encode_value(meter), out), std::nullopt);
    EXPECT_THAT(out.view(), AllOf(HasSubstr("\"KFM\uFFFD9A\":"), HasSubstr("\"KFM\uFFFDB7\":"),
                                  HasSubstr("\"KFM\uFFFDEF\uFFFDBF\uFFFDBD9A\":"), HasSubstr("\"é\":")));
}

TEST(Evolution, ClientWithOtherFieldsIsToldSo) {
    const Schema schema = schema_of<Nothing, v2::Sample>();
    EXPECT_THAT(validate_input(schema, schema.processes()[0], encode_message(v1::Sample{})).value_or(""),
                HasSubstr("differ from the deployed module's"));
}

}  // namespace
}  // namespace samples
