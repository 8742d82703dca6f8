// Runs each class of Python tests, with ports and a folder in which it starts its own clusters and servers.
#include <gmock/gmock.h>

#include "support/program.hpp"
#include "tools/launch/free_ports.hpp"

namespace tandem::support {
namespace {

void run_python(const std::string& name, const std::string& module = "") {
    constexpr std::size_t ports_for_a_test = 64;
    const FreePorts ports(ports_for_a_test);
    const TempFolder scratch;
    const std::string sources = SOURCES;
    const Outcome outcome =
        Program({"/usr/bin/env", "PYTHONPATH=" + sources + "/clients/python:" + sources + "/tests/python",
                 "TEST_PROGRAM=" + tandem_program().string(), "TEST_MODULE=" + module,
                 "TEST_PORT=" + std::to_string(ports.first()), "TEST_FOLDER=" + scratch.path().string(),
                 "PYTHONDONTWRITEBYTECODE=1", PYTHON, "-m", "unittest", name})
            .finish(std::chrono::minutes(10));
    EXPECT_EQ(outcome.status, 0) << outcome;
    EXPECT_THAT(outcome.err, testing::ContainsRegex("Ran [1-9]"));
}

TEST(PythonUnits, AppliesEachInputOnceWhateverIsLostOrLate) {
    run_python("test_numbering");
}

TEST(PythonUnits, SurvivesOddAnswers) {
    run_python("test_odd_answers");
}

TEST(PythonUnits, InstallsAsATypedPackage) {
    run_python("test_package");
}

TEST(Python, MakesEachCall) {
    run_python("test_client.Calls", TALLY);
}

TEST(Python, KeepsItsPromisesThroughFaults) {
    run_python("test_client.Faults", TALLY);
}

TEST(Python, AppliesAKeyOnceAcrossRestarts) {
    run_python("test_client.Keys", TALLY);
}

TEST(Python, WorksOverHttps) {
    run_python("test_client.Https", TALLY);
}

TEST(Python, TheManualsProgramRuns) {
    run_python("test_client.Manual", GRID);
}

TEST(Python, ScansAddUpOrSayThatTheyBrokeOff) {
    run_python("test_scan", BANK);
}

TEST(Python, ConsumesThroughFaults) {
    run_python("test_consume", TALLY);
}

TEST(Examples, BridgeCarriesReadingsAndCommandsThroughMosquitto) {
    run_python("test_mqtt", DEVICES);
}

TEST(Examples, BridgeLosesNothingThatItsBrokerLoses) {
    run_python("test_mqtt_losses", DEVICES);
}

TEST(Examples, BridgePassesNothingOnBeforeItHasSeenWhatMayBeEarlier) {
    run_python("test_mqtt_unseen.Unseen", DEVICES);
}

TEST(Examples, BridgeTakesOnlyADevicesOwnWordUnlessItIsToldOtherwise) {
    run_python("test_mqtt_unseen.ByDefault", DEVICES);
}

TEST(Examples, HistorianWorksWithPoolersStandbysAndFewRights) {
    run_python("test_postgres_sites", TALLY);
}

TEST(Examples, HistorianWritesEachRecordIntoPostgresOnce) {
    run_python("test_postgres", TALLY);
}

}  // namespace
}  // namespace tandem::support
