#include <gmock/gmock.h>

#include "support/outcomes.hpp"

namespace tandem::support {
namespace {

TEST(Arguments, AMistakePointsToTheCommandsHelp) {
    EXPECT_THAT(run_tandem({"box", "drain"}),
                AllOf(fails_with("BOX is required"), fails_with("`tandem box drain --help`")));
    EXPECT_THAT(run_tandem({"stauts"}), fails_with("stauts"));
    EXPECT_THAT(run_tandem({"send", "meter/1", "Reading", "--seq", "1"}), fails_with("--producer"));
    EXPECT_THAT(run_tandem({"up", "--dir", "unused", "--nodes", "0"}), fails_with("--nodes"));
    EXPECT_THAT(run_tandem({"token"}), fails_with("revoke"));
}

TEST(Arguments, AKeyOrProducerThatWouldNotIdentifyTheInputIsAMistake) {
    for (const char* name : {"", "a ", "a\r\n"}) {
        EXPECT_THAT(run_tandem({"send", "meter/1", "Reading", "--key", name}), fails_with("must not be empty"));
        EXPECT_THAT(run_tandem({"send", "meter/1", "Reading", "--producer", name, "--seq", "1"}),
                    fails_with("must not be empty"));
    }
}

TEST(Arguments, AStarNamesNoSingleProcessAndStandsOnlyAtTheEnd) {
    for (const char* command : {"inspect", "logs", "kill", "erase", "replay"})
        EXPECT_THAT(run_tandem({command, "meter/*"}), fails_with("takes one process")) << command;
    EXPECT_THAT(run_tandem({"send", "meter/*", "Reading"}), fails_with("takes one process"));
    for (const char* command : {"ps", "top", "export", "inspect"})
        EXPECT_THAT(run_tandem({command, "*/17"}), fails_with("only at the end")) << command;
}

TEST(Arguments, AnAddressIsNotTakenForALocalPath) {
    const std::vector<std::vector<std::string>> commands{{"backup", "--to"},
                                                         {"restore", "--from"},
                                                         {"new"},
                                                         {"deploy"},
                                                         {"table", "set", "tariffs"},
                                                         {"down", "--dir"},
                                                         {"status", "--cluster"},
                                                         {"host", "--config", "b0.toml", "--data"},
                                                         {"init", "--box", "b0=127.0.0.1:7400", "--dir"}};
    for (std::vector<std::string> words : commands) {
        const bool takes_a_bucket = words.front() == "backup" || words.front() == "restore";
        words.emplace_back(takes_a_bucket ? "gs://plant/grid" : "s3://plant/grid");
        EXPECT_THAT(run_tandem(words), fails_with("looks like an address")) << words.front();
    }
    const auto restore_from = [](const char* path) {
        return run_tandem({"restore", "--cluster", "missing.json", "--from", path});
    };
    for (const char* address : {"file:///backups", "vault:/backups", "me@vault:grid", "vault:grid", "s3:plant/grid"})
        EXPECT_THAT(restore_from(address), fails_with("looks like an address"));
    for (const char* path : {"grid-08:00", "./vault:/backups", "/backups/me@08:00"})
        EXPECT_THAT(restore_from(path), fails_with("missing.json"));
}

TEST(Arguments, ANumberWithLeadingZerosIsDecimal) {
    EXPECT_THAT(run_tandem({"ps", "--limit", "0020000"}), fails_with("20000 not in range"));
}

TEST(Arguments, HelpListsTheCommandsForUsersOnly) {
    EXPECT_THAT(run_tandem({"--help"}), AllOf(prints("deploy"), Not(prints("check-module"))));
}

TEST(Arguments, ACommandWithoutAClusterSaysHowToNameOne) {
    EXPECT_THAT(Program({"env", "-u", "TANDEM_CLUSTER", tandem_program(), "status"}).finish(),
                fails_with("TANDEM_CLUSTER"));
    EXPECT_THAT(run_tandem({"status", "--cluster", "missing.json"}), fails_with("missing.json"));
}

}  // namespace
}  // namespace tandem::support
