// Avro's values as JSON and back, with no broker.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "schema/samples.hpp"
#include "tools/kafka/avro/decoder.hpp"
#include "tools/kafka/avro/encoder.hpp"

namespace tandem::kafka::avro {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string json_of(std::string_view schema, const std::string& bytes) {
    return Decoder(schema).to_json(bytes);
}

TEST(Avro, GivesLogicalTypesTheirMeaning) {
    constexpr std::string_view cents = R"({"type":"bytes","logicalType":"decimal","precision":9,"scale":2})";
    EXPECT_EQ(json_of(cents, "\4\x30\x39"), "12345e-2");
    EXPECT_EQ(json_of(cents, "\2\xFF"), "-1e-2");
    EXPECT_EQ(json_of(R"({"type":"int","logicalType":"date"})", "\1"), R"("1969-12-31")");
    EXPECT_EQ(json_of(R"("bytes")", "\4\0\xFF"s), "[0,255]");
    EXPECT_EQ(json_of(R"("string")", "\6a\0b"s), R"("a\u0000b")");
    EXPECT_EQ(json_of(R"(["null","long"])", "\2\6"), "3");
    EXPECT_EQ(json_of(R"(["null","long","string"])", "\2\6"), R"({"int":3})");
    EXPECT_EQ(json_of(R"(["boolean","double"])", "\0\1"s), R"({"bool":true})");
    EXPECT_EQ(json_of(R"(["string",{"type":"long","logicalType":"timestamp-millis"}])", "\2\6"), R"({"time":3})");
    EXPECT_EQ(json_of(R"({"type":"int","logicalType":"date"})", "\xFE\xFF\xFF\xFF\x0F"), "2147483647");
}

TEST(Avro, GivesAWholeFloatingPointValueWithEveryDigit) {
    EXPECT_EQ(json_of(R"("float")", "\1\0\x80\x4E"s), "1073741952.0");
    EXPECT_EQ(json_of(R"("double")", "\0\0\0\0\0\0\xB0\x43"s), "1152921504606846976.0");
}

TEST(Avro, TakesASchemaWhateverItsDefaults) {
    constexpr std::string_view schema =
        R"({"type":"record","name":"A","fields":[{"name":"a","type":"bytes","default":"\u0000"}]})";
    EXPECT_EQ(json_of(schema, "\2\7"), R"({"a":[7]})");
}

TEST(Avro, KeepsEveryByteOfAMapsKey) {
    constexpr std::string_view longs = R"({"type":"map","values":"long"})";
    EXPECT_EQ(json_of(longs, "\4\6a\0b\2\6a\0c\4\0"s), R"({"a\u0000b":1,"a\u0000c":2})");
    EXPECT_EQ(json_of(longs, "\0"s), "{}");
    constexpr std::string_view nested = R"({"type":"record","name":"A","namespace":"n","fields":[
        {"name":"a","type":["null",{"type":"map","values":{"type":"map","values":{"type":"fixed","name":"B","size":1}}}]},
        {"name":"b","type":"n.B"}]})";
    EXPECT_EQ(json_of(nested, "\2\2\2x\2\2y\7\0\0\5"s), R"({"a":{"x":{"y":[7]}},"b":[5]})");
    EXPECT_THAT(json_of(R"([{"type":"array","items":"long"},{"type":"map","values":"long"}])", "\2\2\2x\6\0"s),
                HasSubstr(R"({"x":3})"));
}

TEST(Avro, RefusesARecordThatClaimsTooMuch) {
    const std::string huge = "\xFE\xFF\xFF\xFF\xFF\xFF\xFF\xFF\x7F";
    constexpr std::string_view chain = R"({"type":"record","name":"A","fields":[{"name":"a","type":["null","A"]}]})";
    for (const auto& [schema, bytes] : std::vector<std::pair<std::string_view, std::string>>{
             {R"("string")", "\1"},
             {R"("bytes")", "\1"},
             {R"("string")", huge},
             {R"({"type":"array","items":"null"})", huge},
             {R"({"type":"array","items":{"type":"record","name":"A","fields":[]}})", huge},
             {R"({"type":"enum","name":"A","symbols":["a"]})", "\2"},
             {chain, std::string(1'000'000, '\2')},
             {R"("string")", "\2\xFF"},
             {R"("long")", "\2\2"}}) {
        EXPECT_THROW(json_of(schema, bytes), BadValue) << schema;
    }
}

TEST(Avro, TakesADecimalWhoseScaleIsNoIntegerForBytes) {
    for (const char* scale : {R"("2")", "2.0", "null"}) {
        const std::string schema = fmt::format(R"({{"type":"bytes","logicalType":"decimal","scale":{}}})", scale);
        EXPECT_EQ(json_of(schema, "\4\x30\x39"), "[48,57]");
    }
}

template <class Message>
std::shared_ptr<const schema::Schema> module_of() {
    detail::Describer describer;
    describer.message<Message>();
    describer.append_remarks();
    return std::make_shared<const schema::Schema>(encode_value(describer.module()));
}

template <class Message>
Encoder encoder_of() {
    const auto module = module_of<Message>();
    return {module, module->messages().at(0).type};
}

template <class Message>
std::string there_and_back(const Message& message) {
    Encoder encoder = encoder_of<Message>();
    std::string bytes;
    encoder.append(encode_value(message), bytes);
    return json_of(encoder.schema(), bytes);
}

struct Tariff {
    float euros = 0;
    std::pair<int, int> day;
    std::pair<int, int> night;
};
TANDEM_FIELDS(Tariff, euros, day, night)

struct Oddities {
    std::vector<samples::Nothing> ticks;
    std::map<std::string, samples::Nothing> names;
    std::map<samples::Mode, float> by_mode;
};
TANDEM_FIELDS(Oddities, ticks, names, by_mode)

TEST(Avro, WritesEmptyStructsAndKeysOfEveryKind) {
    EXPECT_EQ(there_and_back(Oddities{{{}, {}}, {{"a\0b"s, {}}}, {{samples::Mode::on, 0.1F}}}),
              R"({"ticks":[{},{}],"names":{"a\u0000b":{}},"by_mode":{"on":0.1}})");
    EXPECT_EQ(there_and_back(Oddities{}), R"({"ticks":[],"names":{},"by_mode":{}})");
}

using Micros = std::chrono::microseconds;

struct Clocks {
    std::chrono::sys_time<Micros> utc;
    std::chrono::local_time<Micros> local;
    std::chrono::minutes length{};
    std::pair<std::chrono::sys_time<Micros>, std::int64_t> both;
    std::map<std::string, std::chrono::sys_time<Micros>> by_name;
};
TANDEM_FIELDS(Clocks, utc, local, length, both, by_name)

TEST(Avro, StatesEachTimesUnitAndClock) {
    EXPECT_THAT(encoder_of<Clocks>().schema(),
                testing::AllOf(HasSubstr(R"("utc","type":{"type":"long","logicalType":"timestamp-micros"})"),
                               HasSubstr(R"("local","type":{"type":"long","logicalType":"local-timestamp-micros"})"),
                               HasSubstr(R"("length","type":{"type":"long","tandemUnit":"60 s"})")));
}

TEST(Avro, LetsNoValuePassForOneOfAnotherMeaning) {
    const auto module = module_of<Clocks>();
    // The field's type has TIME in place of a number with that logical type.
    const auto fits = [&](std::string_view field, std::string type, std::string_view logical_type) {
        if (const std::size_t at = type.find("TIME"); at != std::string::npos)
            type.replace(at, 4, fmt::format(R"({{"type":"long","logicalType":"{}"}})", logical_type));
        const Decoder decoder(
            fmt::format(R"({{"type":"record","name":"A","fields":[{{"name":"{}","type":{}}}]}})", field, type));
        EXPECT_TRUE(decoder.can_be_misread());
        return !check_meaning(decoder.shape(), *module, module->messages().at(0).type);
    };
    for (const auto& [field, type] : std::vector<std::pair<std::string, std::string>>{
             {"utc", "TIME"},
             {"utc", R"(["null",TIME])"},
             {"both", R"({"type":"array","items":TIME})"},
             {"by_name", R"({"type":"map","values":TIME})"},
             {"by_name", R"({"type":"record","name":"B","fields":[{"name":"a","type":TIME}]})"}}) {
        EXPECT_TRUE(fits(field, type, "timestamp-micros")) << type;
        EXPECT_FALSE(fits(field, type, "timestamp-millis")) << type;
        EXPECT_FALSE(fits(field, type, "local-timestamp-micros")) << type;
    }
    EXPECT_TRUE(fits("local", "TIME", "local-timestamp-micros"));
    EXPECT_FALSE(fits("local", "TIME", "timestamp-micros"));
    EXPECT_FALSE(fits("by_name", R"(["long","string"])", ""));
}

struct Columns {
    std::optional<std::int64_t> watt_hours;
    std::optional<std::int64_t> volts;
};
TANDEM_FIELDS(Columns, watt_hours, volts)

struct Row {
    std::optional<Columns> columns;
};
TANDEM_FIELDS(Row, columns)

TEST(Avro, AUnionOfRecordsIsNoStructWhoseFieldsAreAllNull) {
    const std::string either = R"([{"type":"record","name":"Columns","fields":[{"name":"watt_hours","type":"long"}]},
                                   {"type":"record","name":"Alarm","fields":[]}])";
    const auto problem_with = [](const auto& module, const std::string& schema) {
        return check_meaning(Decoder(schema).shape(), *module, module->messages().at(0).type).value_or("");
    };
    EXPECT_THAT(problem_with(module_of<Columns>(), either), HasSubstr("is a union"));
    EXPECT_THAT(problem_with(module_of<Row>(),
                             R"({"type":"record","name":"Row","fields":[{"name":"columns","type":)" + either + "}]}"),
                HasSubstr("columns is a union"));
}

TEST(Avro, ARecordMustHaveOneOfTheMessagesFieldsButThoseWithinItNeedNot) {
    const auto module = module_of<Row>();
    const auto fits = [&](const std::string& json) {
        Buffer message;
        return !schema::message_from_json(*module, module->messages().at(0), json, message, schema::Handling::lenient);
    };
    EXPECT_FALSE(fits(R"({"alarm":1})"));
    EXPECT_TRUE(fits(R"({"columns":null,"alarm":1})"));
    EXPECT_TRUE(fits(R"({"columns":{"amps":1}})"));
    EXPECT_TRUE(fits("{}"));
}

// Otherwise a field that a deploy adds would rename the type of a later one, and the registry would refuse that.
TEST(Avro, NamesATupleAfterEachFieldThatHasIt) {
    EXPECT_THAT(encoder_of<Tariff>().schema(), testing::AllOf(HasSubstr("Tariff_day"), HasSubstr("Tariff_night")));
}

TEST(Avro, WritesEveryKindOfFieldAndBearsDamageToIt) {
    Encoder encoder = encoder_of<samples::Everything>();
    std::string bytes;
    samples::Everything value = samples::filled();
    value.huge = 1;
    value.tree = {};
    encoder.append(encode_value(value), bytes);
    std::string schema = encoder.schema();
    const std::string subtrees = R"("items":"Tree")";  // The decoder would refuse them, and this value has none.
    Decoder decoder(schema.replace(schema.find(subtrees), subtrees.size(), R"("items":"int")"));
    EXPECT_EQ(decoder.to_json(bytes),
              R"({"flag":true,"tiny":-128,"big":-9223372036854775808,"huge":1,"ratio":0.1,"mode":"off",)"
              R"("text":"é\"\n","delay":-5,"when":1700000000,"fixed":[-1,2],"phases":[{"amps":-3,"volts":1.1}],)"
              R"("recent":[-4,5],"bits":[true,false],"ids":[6,7],"by_name":{"a":-8},"by_number":{"-9":{}},)"
              R"("by_phase":[{"_0":{"amps":1,"volts":2.0},"_1":true}],"maybe":10,"both":{"_0":"b","_1":65535},)"
              R"("tree":{"children":[]},"three":{"_0":-1,"_1":"c","_2":"on"},"choices":[)"
              R"({"monostate":{},"Phase":null,"int":null,"string":null,"Mode":null},)"
              R"({"monostate":null,"Phase":{"amps":4,"volts":5.0},"int":null,"string":null,"Mode":null},)"
              R"({"monostate":null,"Phase":null,"int":-6,"string":null,"Mode":null},)"
              R"({"monostate":null,"Phase":null,"int":null,"string":"d","Mode":null},)"
              R"({"monostate":null,"Phase":null,"int":null,"string":null,"Mode":"on"}],)"
              R"("by_date":{"2028-02-29":12},"months":["-0044-03"]})");

    std::mt19937 dice(1);  // NOLINT(cert-msc51-cpp,cert-msc32-c)
    int refused = 0;
    for (int round = 0; round < 20'000; ++round) {
        std::string damaged = bytes;
        damaged.replace(dice() % bytes.size(), dice() % 3, dice() % 4, static_cast<char>(dice()));
        try {
            EXPECT_EQ(decoder.to_json(damaged), decoder.to_json(damaged));
        } catch (const BadValue&) {
            ++refused;
        }
    }
    EXPECT_GT(refused, 0);
    EXPECT_THAT([&] { encoder.append(encode_value(samples::filled()), bytes); },
                ThrowsMessage<BadValue>(HasSubstr("cannot hold")));
}

}  // namespace
}  // namespace tandem::kafka::avro
