// Runs each class of Java tests, with ports and a folder in which it starts its own clusters.
#include <gmock/gmock.h>

#include "support/program.hpp"
#include "tools/launch/free_ports.hpp"

namespace tandem::support {
namespace {

void run_java(const std::string& name, const std::string& module = "") {
    constexpr std::size_t ports_for_a_test = 64;
    const FreePorts ports(ports_for_a_test);
    const TempFolder scratch;
    const Outcome outcome =
        Program({"/usr/bin/env", "TEST_PROGRAM=" + tandem_program().string(), "TEST_MODULE=" + module,
                 "TEST_PORT=" + std::to_string(ports.first()), "TEST_FOLDER=" + scratch.path().string(),
                 std::string("TEST_SOURCES=") + SOURCES, "java", "-Xmx1g", "-cp", JAVA_CLASSES,
                 "org.junit.platform.console.ConsoleLauncher", "execute", "--fail-if-no-tests", "--disable-ansi-colors",
                 "--select-class=tandem." + name})
            .finish(std::chrono::minutes(10));
    EXPECT_EQ(outcome.status, 0) << outcome;
}

TEST(JavaUnits, AppliesEachInputOnceWhateverIsLostOrLate) {
    run_java("NumberedTest");
}

TEST(JavaUnits, ChangesNoValue) {
    run_java("JsonTest");
}

TEST(JavaUnits, SurvivesOddAnswers) {
    run_java("OddAnswersTest");
}

TEST(Java, MakesEachCall) {
    run_java("CallsTest", TALLY);
}

TEST(Java, KeepsItsPromisesThroughFaults) {
    run_java("FaultsTest", TALLY);
}

TEST(Java, WorksOverHttps) {
    run_java("HttpsTest", TALLY);
}

TEST(Java, TheManualsProgramRuns) {
    run_java("ManualTest", GRID);
}

}  // namespace
}  // namespace tandem::support
