#include "tools/cli/terminal.hpp"

#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <random>

#include "tools/cli/watch_commands.hpp"

namespace tandem::cli {
namespace {

TEST(Terminal, KeepsOrdinaryTextInAnyScript) {
    EXPECT_EQ(printable("meter/Zürich 東京 🔌"), "meter/Zürich 東京 🔌");
}

TEST(Terminal, EscapesWhatATerminalWouldObey) {
    EXPECT_EQ(printable("\x1b[2J\r\x7f\xC2\x9B"), "\\u001b[2J\\u000d\\u007f\\u009b");
    EXPECT_EQ(printable("a\x9B\xC3"), "a\\ufffd\\ufffd");
}

TEST(Terminal, AnyBytesBecomeTextThatNeedsNoMoreEscaping) {
    std::mt19937 random(1);
    for (int round = 0; round < 10000; ++round) {
        std::string bytes(random() % 8, 0);
        for (char& byte : bytes) byte = static_cast<char>(random());
        const std::string text = printable(bytes);
        ASSERT_EQ(printable(text), text) << "round " << round;
        ASSERT_TRUE(std::ranges::none_of(text, [](unsigned char c) { return c < ' '; })) << "round " << round;
    }
}

TEST(Terminal, EscapedJsonMeansTheSame) {
    const boost::json::value document{{"text", "\x7f\xC2\x9B\xE2\x80\xA8"}};
    EXPECT_EQ(boost::json::parse(printable(boost::json::serialize(document))), document);
}

TEST(Terminal, BriefCutsBetweenCharacters) {
    EXPECT_EQ(brief(boost::json::parse(R"({"a":[1,0.5,"x"],"b":null})")), R"({a: [1, 0.5, "x"], b: null})");
    EXPECT_EQ(brief("ééé", 3), "é...");
}

TEST(Terminal, AnIncidentIsSummedUpOnlyAfterWhatAnOperatorDidDuringIt) {
    std::string told;
    for (const HistoryLine& line : lines_of_history(boost::json::parse(R"({"timeline":[],
            "incidents":[{"at_ms":1,"until_ms":5,"text":"b0 died."},{"at_ms":7,"until_ms":9,"text":"b1 died."}],
            "actions":[{"at_ms":3,"token":"ann","request":"PUT /x","status":200}]})"))) {
        told += std::to_string(line.at_ms) + " " + line.text + "\n";
    }
    EXPECT_EQ(told, "1 An incident began.\n3 ann: PUT /x\n5 It ended. b0 died.\n7 b1 died.\n");
}

}  // namespace
}  // namespace tandem::cli
