// A shard with enough processes puts its idle ones to rest. None of that may show.
#include "module/module.hpp"
#include "runtime/fixture.hpp"
#include "runtime/state/process_table.hpp"

namespace tandem::rig {
namespace {

class Crowd : public Story {
protected:
    static constexpr int size = 200;

    Crowd() {
        for (int nth = 0; nth < size; ++nth) pay(nth, 1, nth);
    }

    static std::string account(int nth) { return name_on(0, nth, "account"); }
    answer::Any pay(int nth, std::uint64_t seq, std::int64_t cents) {
        return rig.ask(request::Input{account(nth), producer_id("p"), seq, encode_message(v1::Pay{cents})});
    }
    void sit_out_a_sweep() {
        rig.jump(61s);
        rig.tick(0);
    }
};

TEST_F(Crowd, StatesAndProducersOutlastRestAndSnapshots) {
    for (int nth = 0; nth < size; nth += 2) pay(nth, 2, 1000);
    sit_out_a_sweep();
    restart_from_snapshots();
    for (int nth = 0; nth < size; ++nth) {
        EXPECT_TRUE(is<answer::Reused>(pay(nth, 1, -1)));
        EXPECT_TRUE(is<answer::Duplicate>(pay(nth, 1, nth)));
        EXPECT_EQ(rig.state<v1::Account>(account(nth)).cents, nth % 2 == 0 ? nth + 1000 : nth);
        EXPECT_EQ(rig.summary(account(nth)).events, nth % 2 == 0 ? 2 : 1);
    }
}

TEST_F(Crowd, ASnapshotIsTheSameWhoeverRests) {
    const std::string resting = rig.snapshot_of(0, /*primary=*/true);
    rig.reload_backup(0);
    EXPECT_TRUE(rig.snapshot_of(0, /*primary=*/false) == resting);
    // Only the primary serves a read, so only its processes wake.
    for (int nth = 0; nth < size; ++nth) rig.state<v1::Account>(account(nth));
    EXPECT_TRUE(rig.snapshot_of(0, /*primary=*/true) == rig.snapshot_of(0, /*primary=*/false));
}

TEST_F(Crowd, EachMayHaveAProducerOfItsOwn) {
    const auto pay_as_itself = [&](int nth) {
        return rig.ask(request::Input{account(nth), producer_id(account(nth)), 1, encode_message(v1::Pay{1})});
    };
    for (int nth = size / 2; nth < 2 * size; ++nth) EXPECT_TRUE(is<answer::Saved>(pay_as_itself(nth)));
    sit_out_a_sweep();
    for (int nth = size / 2; nth < 2 * size; ++nth) EXPECT_TRUE(is<answer::Duplicate>(pay_as_itself(nth)));
}

TEST_F(Crowd, TheyAreListed) {
    pay(150, 2, 1);
    sit_out_a_sweep();
    const auto page = std::get<answer::Processes>(
        rig.ask(0, request::List{.prefix = "account/", .order = ProcessOrder::most_events, .limit = 2}));
    EXPECT_EQ(page.matching, size);
    ASSERT_THAT(page.processes, SizeIs(2));
    EXPECT_EQ(page.processes[0].name, account(150));
    EXPECT_EQ(page.processes[1].events, 1);
}

TEST_F(Crowd, ADeployUpgradesThem) {
    rig.ask(0, request::Prepare{second_version, 1});
    rig.ask(0, request::Switch{second_version, 1});
    rig.input(account(size - 1), v2::Pay{3, 10});
    restart_from_snapshots();
    EXPECT_EQ(rig.state<v2::Account>(account(size - 1)).cents, size - 1 + 20);
    EXPECT_EQ(rig.state<v2::Account>(account(size - 2)).tips, 100);
}

TEST_F(Crowd, TheyForgetAProducerAndCanBeKilled) {
    rig.ask(0, request::ForgetProducer{producer_id("p")});
    for (int nth = 0; nth < size / 2; ++nth) rig.ask(request::Kill{account(nth), rig.fresh_key()});
    for (int nth = 0; nth < size; ++nth) {
        EXPECT_TRUE(is<answer::Saved>(pay(nth, 1, 1)));
        EXPECT_EQ(rig.state<v1::Account>(account(nth)).cents, nth < size / 2 ? 1 : nth + 1);
    }
}

TEST_F(Crowd, TimersStillFire) {
    rig.input(account(size), v1::PayLater{"", 100});
    sit_out_a_sweep();
    sit_out_a_sweep();
    EXPECT_EQ(rig.state<v1::Account>(account(size)).cents, 1);
}

}  // namespace
}  // namespace tandem::rig
