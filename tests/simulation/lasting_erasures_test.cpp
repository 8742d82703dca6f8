// An erasure stays done, and does no more, through recoveries and repeats.
#include "base/box_ids.hpp"
#include "dispatch/outcomes.hpp"
#include "gateway/dispatch/fan_out.hpp"
#include "simulation/customers.hpp"

namespace tandem::sim {
namespace {

class ErasuresAndRecoveries : public testing::Test {
protected:
    ErasuresAndRecoveries() : story(one_shard()) { story.expect_loss(); }

    static Options one_shard() {
        Options options = with_boxes(9);
        options.shards = 1;
        return options;
    }

    void start(std::size_t customer, const std::string& secret) {
        client.send(name_of_customer(customer), encode_message(Start{"operator", 1, {}, secret}));
        cluster.run_for(2s);
    }

    void erase(std::size_t customer) { erase_customer(cluster, customer); }

    BoxId switch_a_member_off() {
        const BoxId away = story.member(1);
        cluster.power_off(away);
        cluster.run_for(1s);
        return away;
    }

    void recover_from(BoxId away) {
        change::Recover recover;
        for (const Member& member : Members(cluster.map().shards[0].members())) {
            cluster.power_off(member.box);
            recover.gone.push_back(cluster.map().boxes[member.box].name);
        }
        cluster.start(away);
        cluster.run_for(3s);
        ASSERT_EQ(cluster.change(recover), std::nullopt);
        cluster.run_for(10s);
    }

    Story story;
    Cluster& cluster = story.cluster;
    Client& client = cluster.add_client("operator");
};

TEST_F(ErasuresAndRecoveries, AnErasureOutlastsARecoveryFromABoxThatWasAway) {
    start(0, secret_of(0));
    const BoxId away = switch_a_member_off();
    erase(0);
    recover_from(away);
    EXPECT_FALSE(holds(cluster.machine(away).disk, secret_of(0)));
}

TEST_F(ErasuresAndRecoveries, AnErasureOutlastsARecoveryOfAShardThatIsSplitting) {
    for (std::size_t customer = 0; customer < customers; ++customer) start(customer, secret_of(customer));
    const BoxId keeper = story.member(1);
    const Disk::Files earlier = cluster.machine(keeper).disk.shards.at(0);
    for (std::size_t customer = 0; customer < customers; ++customer) erase(customer);
    ASSERT_EQ(cluster.change(change::SplitShards{2}), std::nullopt);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.map().shard_count() == 2; }));
    for (BoxId box = 0; box < cluster.box_count(); ++box) {
        cluster.power_off(box);
        cluster.machine(box).disk.shards.erase(0);
    }
    cluster.machine(keeper).disk.shards[0] = earlier;
    cluster.end_faults();
    cluster.run_for(5s);
    ASSERT_EQ(cluster.change(change::Recover{}), std::nullopt);
    cluster.run_for(30s);
    EXPECT_THAT(cluster.map().later.set_back, testing::IsEmpty());
    EXPECT_EQ(cluster.map().shards.at(1).birth, Birth::whole);
    for (BoxId box = 0; box < cluster.box_count(); ++box) {
        for (std::size_t customer = 0; customer < customers; ++customer)
            EXPECT_FALSE(holds(cluster.machine(box).disk, secret_of(customer))) << box << ' ' << customer;
    }
    // Both halves have the erasures' keys again.
    for (std::size_t customer = 0; customer < customers; ++customer) erase(customer);
    const std::vector<ErasedProcess> listed = cluster.map().later.since_9.erased;
    for (std::size_t place = 0; place < customers; ++place) EXPECT_EQ(listed.at(customers + place), listed.at(place));
}

TEST_F(ErasuresAndRecoveries, AnErasureThatTheMapNoLongerListsOutlastsARecoveryAndALaterLifeIsKept) {
    start(0, secret_of(0));
    erase(1);
    start(1, secret_of(1));
    const BoxId keeper = story.member(1);
    const Disk::Files earlier = cluster.machine(keeper).disk.shards.at(0);
    erase(0);
    for (std::size_t other = 2; other < 260; ++other) erase(other);
    ASSERT_EQ(cluster.map().later.since_9.erased.size(), 256);
    for (BoxId box = 0; box < cluster.box_count(); ++box) {
        cluster.power_off(box);
        cluster.machine(box).disk.shards.erase(0);
    }
    cluster.machine(keeper).disk.shards[0] = earlier;
    cluster.end_faults();
    cluster.run_for(5s);
    ASSERT_EQ(cluster.change(change::Recover{}), std::nullopt);
    cluster.run_for(30s);
    EXPECT_THAT(cluster.map().later.set_back, testing::IsEmpty());
    for (BoxId box = 0; box < cluster.box_count(); ++box) EXPECT_FALSE(holds(cluster.machine(box).disk, secret_of(0)));
    EXPECT_TRUE(holds(cluster.machine(keeper).disk, secret_of(1)));
}

TEST_F(ErasuresAndRecoveries, ALifeThatBeganAfterAnErasureIsKept) {
    start(0, secret_of(0));
    erase(0);
    start(0, secret_of(1));
    const BoxId away = switch_a_member_off();
    recover_from(away);
    EXPECT_THAT(cluster.map().later.set_back, testing::IsEmpty());
    EXPECT_TRUE(holds(cluster.machine(away).disk, secret_of(1)));
}

struct RepeatedErasure : ErasuresAndRecoveries {
    ErasedProcess listed(std::size_t place) { return cluster.map().later.since_9.erased.at(place); }
};

TEST_F(RepeatedErasure, SparesALaterLifeAtARecoveryToo) {
    erase(0);
    start(0, secret_of(1));
    const BoxId away = switch_a_member_off();
    erase(0);  // It has the same key, and so does nothing.
    recover_from(away);
    EXPECT_TRUE(holds(cluster.machine(away).disk, secret_of(1)));
}

TEST_F(RepeatedErasure, IsAcceptedThoughItsShardHasBeenSetBackSinceTheFirst) {
    erase(0);
    start(0, secret_of(1));
    recover_from(switch_a_member_off());
    ASSERT_NE(cluster.map().shards[0].forked, Epoch{});
    erase(0);
    EXPECT_EQ(listed(1), listed(0));
}

TEST_F(RepeatedErasure, SparesALifeThatBeganAfterARecoveryHadRepeatedTheFirst) {
    start(0, secret_of(0));
    const BoxId away = switch_a_member_off();
    erase(0);
    recover_from(away);
    start(0, secret_of(1));
    ASSERT_TRUE(holds(cluster.machine(away).disk, secret_of(1)));
    erase(0);
    cluster.run_for(5s);
    EXPECT_TRUE(holds(cluster.machine(away).disk, secret_of(1)));
    EXPECT_FALSE(holds(cluster.machine(away).disk, secret_of(0)));
    EXPECT_EQ(listed(1), listed(0));
}

TEST_F(RepeatedErasure, KeepsItsMarkInEitherHalfOfASplit) {
    for (std::size_t customer = 0; customer < customers; ++customer) erase(customer);
    ASSERT_EQ(cluster.change(change::SplitShards{2}), std::nullopt);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.map().shard_count() == 2 && cluster.at_rest(); }));
    ASSERT_NE(cluster.shard_of(name_of_customer(0)), cluster.shard_of(name_of_customer(3)));
    for (std::size_t customer = 0; customer < customers; ++customer) erase(customer);
    for (std::size_t place = 0; place < customers; ++place) EXPECT_EQ(listed(customers + place), listed(place));
}

struct RepeatOfErasedInput : ErasuresAndRecoveries {
    RepeatOfErasedInput() {
        start(0, secret_of(0));
        erase(0);
        EXPECT_TRUE(cluster.run_until([&] { return !is_on_a_disk(); }));
    }

    bool is_on_a_disk() {
        return std::ranges::any_of(box_ids(cluster.box_count()),
                                   [&](BoxId box) { return holds(cluster.machine(box).disk, secret_of(0)); });
    }

    // It watches the disks all the while, since a simulated one loses an entry to any snapshot.
    void repeat_through(BoxId box) {
        GatewayThread& thread = cluster.host(box)->lane(0).gateway();
        thread.post_soon([this, &thread] {
            EXPECT_TRUE(
                thread.dispatcher().calls().send_input({name, producer_id("operator"), 1, message}, outcomes, 1));
        });
        watch_for(2s);
    }

    void watch_for(Duration time) {
        for (Duration passed{}; passed < time; passed += 5ms) {
            cluster.run_for(5ms);
            was_on_a_disk |= is_on_a_disk();
        }
    }

    const std::string name = name_of_customer(0);
    const std::string message = encode_message(Start{"operator", 1, {}, secret_of(0)});
    const std::shared_ptr<Outcomes> outcomes = std::make_shared<Outcomes>();
    bool was_on_a_disk = false;
};

TEST_F(RepeatOfErasedInput, IsAcknowledgedAndReachesNoDisk) {
    repeat_through(0);
    EXPECT_THAT(outcomes->seen, testing::ElementsAre("1 duplicate"));
    EXPECT_FALSE(was_on_a_disk);
}

TEST_F(RepeatOfErasedInput, IsNotOnTheDiskOfAPrimaryThatDiesBeforeItsCommit) {
    const BoxId primary = cluster.primary_of(name).value();
    cluster.partition({primary});
    repeat_through(primary);
    cluster.power_off(primary);
    EXPECT_FALSE(was_on_a_disk);
}

TEST_F(RepeatOfErasedInput, IsNotTakenFromAGatewayThatHasMissedTheErasure) {
    ASSERT_EQ(cluster.change(change::GuardName{wire::Fixed64{hash64(name)}}), std::nullopt);
    cluster.run_for(1s);
    GatewayThread& thread = cluster.host(0)->lane(0).gateway();
    thread.post_soon([&] {
        Buffer repeat;
        wire::put_frame<request::Any>(repeat, request::Input{name, producer_id("operator"), 1, message});
        wire::put_frame<from_gateway::Any>(thread.dispatcher().outbox(),
                                           from_gateway::Request{0, 1, repeat.view(), RequestKind::input});
    });
    watch_for(2s);
    EXPECT_FALSE(was_on_a_disk);
}

TEST_F(RepeatOfErasedInput, DoesNotKeepANewLifeFromBeginning) {
    const ExpectRarePath rare_path("dispatch: a request for an erased name is no repeat");
    start(0, "new");
    EXPECT_EQ(client.unanswered(), 0);
}

}  // namespace
}  // namespace tandem::sim
