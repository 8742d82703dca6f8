#include "cluster/liveness/reporter.hpp"

#include <gtest/gtest.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;

class ReporterTest : public testing::Test, private AgentShell {
protected:
    Duration reported_disk_stall(Duration unsynced_for) {
        reporter.on_lane_report(0, {.disk_stall = unsynced_for}, now);
        reporter.tick({}, {config.self}, now);
        Duration reported = Duration::max();
        const auto on_report = [&](const agent_frame::Report& report) { reported = report.disk_stall; };
        wire::for_each_frame<agent_frame::Any>(post.take_own().view(), wire::Overloaded{on_report, [](const auto&) {}});
        return reported;
    }

    Instant now{1h};
    AgentConfig config;
    Roster roster{config.self, 5, config.tuning.out_of_touch};
    Post post{config.self, *this};
    Reporter reporter{config, roster, post};

private:
    void send(BoxId /*to*/, ByteView /*frame*/) override {}
    void try_swap(std::uint64_t /*expected*/, std::uint64_t /*version*/, Blob /*bytes*/) override {}
    void journal(MapPtr /*map*/, Blob /*bytes*/) override {}
    void adopt(MapPtr /*map*/) override {}
    void on_change_done(std::uint64_t /*id*/, std::optional<std::string> /*refusal*/) override {}
    void on_pong(BoxId /*from*/, Instant /*stamp*/) override {}
    void note(std::string_view /*line*/) override {}
};

TEST_F(ReporterTest, ADiskIsBlamedOnlyForTheTimeSinceItsBoxThawed) {
    reporter.excuse(12s, now);
    EXPECT_EQ(reported_disk_stall(12s), 0s);
    now += 1s;
    EXPECT_EQ(reported_disk_stall(13s), 1s);
}

TEST_F(ReporterTest, ABoxThatPausesOftenStillTellsOfAStuckDisk) {
    for (Duration stuck_for = 1s; stuck_for <= 5s; stuck_for += 1s) {
        now += 1s;
        reporter.excuse(300ms, now);
        EXPECT_EQ(reported_disk_stall(stuck_for), stuck_for - 300ms);
    }
}

}  // namespace
}  // namespace tandem
