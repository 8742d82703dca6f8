// A state that is saved but cannot be loaded, and that no audit meets.
#include <gmock/gmock.h>

#include <tandem/tandem.hpp>

#include "module/module.hpp"
#include "simulation/expect_rare_path.hpp"
#include "tools/sim/cluster.hpp"

namespace tandem::sim::tanks {

template <bool IsMended>
struct Percent {
    int value = 0;
};

}  // namespace tandem::sim::tanks

template <bool IsMended>
struct tandem::SavedAs<tandem::sim::tanks::Percent<IsMended>> {
    static int save(sim::tanks::Percent<IsMended> percent) { return percent.value; }
    static sim::tanks::Percent<IsMended> load(int value) {
        if (value > 100 && !IsMended) throw std::out_of_range("over 100 percent");
        return {value};
    }
};

namespace tandem::sim::tanks {

using namespace std::chrono_literals;

struct Pour {
    int percent = 0;
};
TANDEM_FIELDS(Pour, percent)

template <bool IsMended>
struct Tank {
    Percent<IsMended> level;

    void on(Context& ctx, const Pour& pour) {
        level.value += pour.percent;
        ctx.send("gauge/1", pour);
    }
};
TANDEM_FIELDS(Tank<false>, level)
TANDEM_FIELDS(Tank<true>, level)

struct Gauge {
    static void on(Context& ctx, const Pour& pour) { ctx.emit(pour); }
};
TANDEM_FIELDS(Gauge)

template <bool IsMended>
void define(Types& types) {
    types.process<Tank<IsMended>, Pour>("tank");
    types.process<Gauge, Pour>("gauge");
}

class UnloadableState : public testing::TestWithParam<std::uint64_t> {};

TEST_P(UnloadableState, IsInNoSnapshotThatItsEventsFollow) {
    const ExpectRarePath rare_path("a snapshot waits for a state that cannot be loaded");
    const std::uint64_t parked = rare_paths_taken()["a state that cannot be loaded parks"];
    Cluster cluster({.seed = GetParam(), .module = Module::linked(&module_entry<&define<false>>)});
    const ModuleHash mended = cluster.add_module(Module::linked(&module_entry<&define<true>>));
    Client& client = cluster.add_client("client");
    ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    std::string tank = "tank/1";
    while (cluster.shard_of(tank) == cluster.shard_of("gauge/1")) tank += '1';
    std::vector<int> poured;
    std::vector<int> gauged;
    client.follow("gauge/1", [&](RecordNumber /*number*/, ByteView record) {
        gauged.push_back(decode_message<Pour>(record).value_or(Pour{}).percent);
    });
    for (int percent = 0; percent < 200; ++percent) {
        client.send(tank, encode_message(Pour{poured.emplace_back(percent)}));
        cluster.run_for(20ms);
        if (percent % 40 == 20) cluster.pause((GetParam() + percent / 40) % cluster.box_count(), 500ms);
    }
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.power_off(box);
    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.start(box);

    const auto ask = [&](const request::Any& request) {
        client.call(cluster.shard_of(tank), request, [](const answer::Any& /*any*/) {});
        EXPECT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
    };
    ask(request::Prepare{mended, 1});
    ask(request::Switch{mended, 1});
    ask(request::Resume{tank, false, ProducerId{1}});
    cluster.run_for(5s);
    EXPECT_EQ(gauged, poured);
    EXPECT_GT(rare_paths_taken()["a state that cannot be loaded parks"], parked);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    EXPECT_EQ(cluster.divergences(), 0);
    EXPECT_THAT(cluster.problems(), testing::IsEmpty());
}

// The shard is revived only once it has three copies, and those need a snapshot of the one that is left.
TEST_P(UnloadableState, DoesNotHoldUpARecoveryFromOneDisk) {
    const ExpectRarePath rare_path("a snapshot waits for a state that cannot be loaded");
    Cluster cluster({.seed = GetParam(), .module = Module::linked(&module_entry<&define<false>>)});
    Client& client = cluster.add_client("client");
    ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
    const ShardId shard = cluster.shard_of("tank/1");
    for (const int percent : {0, 0, 110}) client.send("tank/1", encode_message(Pour{percent}));
    ASSERT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));

    const BoxId survivor = cluster.map().shards[shard].members()[2].box;
    for (BoxId box = 0; box < cluster.box_count(); ++box) {
        cluster.power_off(box);
        if (box != survivor) cluster.machine(box).disk = {};
    }
    cluster.end_faults();
    cluster.run_for(5s);
    ASSERT_EQ(cluster.change(change::Recover{}), std::nullopt);
    ASSERT_TRUE(cluster.map().is_set_back(shard));
    cluster.run_for(30s);
    EXPECT_FALSE(cluster.map().is_set_back(shard));
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnloadableState, testing::Range<std::uint64_t>(1, 6));

}  // namespace tandem::sim::tanks
