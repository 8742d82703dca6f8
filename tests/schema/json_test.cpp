#include <boost/json/parse.hpp>

#include "module/schema/json_reader.hpp"
#include "schema/samples.hpp"

namespace samples {
namespace {

using testing::HasSubstr;

class Json : public testing::Test {
protected:
    template <class T = Everything>
    Problem convert(std::string_view json) {
        out.clear();
        return message_from_json(schema, *schema.find_message(fingerprint_of<T>), json, out);
    }

    template <class T = Everything>
    T accepted(std::string_view json) {
        EXPECT_EQ(convert<T>(json), std::nullopt);
        return decode_message<T>(out.view()).value_or(T{});
    }

    std::string shown(const Everything& value) {
        Buffer json;
        EXPECT_EQ(value_to_json(schema, schema.processes()[0].state, encode_value(value), json), std::nullopt);
        return std::string(json.view());
    }

    const Schema schema = schema_of<Everything, Everything, Phase, Nothing, Tree>();
    Buffer out;
};

TEST_F(Json, EveryKindOfFieldHasTheBytesThatCppGivesIt) {
    ASSERT_EQ(convert(filled_json), std::nullopt);
    EXPECT_EQ(out.view(), encode_message(filled()));
    EXPECT_EQ(shown(filled()), filled_json);
}

TEST_F(Json, NoClientMaySendAllThatCanBeShown) {
    Everything odd = filled();
    odd.ratio = -std::numeric_limits<double>::infinity();
    odd.phases[0].volts = std::numeric_limits<float>::quiet_NaN();
    odd.mode = static_cast<Mode>(9);
    EXPECT_NE(convert(shown(odd)), std::nullopt);
}

TEST_F(Json, ADoubleRoundsNoWholeNumberThoughAFloatDoes) {
    const auto volts = [&](const std::string& number) { return convert(R"({"phases":[{"volts":)" + number + "}]}"); };
    for (const char* number : {"0.1", "16777217", "16777217.0", "-34000000000", "33999998976"})
        EXPECT_EQ(volts(number), std::nullopt) << number;
    EXPECT_NE(volts("1e-50"), std::nullopt);
    EXPECT_THAT(convert(R"({"ratio":-9007199254740993})").value_or(""),
                testing::HasSubstr("cannot hold the whole number"));
    for (const std::string number : {"9007199254740993.0", "1152921504606846976", "1152921504606847000"})
        EXPECT_EQ(convert(R"({"ratio":)" + number + "}"), std::nullopt) << number;
}

TEST_F(Json, RecordNamesItsType) {
    ASSERT_EQ(message_to_json(schema, encode_message(Phase{3, 1.5}), out), std::nullopt);
    EXPECT_EQ(out.view(), R"({"type":"Phase","body":{"amps":3,"volts":1.5}})");
    EXPECT_THAT(message_to_json(schema, "none", out).value_or(""), HasSubstr("no message with the fingerprint"));
}

TEST_F(Json, FieldsMayComeInAnyOrderAndMissingOnesTakeTheirDefaults) {
    EXPECT_EQ(accepted<Phase>(R"({"volts":1,"amps":2})"), (Phase{2, 1}));
    EXPECT_EQ(accepted<Phase>(R"({"amps":2})"), (Phase{2, 230}));
    EXPECT_EQ(encode_value(accepted("{}")), encode_value(Everything{}));
}

TEST_F(Json, TextAsEditorsSaveItMeansTheSame) {
    EXPECT_EQ(accepted<Phase>("\xEF\xBB\xBF\r\n{\r\n\t\"\\u0061mps\" : 2\r\n}\r\n\r\n").amps, 2);
    EXPECT_EQ(accepted(R"({"text":"\ud83d\ude00\u0000\/"})").text, std::string("😀\0/", 6));
    EXPECT_EQ(convert<Nothing>(" \r\n"), std::nullopt);
}

TEST_F(Json, WholeNumbersKeepEveryDigitHoweverTheyAreSpelt) {
    EXPECT_EQ(accepted(R"({"big":9007199254740993.0})").big, 9007199254740993);
    EXPECT_EQ(accepted(R"({"big":-1.25E+2})").big, -125);
    EXPECT_EQ(accepted(R"({"big":1200e-2})").big, 12);
    EXPECT_EQ(accepted(R"({"huge":-0.0e99999999999})").huge, 0);
}

TEST_F(Json, LongListsKeepTheirItems) {
    Everything value;
    for (std::int16_t amps = 0; amps < 300; ++amps) value.phases.push_back({amps, 1});
    EXPECT_EQ(accepted(shown(value)).phases, value.phases);
}

TEST_F(Json, RefusalNamesTheFieldAndTheCauseAndWritesNothing) {
    const std::vector<std::pair<std::string, std::string>> cases{
        {"", "Everything: the body is empty"},
        {"[]", "expected an object (Everything), found an array"},
        {R"({"phases":[{},{"amp":1}]})", R"(Everything.phases[1]: unknown field "amp"; the fields are: amps, volts)"},
        {R"({"big":1,"big":1})", "Everything.big: the field is given twice"},
        {R"({"big":"1"})", "Everything.big: expected a number (int64), found a string"},
        {R"({"big":null})", "found null"},
        {R"({"big":1.5})", "1.5 is not a whole number"},
        {R"({"big":9223372036854775808})", "is out of range (-9223372036854775808 to 9223372036854775807)"},
        {R"({"big":1e999999999999})", "is out of range"},
        {R"({"huge":-1})", "Everything.huge: -1 is out of range"},
        {R"({"tiny":128})", "128 is out of range (-128 to 127)"},
        {R"({"phases":[{"volts":1e39}]})", "phases[0].volts: 1e39 is out of range for a float"},
        {R"({"fixed":[1]})", "Everything.fixed: expected 2 items, found 1"},
        {R"({"both":["a",1,2]})", "expected 2 items, found more"},
        {R"({"ids":[1,1]})", "Everything.ids[1]: this repeats an earlier item"},
        {R"({"by_name":{"a":1,"a":2}})", R"(the key "a" is given twice)"},
        {R"({"by_name":{"a\n":true}})", R"(Everything.by_name["a\n"]: expected a number)"},
        {R"({"by_number":{"x":{}}})", R"(the key "x" is not a valid int32)"},
        {"{\"text\":\"\xC0\xAF\"}", "Everything.text: invalid JSON at byte 10: the text is not UTF-8"},
        {R"({"text":"\ud83d"})", "half of a surrogate pair"},
        {R"({"big":01})", "leading zero"},
        {R"({"ratio":nan})", "expected null"},
        {R"({"big":1,})", "expected a string in double quotes, found '}'"},
        {R"({"big":1)", "but the text ends"},
        {"{} {}", "expected nothing more"},
    };
    for (const auto& [json, cause] : cases) {
        EXPECT_THAT(convert(json).value_or("accepted"), HasSubstr(cause)) << json;
        EXPECT_TRUE(out.empty()) << json;
    }
}

TEST_F(Json, BothInterfacesStopAtTheSameDepth) {
    Tree tree;
    std::string json = R"({"children":[]})";
    for (std::size_t depth = 2; depth <= max_input_depth + 2; depth += 2) {
        EXPECT_EQ(convert<Tree>(json).has_value(), depth > max_input_depth) << depth;
        EXPECT_EQ(validate_input(schema, schema.processes()[0], encode_message(tree)).has_value(),
                  depth > max_input_depth);
        tree = Tree{{tree}};
        json.insert(0, R"({"children":[)").append("]}");
    }
    EXPECT_THAT(convert(R"({"big":)" + std::string(1'000'000, '[')).value_or(""), HasSubstr("nested more than 64"));
}

TEST_F(Json, WhatJsonCannotSayIsStillValidJson) {
    Everything value;
    value.ratio = -HUGE_VAL;
    value.text = "\xFF\x01\xE2\x82";
    EXPECT_THAT(shown(value), HasSubstr(R"("ratio":"-Infinity")"));
    EXPECT_THAT(shown(value), HasSubstr(R"("text":"\ufffd\u0001\ufffd\ufffd")"));
}

TEST_F(Json, ADoubleBeyondTheExactIntegersDoesNotLookLikeOne) {
    Everything value;
    value.ratio = 1.799621740992086e18;
    EXPECT_THAT(shown(value), HasSubstr(R"("ratio":1799621740992086016.0,)"));
    value.ratio = 1e18;
    EXPECT_THAT(shown(value), HasSubstr(R"("ratio":1e+18,)"));
}

TEST_F(Json, EveryAsciiByteSurvivesAtEveryPlaceInALongString) {
    for (int byte = 0; byte < 0x80; ++byte) {
        for (std::size_t place = 0; place < 20; ++place) {
            Everything value;
            value.text = std::string(20, 'a').replace(place, 1, 1, static_cast<char>(byte)) + "é";
            const std::string json = shown(value);
            ASSERT_EQ(boost::json::parse(json).at("text").as_string(), value.text);
            ASSERT_EQ(accepted(json).text, value.text);
        }
    }
}

boost::json::error_code boost_verdict(std::string_view text) {
    boost::json::error_code error;
    boost::json::parse(text, error, {}, {.max_depth = 1000});
    return error;
}

bool boost_accepts(std::string_view text) {
    return !boost_verdict(text);
}

bool reader_accepts(std::string_view text) {
    try {
        JsonReader reader(text);
        reader.skip();
        return reader.at_end();
    } catch (const JsonError&) {
        return false;
    }
}

TEST_F(Json, MutatedTextIsJudgedAsBoostJudgesItAndNeverYieldsABadMessage) {
    std::mt19937 random(1);
    int accepted_count = 0;
    for (int round = 0; round < 10'000; ++round) {
        const std::string text = mutated(std::string(filled_json), random);
        if (boost_verdict(text) == boost::json::error::exponent_overflow) continue;  // Boost's limit, not JSON's.
        ASSERT_EQ(reader_accepts(text), boost_accepts(text)) << text;
        if (convert(text)) continue;
        ++accepted_count;
        ASSERT_TRUE(boost_accepts(text)) << text;
        ASSERT_TRUE(decode_message<Everything>(out.view())) << text;
    }
    EXPECT_GT(accepted_count, 50);
}

bool has_only_known_values(const Everything& value) {
    const auto is_in_calendar = [](auto date) { return date.ok() || SavedAs<decltype(date)>::save(date) == 0; };
    const auto is_known = [](const auto& choice) {
        return !std::holds_alternative<Mode>(choice) || std::get<Mode>(choice) <= Mode::on;
    };
    const auto is_dated = [&](const auto& item) { return is_in_calendar(item.first) && is_in_calendar(item.second); };
    const std::chrono::year_month month = value.months[0];
    return value.mode <= Mode::on && std::get<Mode>(value.three) <= Mode::on && is_in_calendar(month) &&
           std::ranges::all_of(value.choices, is_known) && std::ranges::all_of(value.by_date, is_dated);
}

TEST_F(Json, MutatedBytesPassValidationExactlyWhenTheModuleCanDecodeThem) {
    std::mt19937 random(2);
    int accepted_count = 0;
    for (int round = 0; round < 20'000; ++round) {
        const std::string bytes = mutated(encode_message(filled()), random);
        const bool valid = !validate_input(schema, schema.processes()[0], bytes);
        out.clear();
        const std::optional<Everything> decoded = decode_message<Everything>(bytes);
        ASSERT_EQ(valid, decoded && has_only_known_values(*decoded)) << round;
        ASSERT_EQ(decoded.has_value(), !message_to_json(schema, bytes, out)) << round;
        ASSERT_TRUE(decoded ? boost_accepts(out.view()) : out.empty()) << out.view();
        accepted_count += valid ? 1 : 0;
    }
    EXPECT_GT(accepted_count, 1000);
}

TEST_F(Json, MutatedDescriptionIsRefusedOrSafeToUse) {
    std::mt19937 random(3);
    int refused = 0;
    constexpr int rounds = 3000;
    for (int round = 0; round < rounds; ++round) {
        try {
            const Schema damaged(mutated(schema.encoded(), random));
            out.clear();
            static_cast<void>(message_to_json(damaged, encode_message(filled()), out));
            static_cast<void>(message_from_json(damaged, damaged.messages().at(0), filled_json, out));
            static_cast<void>(check_upgrade(schema, damaged));
        } catch (const std::runtime_error&) {
            ++refused;
        }
    }
    EXPECT_GT(refused, 0);
    EXPECT_LT(refused, rounds);
}

}  // namespace
}  // namespace samples
