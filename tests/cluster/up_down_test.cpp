#include <csignal>
#include <fstream>

#include "base/os/file.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

class Up : public testing::Test {
protected:
    ~Up() override { run_tandem({"down", "--dir", folder.path()}); }

    [[nodiscard]] std::vector<std::string> up(std::vector<std::string> words = {}) const {
        words.insert(words.begin(), {tandem_program(), "up", "--dir", folder.path(), "--nodes", "1", "--module",
                                     TALLY_MODULE, "--port", std::to_string(ports.first())});
        return words;
    }

    [[nodiscard]] Outcome up_detached() const { return Program(up({"--detach"})).finish(); }

    [[nodiscard]] Outcome tandem(std::vector<std::string> words) const {
        words.insert(words.end(), {"--cluster", folder / "cluster.json"});
        return run_tandem(words);
    }

    [[nodiscard]] pid_t group_of(const std::string& box) const {
        return std::stoi(os::read_file(folder / (box + ".pid")));
    }

    [[nodiscard]] std::vector<pid_t> groups() const {
        return {group_of("b0"), group_of("b1"), group_of("b2"), group_of("b3"), group_of("b4")};
    }

    // Zombies do not count: whether anyone reaps them is up to the machine's init.
    static std::size_t processes_in(const std::vector<pid_t>& groups) {
        std::size_t count = 0;
        for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
            std::string pid;
            std::string name;
            char state = 'Z';
            pid_t parent = 0;
            pid_t group = 0;
            std::ifstream(entry.path() / "stat") >> pid >> name >> state >> parent >> group;
            if (state != 'Z' && std::ranges::find(groups, group) != groups.end()) ++count;
        }
        return count;
    }

    static bool is_up(const Program& program) {
        return eventually([&] { return program.out().find("Stop it with") != std::string::npos; });
    }

    TempFolder folder;
    FreePorts ports{std::size_t{5} * ports_per_box};
};

TEST_F(Up, DownLeavesNothingAndUpResumes) {
    ASSERT_THAT(up_detached(), prints("Tandem is up"));
    ASSERT_THAT(tandem({"send", "tally/a", "Add", R"({"amount":5})"}), prints("saved"));
    const std::vector<pid_t> first = groups();
    EXPECT_EQ(processes_in(first), 15) << "each box has a host, a node and a seat";

    ASSERT_THAT(run_tandem({"down", "--dir", folder.path()}), prints("Stopped"));
    EXPECT_EQ(processes_in(first), 0);
    EXPECT_THAT(tandem({"status"}), fails_with("no box of the cluster is running"));
    EXPECT_THAT(run_tandem({"down", "--dir", folder.path()}), prints("not running"));

    ASSERT_THAT(up_detached(), prints("Resuming"));
    EXPECT_THAT(tandem({"send", "tally/a", "Add", R"({"amount":2})"}), prints("{total: 7}"));
}

TEST_F(Up, RefusesToResumeWithNoDataAndSaysHowToBeginAgain) {
    ASSERT_THAT(up_detached(), prints());
    ASSERT_THAT(run_tandem({"down", "--dir", folder.path()}), prints());
    for (int box = 0; box < 5; ++box) std::filesystem::remove_all(folder / fmt::format("b{}.data", box));
    EXPECT_THAT(up_detached(), AllOf(fails_with("no box has any data"), fails_with(".founded")));
}

TEST_F(Up, AnInterruptStopsEveryProcessEvenOfAFrozenBox) {
    Program program(up());
    ASSERT_TRUE(is_up(program));
    const std::vector<pid_t> boxes = groups();
    ::kill(-boxes[1], SIGSTOP);
    program.signal(SIGINT);
    EXPECT_THAT(program.finish(), prints());
    EXPECT_EQ(processes_in(boxes), 0);
}

TEST_F(Up, BeingKilledLeavesNoProcessBehind) {
    const Program program(up());
    ASSERT_TRUE(is_up(program));
    const std::vector<pid_t> boxes = groups();
    program.signal(SIGKILL);
    EXPECT_TRUE(eventually([&] { return processes_in(boxes) == 0; }));
}

TEST_F(Up, AgainStartsOnlyTheDeadBox) {
    ASSERT_THAT(up_detached(), prints());
    const std::vector<pid_t> before = groups();
    ::kill(-before[2], SIGKILL);
    ASSERT_TRUE(eventually([&] {
        return tandem({"status", "--json"}).json().at("boxes").at(2).at("state") == "down";
    }));

    ASSERT_THAT(up_detached(), prints("Tandem is up"));
    EXPECT_EQ(tandem({"status", "--json"}).json().at("boxes").at(2).at("state"), "up");
    EXPECT_EQ(group_of("b1"), before[1]);
    EXPECT_NE(group_of("b2"), before[2]);
}

TEST_F(Up, SaysWhyWhenItsPortsAreTaken) {
    ASSERT_THAT(up_detached(), prints());
    const TempFolder other;
    EXPECT_THAT(run_tandem({"up", "--detach", "--dir", other.path(), "--module", TALLY_MODULE, "--port",
                            std::to_string(ports.first())}),
                fails_with("in use"));
    EXPECT_THAT(tandem({"status", "--wait"}), prints("is healthy"));
}

TEST_F(Up, RefusesAFileThatIsNoModuleAndWritesNothing) {
    std::ofstream(folder / "notes.so") << "not code";
    EXPECT_THAT(run_tandem({"up", "--dir", folder / "cluster", "--module", folder / "notes.so"}),
                fails_with("cannot be used"));
    EXPECT_FALSE(std::filesystem::exists(folder / "cluster"));
}

TEST_F(Up, InitWritesAFolderThatHostsRunFromAnywhere) {
    std::vector<std::string> init{"init", "--dir", folder / "written", "--nodes", "1", "--module", TALLY_MODULE};
    for (const BoxAddress& box : loopback_boxes(3, ports.first())) {
        init.insert(init.end(), {"--box", fmt::format("{}={}:{}", box.name, box.address, box.port)});
    }
    ASSERT_THAT(run_tandem(init), prints("3 boxes"));
    EXPECT_THAT(run_tandem(init), fails_with("holds a cluster already"));
    std::filesystem::rename(folder / "written", folder / "moved");

    LocalCluster cluster({.folder = folder / "moved", .program = tandem_program()});
    cluster.start_all();
    const std::string file = cluster.folder().cluster_file();
    EXPECT_THAT(run_tandem({"status", "--wait", "--timeout", "60", "--cluster", file}), prints("is healthy"));
    EXPECT_THAT(
        Program({"env", "TANDEM_CLUSTER=" + file, tandem_program(), "send", "tally/a", "Add", R"({"amount":1})"})
            .finish(),
        prints("saved"));
}

TEST_F(Up, ADetachedClusterOutlastsOutputThatNobodyReads) {
    std::vector<std::string> words = up({"--detach", "--boxes", "3"});
    words.insert(words.begin(), {"/bin/sh", "-c", R"("$@" | true)", "sh"});
    Program(words).finish();
    EXPECT_THAT(run_tandem({"down", "--dir", folder.path()}), prints("Stopped"));
}

}  // namespace
}  // namespace tandem::support
