// Each client library plays every case of cases.json, through its driver, against three scripted boxes.
#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "conformance/scripted_box.hpp"
#include "support/program.hpp"

namespace tandem::conformance {
namespace {

namespace json = boost::json;
using Words = std::vector<std::string>;

json::array load_cases() {
    std::ostringstream text;
    text << std::ifstream(std::string(SOURCES) + "/tests/conformance/cases.json").rdbuf();
    return json::parse(text.str()).as_array();
}

// Those of a flood that must be applied, in their order.
std::vector<std::int64_t> valid_amounts(const json::object& played) {
    const json::array& invalid = played.at("invalid").as_array();
    const auto count = static_cast<std::int64_t>(StreamEvent(played.at("calls").at(0)).number());
    std::vector<std::int64_t> amounts;
    for (std::int64_t amount = 1; amount <= count; ++amount) {
        if (std::ranges::find(invalid, json::value(amount)) == invalid.end()) amounts.push_back(amount);
    }
    return amounts;
}

void play(const json::object& played, Words driver) {
    SCOPED_TRACE(played.at("name"));
    Script script(played);
    const std::array<ScriptedBox, 3> boxes{ScriptedBox(script), ScriptedBox(script), ScriptedBox(script)};
    driver.emplace_back(played.contains("is_watchful") ? "watchful" : "patient");
    driver.push_back(boxes[0].endpoint() + ',' + boxes[1].endpoint() + ',' + boxes[2].endpoint());
    for (const json::value& call : played.at("calls").as_array()) driver.emplace_back(call.as_string());
    const support::Outcome outcome = support::Program(driver).finish();

    std::string reports;
    for (const json::value& report : played.at("reports").as_array()) reports.append(report.as_string()) += '\n';
    EXPECT_EQ(outcome.status, 0) << outcome;
    EXPECT_EQ(outcome.out, reports);
    EXPECT_THAT(script.mistakes(), testing::IsEmpty());
    if (!played.contains("script")) {
        EXPECT_EQ(script.applied(), valid_amounts(played));
    }
}

void play_all(const Words& driver) {
    const json::array cases = load_cases();
    ASSERT_FALSE(cases.empty());
    for (const json::value& played : cases) play(played.as_object(), driver);
}

TEST(Conformance, Cpp) {
    play_all({CPP_DRIVER});
}

TEST(Conformance, TypeScript) {
    play_all({"/usr/bin/env", "node", TYPESCRIPT_DRIVER});
}

TEST(Conformance, Python) {
    const std::string sources = SOURCES;
    play_all({"/usr/bin/env", "PYTHONPATH=" + sources + "/clients/python", "PYTHONDONTWRITEBYTECODE=1", "python3",
              sources + "/tests/conformance/driver.py"});
}

TEST(Conformance, Java) {
    play_all({"/usr/bin/env", "java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", JAVA_CLASSES,
              "tandem.ConformanceDriver"});
}

}  // namespace
}  // namespace tandem::conformance
