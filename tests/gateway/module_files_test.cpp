// No module file is believed without a look at its hash, and a box mends its own from the others.

#include <csignal>
#include <fstream>

#include "base/os/file.hpp"
#include "fixture.hpp"

namespace tandem {
namespace {

struct ModuleFiles : GatewayTest {
    [[nodiscard]] std::filesystem::path file_on(BoxId box, std::string_view module) const {
        return cluster.data(box) / "modules" / fmt::format("{}.so", module);
    }
    std::string running_module() { return std::string(cluster.status().at("module").as_string()); }

    void kill_nodes(BoxId box) const {
        for (const pid_t pid : cluster.pids(box)) {
            if (os::read_file(fmt::format("/proc/{}/comm", pid)) == "tandem-node\n") ::kill(pid, SIGKILL);
        }
    }
    void expect_totals(std::int64_t total) {
        for (int key = 0; key < 30; ++key) {
            const auto answer = cluster.send(fmt::format("tally/{}", key), "Add", R"({"amount":1})");
            EXPECT_EQ(answer.at_pointer("/reply/total"), total);
        }
    }
};

TEST_F(ModuleFiles, ADamagedFileIsFetchedAgainAndNeverRun) {
    expect_totals(1);
    const std::string sound = os::read_file(TALLY1_MODULE);
    const std::filesystem::path damaged = file_on(0, running_module());

    // It loads well, and counts double.
    std::ofstream(damaged, std::ios::binary) << os::read_file(TALLY2_MODULE);
    kill_nodes(0);
    expect_totals(2);
    EXPECT_TRUE(support::eventually([&] { return os::read_file(damaged) == sound; }));
}

TEST_F(ModuleFiles, ADeletedFileIsFetchedAgain) {
    expect_totals(1);
    const std::string sound = os::read_file(TALLY1_MODULE);
    const std::filesystem::path deleted = file_on(1, running_module());
    std::filesystem::remove(deleted);
    kill_nodes(1);
    expect_totals(2);
    EXPECT_TRUE(support::eventually([&] { return exists(deleted) && os::read_file(deleted) == sound; }));
}

TEST_F(ModuleFiles, ANodeMapsNoCodeFromTheDataFolderWhichMayBeMountedNoexec) {
    expect_totals(1);
    for (const pid_t pid : cluster.pids(0)) {
        EXPECT_THAT(os::read_file(fmt::format("/proc/{}/maps", pid)), testing::Not(testing::HasSubstr("/modules/")));
    }
}

TEST_F(ModuleFiles, AModuleThatNothingNeedsMayBeLostEverywhere) {
    // Not the first module, which a founder can read again from its configuration.
    ASSERT_TRUE(call("POST", "/v1/deploy", os::read_file(TALLY2_MODULE)).ok());
    const std::string replaced = running_module();
    ASSERT_TRUE(call("POST", "/v1/deploy", os::read_file(TALLY1_MODULE)).ok());
    expect_totals(1);

    // A box that comes back empty starts from snapshots, which hold nothing of the replaced module.
    cluster.wipe(2);
    for (const BoxId box : {0, 1}) ASSERT_TRUE(std::filesystem::remove(file_on(box, replaced)));
    cluster.start(2);
    cluster.wait_healthy();
    gateway = 2;
    EXPECT_EQ(add(1, R"({"amount":1})", "0").json().at_pointer("/reply/total"), 2);
}

}  // namespace
}  // namespace tandem
