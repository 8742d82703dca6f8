// The real command on small clusters. These check answers; speed is for real runs to judge.
#include <gmock/gmock.h>

#include <list>

#include "support/test_cluster.hpp"
#include "tools/launch/free_ports.hpp"

namespace tandem::bench {
namespace {

using support::Outcome;
using testing::HasSubstr;

Outcome bench(std::vector<std::string> flags) {
    flags.insert(flags.begin(), {"bench", "--json", "--seconds=2", "--warm-up=0.5", "--state-bytes=1000", "--seed=1",
                                 "--max-wait=60"});
    return support::run_tandem(flags);
}

TEST(Bench, GridIsRightThroughASilentKill) {
    const Outcome run = bench({"--nodes=1", "--processes=600", "--rate=4000", "--threads=2", "--fault=kill"});
    ASSERT_EQ(run.status, 0) << run;
    const boost::json::value figures = run.json();
    EXPECT_EQ(figures.at("ok"), true);
    EXPECT_GT(figures.at("records").to_number<int>(), 200);
    EXPECT_GT(figures.at("repair_ms").to_number<double>(), 0);
    EXPECT_GT(figures.at("timers_fired").to_number<int>(), 30);
    EXPECT_GT(figures.at("console_moves").to_number<int>(), 0);
    for (const char* const name : {"sent_bytes_per_event", "packets_per_second", "loads", "primaries_replaced"})
        EXPECT_GT(figures.at(name).to_number<double>(), 0) << name;
}

TEST(Bench, AnOperatorsWaitsAreGivenApart) {
    const Outcome run = bench({"--boxes=3", "--nodes=1", "--processes=300", "--rate=1000", "--operator"});
    ASSERT_EQ(run.status, 0) << run;
    const boost::json::value figures = run.json();
    EXPECT_GT(figures.at("operator_p99_ms").to_number<double>(), 0);
    EXPECT_GE(figures.at("operator_longest_ms").to_number<double>(), figures.at("operator_p99_ms").to_number<double>());
}

TEST(Bench, TheNationalLoadIsRightThroughStormsAndAKill) {
    const Outcome run =
        support::run_tandem({"bench", "--json", "--load=national", "--nodes=1", "--processes=20520", "--threads=3",
                             "--warm-up=0", "--seconds=6", "--storms=3", "--fault=kill", "--seed=1", "--max-wait=60"});
    ASSERT_EQ(run.status, 0) << run;
    const boost::json::value figures = run.json();
    const double readings = 20'000 * (0.08 + 1.0 / 300) * figures.at("seconds").to_number<double>();
    EXPECT_NEAR(figures.at("inputs").to_number<double>(), readings + 2000, 20);
    EXPECT_GT(figures.at("timers_fired").to_number<int>(), 20 * 6);
    EXPECT_GT(figures.at("memory_bytes_per_meter").to_number<int>(), 130);
    ASSERT_EQ(figures.at("storms").as_array().size(), 3);
    for (const boost::json::value& storm : figures.at("storms").as_array())
        EXPECT_GT(storm.at("own_p50_ms").to_number<double>(), 0) << storm;
}

// Each box holds about 64 MB of meters.
TEST(Bench, TheNationalLoadIsRightInATenthOfItsMemoryThroughAKill) {
    const Outcome run =
        support::run_tandem({"bench", "--json", "--load=national", "--nodes=1", "--shards=10", "--processes=51300",
                             "--state-bytes=2048", "--memory=6MB", "--warm-up=0", "--seconds=3", "--storms=1",
                             "--storms-by=broadcast", "--fault=kill", "--seed=1", "--max-wait=60"});
    ASSERT_EQ(run.status, 0) << run;
    EXPECT_GT(run.json().at("repair_ms").to_number<double>(), 0);
}

TEST(Bench, AConsumerGetsEveryRecordOverBothInterfaces) {
    const Outcome run = bench({"--load=consumer", "--boxes=3", "--nodes=1", "--processes=1000", "--rate=5000"});
    ASSERT_EQ(run.status, 0) << run;
    const boost::json::array trials = run.json().at("consumers").as_array();
    ASSERT_EQ(trials.size(), 2);
    for (const boost::json::value& trial : trials) EXPECT_EQ(trial.at("records"), 10'000) << trial;
}

TEST(Bench, EachOfSeveralKillsIsFollowedByARejoin) {
    const Outcome run = bench({"--nodes=1", "--processes=600", "--rate=4000", "--kills=2", "--no-after-trim"});
    ASSERT_EQ(run.status, 0) << run;
    const boost::json::array faults = run.json().at("faults").as_array();
    ASSERT_EQ(faults.size(), 2);
    for (const boost::json::value& fault : faults) {
        EXPECT_GT(fault.at("promoted_ms").to_number<double>(), 0) << fault;
        EXPECT_GT(fault.at("rejoin_longest_wait_ms").to_number<double>(), 0) << fault;
    }
}

TEST(Bench, GridIsRightThroughTheLossOfAZone) {
    const Outcome run =
        bench({"--nodes=1", "--processes=600", "--rate=4000", "--boxes=6", "--zones=3", "--fault=zone"});
    ASSERT_EQ(run.status, 0) << run;
    EXPECT_EQ(run.json().at("faults").at(0).at("boxes").as_array().size(), 2);
    EXPECT_GT(run.json().at("repair_ms").to_number<double>(), 0);
}

TEST(Bench, GridIsRightThroughABlackout) {
    const Outcome run = bench({"--boxes=3", "--nodes=1", "--processes=600", "--rate=4000", "--fault=blackout"});
    ASSERT_EQ(run.status, 0) << run;
    const boost::json::value figures = run.json();
    constexpr double outage_ms = 1000;
    EXPECT_GT(figures.at("repair_ms").to_number<double>(), outage_ms);
    EXPECT_GT(figures.at("longest_wait_ms").to_number<double>(), outage_ms);
    EXPECT_GT(figures.at("largest_host_mib").at("peak").to_number<double>(), 0);
}

TEST(Bench, TimesBroadcastsAndScansUnderLoad) {
    const Outcome run =
        bench({"--boxes=3", "--nodes=1", "--processes=600", "--rate=4000", "--broadcasts=2", "--scans=1"});
    ASSERT_EQ(run.status, 0) << run;
    EXPECT_GT(run.json().at("broadcast_ms").to_number<double>(), 0);
    EXPECT_GT(run.json().at("scan_ms").to_number<double>(), 0);
}

TEST(Bench, TimesQueriesAndChecksTheirAnswers) {
    for (const char* const load : {"--load=grid", "--load=national"}) {
        const Outcome run = bench(
            {load, "--boxes=3", "--nodes=1", "--processes=2052", "--rate=1000", "--queries=2", "--queries-at-once=2"});
        ASSERT_EQ(run.status, 0) << run;
        EXPECT_GT(run.json().at("query_ms").to_number<double>(), 0);
    }
}

TEST(Bench, TimesBackupsDeploysAndSplitsUnderLoad) {
    const Outcome run =
        bench({"--boxes=3", "--nodes=1", "--processes=600", "--rate=4000", "--backups=1", "--deploys=2", "--splits=1"});
    ASSERT_EQ(run.status, 0) << run;
    EXPECT_GT(run.json().at("backup_longest_wait_ms").to_number<double>(), 0);
    EXPECT_GT(run.json().at("deploy_longest_wait_ms").to_number<double>(), 0);
    EXPECT_GT(run.json().at("split_longest_wait_ms").to_number<double>(), 0);
}

TEST(Bench, AnIdleClusterIsSentNothing) {
    const Outcome run = bench({"--boxes=3", "--nodes=1", "--processes=1500", "--load=idle"});
    ASSERT_EQ(run.status, 0) << run;
    EXPECT_EQ(run.json().at("inputs"), 0);
    EXPECT_GT(run.json().at("cores").to_number<double>(), 0);
}

class Shape : public testing::TestWithParam<const char*> {};

TEST_P(Shape, CountsAddUp) {
    const Outcome run = bench({"--boxes=3", "--nodes=1", "--processes=1500", "--rate=6000", "--load", GetParam()});
    ASSERT_EQ(run.status, 0) << run;
    EXPECT_GT(run.json().at("records").to_number<int>(), 0);
}

INSTANTIATE_TEST_SUITE_P(Bench, Shape, testing::Values("relay", "pairs", "hot", "fan-out"));

TEST(Bench, TimesEveryInterface) {
    const Outcome run = bench({"--boxes=3", "--nodes=1", "--load=interfaces"});
    ASSERT_EQ(run.status, 0) << run;
    const boost::json::value figures = run.json();
    EXPECT_EQ(figures.at("interfaces").as_array().size(), 14);
}

TEST(Bench, HasNoFiguresWhenAProcessLosesItsState) {
    support::TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    support::Program run({support::tandem_program(), "bench", "--json", "--cluster", cluster.folder().cluster_file(),
                          "--processes=100", "--rate=2000", "--seconds=8", "--patience=10"});
    boost::json::value listed;
    ASSERT_TRUE(support::eventually([&] {
        listed = cluster.client().get("/v1/processes?prefix=substation/").at("processes");
        return !listed.as_array().empty() && listed.at(0).at("records") != 0;
    }));
    cluster.client().ask({"DELETE", rest::process_path(listed.at(0).at("name").as_string())});

    const Outcome outcome = run.finish();
    EXPECT_EQ(outcome.status, 1);
    EXPECT_EQ(outcome.json().at("ok"), false);
    EXPECT_THAT(outcome.out, HasSubstr("wrong answer"));
    EXPECT_THAT(outcome.out, testing::Not(HasSubstr("messages_per_second")));
}

TEST(Bench, SeveralRunsShareOnePopulationAndEachChecksItsPart) {
    support::TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    const auto start = [&](const char* part, const char* max_wait) {
        return support::Program({support::tandem_program(), "bench", "--json", "--cluster",
                                 cluster.folder().cluster_file(), "--processes=500", "--rate=4000", "--state-bytes=100",
                                 "--warm-up=0", "--seconds=2", "--skew=0", "--seed=7", "--parts=2", part, max_wait});
    };
    support::Program first = start("--part=0", "--max-wait=60");
    support::Program impatient = start("--part=1", "--max-wait=0");
    const Outcome passed = first.finish();
    const Outcome failed = impatient.finish();
    ASSERT_EQ(passed.status, 0) << passed;
    EXPECT_EQ(failed.status, 1);
    ASSERT_THAT(failed.err, HasSubstr("a client waited"));

    const auto inputs = [](const Outcome& run) {
        return run.json().at("inputs").to_number<double>() / run.json().at("seconds").to_number<double>();
    };
    EXPECT_NEAR(inputs(passed) + inputs(failed), 4000.0 / 4 + 20, 10);
    const boost::json::array substations =
        cluster.client().get("/v1/processes?prefix=substation/").at("processes").as_array();
    ASSERT_EQ(substations.size(), 5);
    const auto district = [](const boost::json::value& process) {
        const std::string name(process.at("name").as_string());
        return name.substr(0, name.find('-'));
    };
    for (const boost::json::value& substation : substations)
        EXPECT_EQ(district(substation), district(substations.front()));
}

TEST(Bench, TellsWhereAReadingWaitedForAPausedBox) {
    const Outcome run = bench({"--boxes=4", "--nodes=1", "--load=national", "--processes=20520", "--rate=4000",
                               "--fault=pause", "--fault-seconds=1", "--stall-every=2", "--where"});
    ASSERT_EQ(run.status, 0) << run;
    EXPECT_EQ(run.json().at("ok"), true);
    for (const char* const row :
         {"3 of 4 boxes lived", "| Audits passed | 1 of 1 |", "| Primaries are taken over |", "take_over ",
          "| commit |", "| acknowledgement |", "| record |", "| The median of each column |"})
        EXPECT_THAT(run.err, HasSubstr(row));
}

// Seven machines are played by as many scripts on this one.
TEST(Bench, MakesOneTableFromTheFilesOfManyMachines) {
    constexpr int boxes = 6;
    const support::TempFolder folder;
    const FreePorts ports(std::size_t{10} * boxes);
    const std::string prefix = std::filesystem::path(support::tandem_program()).parent_path().parent_path();
    const std::string kit = folder.path() / "kit";
    const std::string results = folder.path() / "results";
    const Outcome prepared =
        support::Program({"python3", "-B", prefix + "/lib/tandem/where/where.py", "prepare", kit, "small", "--prefix",
                          prefix, "--boxes=6", "--host=127.0.0.1", fmt::format("--port={}", ports.first())})
            .finish();
    ASSERT_EQ(prepared.status, 0) << prepared;
    const std::string start = std::to_string(std::time(nullptr) + 25);
    std::list<support::Program> machines;
    for (int number = 0; number <= boxes; ++number) {
        machines.emplace_back(std::vector<std::string>{"python3", kit + "/where.py", "machine", std::to_string(number),
                                                       "7", start, results, "small", "--load=--processes 20520",
                                                       "--seconds=4", "--lasts=16", "--scratch", folder.path()});
    }
    for (support::Program& machine : machines) {
        const Outcome played = machine.finish();
        ASSERT_EQ(played.status, 0) << played;
    }
    const Outcome table = support::Program({"python3", kit + "/where.py", "table", results, "--slots"}).finish();
    ASSERT_EQ(table.status, 0) << table;
    for (const char* const row : {"4 of 6 boxes lived", "| Primaries are taken over |", "take_over ", "| record |"})
        EXPECT_THAT(table.out, HasSubstr(row));
}

TEST(Bench, RefusesAFaultThatTheClusterCannotOutlive) {
    const Outcome run = bench({"--boxes=4", "--fault=kill-two"});
    EXPECT_NE(run.status, 0);
    EXPECT_THAT(run.err, HasSubstr("five boxes"));
    EXPECT_THAT(bench({"--zones=2", "--fault=zone"}).err, HasSubstr("three zones"));
}

TEST(Grid, TakesAPlainReadingWithNoSetUp) {
    support::TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    for (int count = 0; count < 40; ++count) cluster.send("meter/17", "Reading", R"({"watt_hours":50000})");
    EXPECT_EQ(cluster.state("meter/17").at("total"), 2'000'000);
    EXPECT_EQ(cluster.send("substation/0", "Command", R"({"meter":"meter/"})").at("reply_type"), "Rejected");
    const auto decisions = cluster.records("substation/0", 1);
    ASSERT_EQ(decisions.size(), 1);
    EXPECT_GT(decisions[0].at("body").at("shed_percent").to_number<int>(), 0);
    EXPECT_TRUE(support::eventually([&] { return cluster.state("meter/17").at("allowed_percent") != 100; }));
}

}  // namespace
}  // namespace tandem::bench
