// Each client library plays every case of cases.json, through its driver, against three scripted boxes.
#include <fmt/core.h>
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

support::Outcome run(Words driver, Script& script, const Words& calls, bool is_watchful = false) {
    const std::array<ScriptedBox, 3> boxes{ScriptedBox(script), ScriptedBox(script), ScriptedBox(script)};
    driver.emplace_back(is_watchful ? "watchful" : "patient");
    driver.push_back(boxes[0].endpoint() + ',' + boxes[1].endpoint() + ',' + boxes[2].endpoint());
    driver.insert(driver.end(), calls.begin(), calls.end());
    return support::Program(driver).finish();
}

void play(const json::object& played, const Words& driver) {
    SCOPED_TRACE(played.at("name"));
    Script script(played);
    const support::Outcome outcome =
        run(driver, script, json::value_to<Words>(played.at("calls")), played.contains("is_watchful"));

    std::string reports;
    for (const json::value& report : played.at("reports").as_array()) reports.append(report.as_string()) += '\n';
    EXPECT_EQ(outcome.status, 0) << outcome;
    EXPECT_EQ(outcome.out, reports);
    EXPECT_THAT(script.mistakes(), testing::IsEmpty());
    if (!played.contains("script")) {
        EXPECT_EQ(script.applied(), valid_amounts(played));
    }
}

constexpr std::int64_t amounts_in_a_storm = 40;

// Of every three, so many have keys.
Words sends_of_a_storm(std::int64_t keyed) {
    Words calls;
    for (std::int64_t amount = 1; amount <= amounts_in_a_storm; ++amount)
        calls.push_back(amount % 3 < keyed ? fmt::format("send {0} k{0}", amount) : fmt::format("send {}", amount));
    return calls;
}

void expect_true_reports(const support::Outcome& outcome, const std::vector<std::int64_t>& applied) {
    EXPECT_EQ(outcome.status, 0) << outcome;
    EXPECT_TRUE(std::ranges::adjacent_find(applied, std::greater_equal{}) == applied.end())
        << "they were applied as " << testing::PrintToString(applied);
    std::istringstream reports(outcome.out);
    std::int64_t amount = 0;
    for (std::string report; std::getline(reports, report);) {
        const bool is_applied = std::ranges::count(applied, ++amount) != 0;
        EXPECT_TRUE(report == "unknown" || is_applied == (report == "saved")) << amount << " was " << report;
    }
    EXPECT_EQ(amount, amounts_in_a_storm);
    EXPECT_THAT(outcome.out, testing::AllOf(testing::HasSubstr("saved"), testing::HasSubstr("refused")));
}

void weather_storms(const Words& driver) {
    for (const std::uint64_t seed : {1U, 2U, 3U}) {
        SCOPED_TRACE(fmt::format("inputs are given up, with the seed {}", seed));
        Script script(Storm(seed, /*turns_away=*/true));
        const support::Outcome outcome = run(driver, script, sends_of_a_storm(2));
        expect_true_reports(outcome, script.applied());
    }
    SCOPED_TRACE("a program with keys restarts");
    Script script(Storm(4, /*turns_away=*/false));
    const support::Outcome first = run(driver, script, sends_of_a_storm(3));
    EXPECT_EQ(run(driver, script, sends_of_a_storm(3)).out, first.out);
    EXPECT_THAT(first.out, testing::Not(testing::HasSubstr("unknown")));
    expect_true_reports(first, script.applied());
}

void play_all(const Words& driver) {
    weather_storms(driver);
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
