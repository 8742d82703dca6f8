// Logs and states from before the oldest protocol. The runtime of 0.6.1 made these bytes in this rig, under protocol 9.
#include <boost/algorithm/hex.hpp>

#include "base/protocol_11.hpp"
#include "gateway/dispatch/erasure_guard.hpp"
#include "runtime/fixture.hpp"
#include "runtime/old_rules.hpp"

namespace tandem::rig {
namespace {

// Shard 0 has taken the first input of the producer "p" for `a`, and has erased `a` under the key "erasure".
const std::string snapshot_under_9 = boost::algorithm::unhex(std::string(
    "03010100000000000000eb010000809828176506008043622a17650600000000000000000000000000000000000400000000000000000101"
    "010000000000000000000000000000000000010177000001000000000032faa60b9814c8ca020000b0808080802000008080e2c4f2a29903"
    "0000010001c53b7546b9f1542c01000000000000000000000000000000000000000000010001000000000000000000000000000000000000"
    "0000000000000000000000000000000000000980a0f1c2b134000000018ac62c392834cd9c00000000000000000080808080100300000000"
    "00000000000000000000000000000000000000000000000100ad80808080004ffd597f91c599b00000000000000000000000000000000000"
    "c53b7546b9f1542c0b7761732072756e6e696e6700009b808080800003772f3301ade6cac302ade6cac302879b441d19e520be000000004f"
    "01000000000000cd4f4b071186a404"));
// The same, once it has logged protocol 10.
const std::string snapshot_under_10 = boost::algorithm::unhex(std::string(
    "03010100000000000000eb010000809828176506008043622a17650600000000000000000000000000000000000400000000000000000101"
    "010000000000000000000000000000000000010177000001000000000032faa60b9814c8ca020000c0808080802000008080e2c4f2a29903"
    "0000010001c53b7546b9f1542c01000000000000000000000000000000000000000000010001000000000000000000000000000000000000"
    "0000000000000000000000000000000000000a80a0f1c2b134000000018ac62c392834cd9c00000000000000000080808080100300000000"
    "00000000000000000000000000000000000000000000000100ad80808080004ffd597f91c599b00000000000000000000000000000000000"
    "c53b7546b9f1542c0b7761732072756e6e696e6700009b808080800003772f3301ade6cac302ade6cac302879b441d19e520be000000004f"
    "010000000000005ac6481669a6a63e"));
// The backups of shards 1 and 2. Only the first has erased `c`, whose total is 1, under the key "erasure".
const std::string backup_under_9 = boost::algorithm::unhex(std::string(
    "140003000000000000000002000180a0f1c2b1b4020701010001000100090b0080982817650600250300221f0b38d9e67847ac0000000000"
    "000000000000000000000000125ac9be32537ba200020f00130003000000000000000002000180a0f1c2b1340701010001000100090b0080"
    "9828176506002c0303772f3126efbcd3d1594b26d600000000000000000000000000000000ade6cac302125ac9be32537ba2002c04010000"
    "00000000002203772f3100000000010001050380a4a7da0601008580808080000200000000000000020f00"));

template <class... Events>
bool opens_an_old_log(const Events&... events) {
    Buffer frames;
    (wire::put_frame<event::Any>(frames, events), ...);
    const Entry first{.position = {Term{1}, LogIndex{1}}, .events = frames.view()};
    Buffer orders;
    Buffer reports;
    wire::put_frame<to_node::Any>(orders, to_node::Load{});
    wire::put_frame<to_node::Any>(orders, to_node::Execute{wire::encode(first)});
    NodeCore node({shard_count, first_version, test_module});
    node.receive(orders.view(), reports);
    while (node.has_backlog()) node.work(reports);
    const bool is_old = runtime::needs_older_rules(first);
    EXPECT_EQ(reports.view().find("tandem migrate") != ByteView::npos, is_old);
    return is_old;
}

TEST(OldLogs, AreToldByTheirFirstEntryAndNeverRun) {
    EXPECT_FALSE(opens_an_old_log(event::Begin{}, event::UseProtocol{oldest_protocol}));
    EXPECT_FALSE(opens_an_old_log(event::Begin{}, event::UseProtocol{newest_protocol}, event::OfferSalt{}));
    EXPECT_TRUE(opens_an_old_log(event::Begin{}, event::UseProtocol{oldest_protocol - 1}));
    EXPECT_TRUE(opens_an_old_log(event::Begin{}, event::Tick{}, event::UseProtocol{oldest_protocol}));
    EXPECT_TRUE(opens_an_old_log(event::Unused<7>{}));
}

TEST(OldSnapshots, AreToldWithoutTheirModulesAndNeverLoaded) {
    EXPECT_TRUE(runtime::needs_older_rules(snapshot_under_9, shard_count));
    EXPECT_EQ(loaded_and_saved(0, snapshot_under_9), "");
    EXPECT_FALSE(runtime::needs_older_rules(snapshot_under_10, shard_count));
    EXPECT_EQ(loaded_and_saved(0, snapshot_under_10), snapshot_under_10);
    EXPECT_THROW(std::ignore = runtime::needs_older_rules(ByteView(snapshot_under_10).substr(0, 99), shard_count),
                 std::runtime_error);
}

TEST(OldSnapshots, DoNotIncludeThatOfAShardWhoseLogIsEmpty) {
    EXPECT_FALSE(runtime::needs_older_rules(loaded_and_saved(0, ""), shard_count));
}

class OldErasure : public Story {
protected:
    void load_the_erased() {
        Rig::Shard& shard = rig.shards[0];
        shard.snapshot = snapshot_under_10;
        shard.snapshot_position = shard.position = {shard.position.term, LogIndex{4}};
        shard.entries.clear();
        rig.restart(0);
    }

    void restore_the_half_erased() {
        rig.ask(2, request::Restore{RestoreStep::begin});
        rig.ask(2, request::RestorePart{{}, 0, backup_under_9});
        for (const RestoreStep step : {RestoreStep::finish, RestoreStep::release}) rig.ask(2, request::Restore{step});
    }

    const std::string message = encode_message(Script{{{add, 1}}});
    const request::Input erased_input{a, producer_id("p"), 1, message};
};

TEST_F(OldErasure, IsNotCarriedOutAgainAndLetsNoInputComeBack) {
    load_the_erased();
    EXPECT_TRUE(is<answer::Duplicate>(rig.ask(erased_input)));
    rig.run(a, {{add, 5}});
    rig.ask(0, request::Erase{a, producer_id("erasure")});
    EXPECT_EQ(rig.state(a).total, 5);
}

TEST_F(OldErasure, ThatBrokeOffIsCarriedOutUnderANewKey) {
    restore_the_half_erased();
    ASSERT_EQ(rig.state(c).total, 1);
    rig.ask(2, request::Erase{c, rig.fresh_key()});
    EXPECT_FALSE(is<answer::State>(rig.ask(request::Read{c})));
}

// With a later mark, a recovery would erase the life that has begun since.
TEST_F(OldErasure, IsNotRepeatedUnderItsKeyWhichHasNoMark) {
    load_the_erased();
    rig.log(0, event::UseProtocol{since::guarded_erasures});
    rig.run(a, {{add, 5}});
    EXPECT_TRUE(is<answer::Reused>(rig.ask(0, request::Erase{a, producer_id("erasure")})));
    EXPECT_EQ(rig.state(a).total, 5);
}

TEST_F(OldErasure, ThatBrokeOffDoesNotPassForDoneUnderItsKey) {
    restore_the_half_erased();
    EXPECT_TRUE(is<answer::Reused>(rig.ask(2, request::Erase{c, producer_id("erasure")})));
}

// The shard has marked no number as erased, and needs none to answer a repeat that has no body.
TEST_F(OldErasure, HasItsRepeatsAnsweredByTheirProbes) {
    load_the_erased();
    Map map;
    map.later.since_9.erased = {{wire::Fixed64{hash64(a)}}};
    ErasureGuard guard;
    guard.on_map(map);
    Buffer repeat;
    wire::put_frame<request::Any>(repeat, erased_input);
    Clearance clearance;
    const ByteView probe = guard.probe_for(repeat.view(), clearance).value();
    EXPECT_EQ(probe.find(message), ByteView::npos);
    rig.log(0, event::Request{{}, 1, probe});
    EXPECT_EQ(wire::Reader(rig.heard.back().payload).varint(), (wire::tag_of<answer::Any, answer::Duplicate>));
}

// No bounded table can keep every key (docs/promises.md), so the day is kept in full.
TEST(LateKeys, AreKnownForAWholeDayOfServingAndThenForgotten) {
    Rig rig;
    const std::string message = encode_message(Script{{{add, 1}}});
    const std::string name = name_on(0);
    const request::Input keyed{name, rig.fresh_key(), 0, message};
    rig.ask(keyed);
    rig.serve(24h - 1min);
    EXPECT_TRUE(is<answer::Duplicate>(rig.ask(keyed)));
    rig.serve(2h);
    EXPECT_TRUE(is<answer::Saved>(rig.ask(keyed)));
}

}  // namespace
}  // namespace tandem::rig
