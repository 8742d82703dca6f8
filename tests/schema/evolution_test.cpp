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

TEST(Evolution, ClientWithOtherFieldsIsToldSo) {
    const Schema schema = schema_of<Nothing, v2::Sample>();
    EXPECT_THAT(validate_input(schema, schema.processes()[0], encode_message(v1::Sample{})).value_or(""),
                HasSubstr("differ from the deployed module's"));
}

}  // namespace
}  // namespace samples
