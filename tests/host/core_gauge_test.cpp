#include "host/core_gauge.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <fstream>

#include "support/temp_folder.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

class CoreGauges : public testing::Test {
protected:
    void write(const std::string& file, const std::string& text) {
        std::filesystem::create_directories((root.path() / file).parent_path());
        std::ofstream(root.path() / file) << text;
    }
    // Four processors, of which the first is never idle.
    void write_ticks(int idle, int stolen) {
        std::string text = "cpu  1 0 0 0 0 0 0 0 0 0\ncpu0 1 0 0 0 0 0 0 0 0 0\n";
        for (int cpu = 1; cpu < 4; ++cpu) text += fmt::format("cpu{} 1 0 0 {} 0 0 0 {} 0 0\n", cpu, idle, stolen);
        write("proc/stat", text + "intr 1 2 3\n");
    }

    support::TempFolder root;
};

TEST_F(CoreGauges, CountOnlyTheBoxsOwnProcessors) {
    CoreGauge gauge({1, 2}, root.path());
    write_ticks(1000, 1000);
    gauge.look(Instant(1s), {});
    write_ticks(1020, 1040);
    const Cores cores = gauge.look(Instant(2s), 100ms);
    EXPECT_EQ(std::tuple(cores.all, cores.idle, cores.stolen, cores.upkeep), std::tuple(200, 40, 80, 10));
    EXPECT_EQ(cores.spare(), 25) << "half of what it asks for is stolen";
}

TEST_F(CoreGauges, KeepToTheTightestQuotaOfAContainer) {
    write("proc/self/cgroup", "0::/pod/box\n");
    write("sys/fs/cgroup/pod/cpu.max", "150000 100000\n");
    write("sys/fs/cgroup/pod/box/cpu.max", "max 100000\n");
    CoreGauge gauge({0, 1, 2, 3}, root.path());
    write_ticks(1000, 0);
    gauge.look(Instant(1s), {});
    write_ticks(1080, 0);
    write("sys/fs/cgroup/pod/cpu.stat", "usage_usec 1400000\n");
    const Cores cores = gauge.look(Instant(2s), {});
    EXPECT_EQ(std::tuple(cores.all, cores.idle), std::tuple(150, 10));
}

TEST_F(CoreGauges, ReadAQuotaOfTheFirstVersion) {
    write("proc/self/cgroup", "3:cpuset:/other\n2:cpu,cpuacct:/\n");
    write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "200000\n");
    write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
    CoreGauge gauge({0, 1, 2, 3}, root.path());
    gauge.look(Instant(1s), {});
    write("sys/fs/cgroup/cpu/cpuacct.usage", "500000000\n");
    EXPECT_EQ(gauge.look(Instant(2s), {}).idle, 150);
}

TEST_F(CoreGauges, TakeABoxForIdleIfTheSystemSaysNothing) {
    write("proc/stat", "cpu  0 0 0 0 0 0 0 0 0 0\ncpu0 0 0 0 0 0 0 0 0 0 0\n");
    CoreGauge gauge({0}, root.path());
    gauge.look(Instant(1s), {});
    EXPECT_FALSE(Room{gauge.look(Instant(2s), {})}.is_short());
}

}  // namespace
}  // namespace tandem
