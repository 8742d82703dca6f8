// Avro's values as JSON and back, with no broker.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>
#include <tandem/client.hpp>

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

struct Tariff {
    float euros = 0;
    std::pair<int, int> day;
    std::pair<int, int> night;
};
TANDEM_FIELDS(Tariff, euros, day, night)

Encoder encoder_of_tariffs() {
    const auto module = std::make_shared<const schema::Schema>(client::describe<Tariff>());
    return {module, module->messages().at(0).type};
}

TEST(Avro, RoundsNoDoubleToAFloat) {
    Encoder encoder = encoder_of_tariffs();
    std::string bytes;
    for (const char* euros : {"0.1", "12345679", "1e-45", "3.4028235e38", R"("NaN")"})
        EXPECT_EQ(encoder.append(fmt::format(R"({{"euros":{}}})", euros), bytes), "");
    EXPECT_THROW(encoder.append(R"({"euros":12345678.91})", bytes), BadValue);
}

// Otherwise a field that a deploy adds would rename the type of a later one, and the registry would refuse that.
TEST(Avro, NamesATupleAfterEachFieldThatHasIt) {
    EXPECT_THAT(encoder_of_tariffs().schema(), testing::AllOf(HasSubstr("Tariff_day"), HasSubstr("Tariff_night")));
}

TEST(Avro, WritesEveryKindOfFieldAndBearsDamageToIt) {
    const auto module = std::make_shared<const schema::Schema>(client::describe<samples::Everything>());
    Encoder encoder(module, module->messages().at(0).type);
    std::string bytes;
    const std::string json = R"({"big":-5,"mode":0,"text":"ü","phases":[{"amps":2}],"by_name":{"a":1},"gone":1})";
    EXPECT_EQ(encoder.append(json, bytes), "gone");
    std::string schema = encoder.schema();
    const std::string subtrees = R"("items":"Tree")";  // The decoder would refuse them, and this value has none.
    Decoder decoder(schema.replace(schema.find(subtrees), subtrees.size(), R"("items":"int")"));
    EXPECT_THAT(decoder.to_json(bytes),
                testing::AllOf(HasSubstr(R"("big":-5,)"), HasSubstr(R"("mode":"off","text":"ü")"),
                               HasSubstr(R"([{"amps":2,"volts":230.0}])"), HasSubstr(R"("by_name":{"a":1})")));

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
    EXPECT_THAT([&] { encoder.append(R"({"huge":18446744073709551615})", bytes); },
                ThrowsMessage<BadValue>(HasSubstr("cannot hold")));
}

}  // namespace
}  // namespace tandem::kafka::avro
