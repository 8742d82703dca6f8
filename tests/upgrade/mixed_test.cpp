// Until the upgrade, this program must replay a log exactly as the previous release does. The copies compare their
// digests, so a change that does not wait for the new protocol raises an alert.
#include <fmt/format.h>

#include "base/os/file.hpp"
#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "io/storage/offline.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

namespace json = boost::json;

class MixedCluster : public testing::Test {
protected:
    void roll(BoxId box) {
        cluster.use_program(tandem_program());
        cluster.restart(box);
        cluster.wait_healthy();
    }

    // Deals so many rounds, and does that meanwhile.
    void play(std::string_view step, const std::function<void()>& meanwhile) {
        SCOPED_TRACE(step);
        constexpr int rounds = 50;
        cluster.send("dealer/1", "Open", fmt::format(R"({{"rounds":{}}})", rounds));
        for (int player = 25; player < 30; ++player)
            cluster.send(fmt::format("player/{}", player), "Play", R"({"moves":3})");
        meanwhile();
        dealt += rounds;
        ASSERT_TRUE(eventually([&] { return cluster.state("dealer/1").at("dealt") == dealt; }));
        cluster.wait_healthy();
        const json::value status = cluster.status();
        EXPECT_EQ(status.at("alerts"), json::array());
        for (const json::value& box : status.at("boxes").as_array()) {
            const json::value* const divergences = box.as_object().if_contains("divergences");
            EXPECT_TRUE(divergences == nullptr || *divergences == 0) << box;
        }
    }

    void run(std::vector<std::string> words) {
        const Outcome outcome = cluster.tandem(std::move(words));
        EXPECT_EQ(outcome.status, 0) << outcome.err;
    }

    TestCluster cluster{{.module = PREVIOUS_GAMBLERS1, .boxes = 4, .shards = 4, .program = PREVIOUS_PROGRAM}};
    int dealt = 0;
};

TEST_F(MixedCluster, BothProgramsReplayEveryKindOfEventAlike) {
    const TempFolder scratch;
    os::replace_file(scratch / "odds", R"({"value":7})");
    play("before the roll", [] {});
    play("half rolled", [&] {
        roll(0);
        roll(2);
    });
    play("a table", [&] { run({"table", "set", "odds", scratch / "odds"}); });
    play("a kill", [&] { std::ignore = cluster.tandem({"kill", "player/29"}); });  // It may have ended by itself.
    play("a parked process", [&] {
        cluster.send("player/20", "Trip", "{}");
        ASSERT_TRUE(eventually([&] { return cluster.inspect("player/20").at("parked").is_object(); }));
        run({"resume", "--skip", "player/20"});
    });
    play("slow handlers", [&] {  // So that mail waits in the snapshots that the restarted boxes load or fetch.
        for (const BoxId box : {2, 1}) {
            for (int dealer = 0; dealer < 4; ++dealer)
                cluster.send(fmt::format("dealer/{}-{}", box, dealer), "Open", "{}");
            cluster.use_program(box == 2 ? tandem_program() : PREVIOUS_PROGRAM);
            cluster.kill(box);
            std::filesystem::remove_all(cluster.data(box));
            cluster.start(box);
            cluster.wait_healthy();
        }
    });
    play("a split", [&] { run({"split", "--to", "6"}); });
    play("a deploy", [&] { run({"deploy", PREVIOUS_GAMBLERS2, "--drop", "gamblers::Suit.trumps"}); });
    play("the upgrade", [&] {
        roll(1);
        roll(3);
        run({"upgrade"});
    });
    play("upgraded", [] {});
    EXPECT_TRUE(eventually([&] { return cluster.status().at("parked") == 0; }));
}

TEST_F(MixedCluster, AnUpgradeEndsOnlyOnceEveryCopyHasANewBase) {
    if (std::string_view(PREVIOUS_PROGRAM) == tandem_program()) GTEST_SKIP() << "this checkout has no git history";
    play("before the roll", [&] { run({"split", "--to", "6"}); });
    for (const BoxId box : cluster.boxes()) roll(box);
    const auto ask_for_upgrade = [&] { return cluster.client().command({"POST", "/v1/upgrade"}).json(); };
    EXPECT_EQ(ask_for_upgrade().at("needs_bases"), true);  // As if the command had been killed after its first step.
    std::map<ShardId, Position> upgraded_after;
    for (const BoxId box : cluster.boxes()) {
        storage::for_each_logged_entry(cluster.data(box), [&](const Entry& entry) {
            upgraded_after[entry.shard] = std::max(upgraded_after[entry.shard], entry.position);
        });
    }

    run({"upgrade"});
    const MapPtr map = decode_map(read_journaled_map(cluster.data(0)));
    for (ShardId shard = 0; shard < map->shard_count(); ++shard) {
        for (const Member& member : map->shards[shard].members()) {
            const Holdings held = storage::read_holdings(cluster.data(member.box), shard);
            EXPECT_GT(held.snapshot_position, upgraded_after.at(shard)) << shard << " on " << member.box;
        }
    }

    // Another run must not cost the past again.
    const json::value ended = ask_for_upgrade();
    EXPECT_EQ(ended.at("needs_bases"), false);
    run({"upgrade"});
    EXPECT_EQ(ask_for_upgrade(), ended);
    play("upgraded", [] {});
}

TEST_F(MixedCluster, ABackupOfThePreviousReleaseIsRestoredThoughADeployWouldRefuseItsModules) {
    const TempFolder backup;
    cluster.send("dealer/1", "Open", "{}");
    run({"deploy", PREVIOUS_GAMBLERS2, "--drop", "gamblers::Suit.trumps"});
    Program previous({PREVIOUS_PROGRAM, "backup", "--to", backup.path(), "--cluster", cluster.folder().cluster_file()});
    ASSERT_THAT(previous.finish(), prints("Backed up"));
    cluster.stop_all();

    TestCluster fresh({.boxes = 3, .shards = 3});
    const rest::Request old_module{"POST", "/v1/restores/1/modules", os::read_file(PREVIOUS_GAMBLERS1)};
    EXPECT_EQ(fresh.client().call(old_module).status, 409) << "no restore has begun";
    ASSERT_THAT(fresh.tandem({"restore", "--from", backup.path()}), prints("Restored"));
    ASSERT_THAT(fresh.tandem({"release"}), prints("Released"));
    EXPECT_EQ(fresh.state("dealer/1").at("dealt"), 1);
    EXPECT_EQ(fresh.client().call(old_module).status, 409) << "as from a restore that had stalled";
}

TEST_F(MixedCluster, TakesABackupOfThisReleaseOnlyAfterTheUpgrade) {
    const TempFolder backup;
    {
        TestCluster later({.module = PREVIOUS_GAMBLERS1, .boxes = 3, .shards = 3});
        later.send("dealer/1", "Open", "{}");
        ASSERT_THAT(later.tandem({"backup", "--to", backup.path()}), prints("Backed up"));
    }
    for (BoxId box = 0; box < 4; ++box) roll(box);
    if (std::string_view(PREVIOUS_PROGRAM) != tandem_program()) {
        EXPECT_THAT(cluster.tandem({"restore", "--from", backup.path()}), fails_with("Run `tandem upgrade` first"));
    }
    run({"upgrade"});
    run({"restore", "--from", backup.path()});
    EXPECT_EQ(cluster.state("dealer/1").at("dealt"), 1);
}

}  // namespace
}  // namespace tandem::support
