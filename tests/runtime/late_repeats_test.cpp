// What a shard of protocol 10 tells its gateway when an input comes again after an erasure. Later protocols keep
// such an input out of the log (dispatch/erasure_guard_test.cpp).
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class LateRepeats : public Story {
protected:
    LateRepeats() {
        std::destroy_at(&rig);
        std::construct_at(&rig, first_version, oldest_protocol);
    }

    bool needs_purge(const request::Input& input) {
        rig.ask(input);
        return wire::Reader(rig.heard.back().payload).varint() == wire::tag_of<answer::Any, answer::NeedsPurge>;
    }
};

TEST_F(LateRepeats, NeedAPurgeOnlyAfterAnErasure) {
    const std::string message = encode_message(Script{{{add, 1}}});
    const request::Input numbered{a, producer_id("p"), 1, message};
    const request::Input keyed{a, rig.fresh_key(), 0, message};
    for (const request::Input& input : {numbered, keyed, numbered, keyed}) EXPECT_FALSE(needs_purge(input));
    rig.ask(0, request::Erase{a, rig.fresh_key()});
    restart_from_snapshots();
    EXPECT_FALSE(needs_purge({a, producer_id("p"), 2, message}));
    for (const request::Input& input : {numbered, keyed}) EXPECT_TRUE(needs_purge(input));
    EXPECT_EQ(rig.state(a).total, 1);
}

TEST_F(LateRepeats, AnErasedInputIsPurgedHoweverLateItsRepeatIs) {
    const std::string message = encode_message(Script{{{add, 1}}});
    const request::Input numbered{a, producer_id("p"), 1, message};
    rig.ask(numbered);
    rig.ask(0, request::Erase{a, rig.fresh_key()});
    rig.serve(26h);
    restart_from_snapshots();
    EXPECT_TRUE(needs_purge(numbered));
}

TEST_F(LateRepeats, AreToldToEveryProbeSinceTheirGatewayMayHaveDied) {
    const auto told_to_a_probe = [&] {
        rig.ask(0, request::WhichModules{});
        std::optional<Position> through;
        wire::for_each_frame<answer::Any>(
            rig.heard.back().payload,
            wire::Overloaded{[&](const answer::NeedsPurge& told) { through = told.through; }, [](const auto&) {}});
        return through;
    };
    const std::string message = encode_message(Script{{{add, 1}}});
    const request::Input numbered{a, producer_id("p"), 1, message};
    rig.ask(numbered);
    const auto erased = std::get<answer::Erased>(rig.ask(0, request::Erase{a, rig.fresh_key()}));
    EXPECT_FALSE(told_to_a_probe());
    rig.ask(numbered);
    const std::optional<Position> first = told_to_a_probe();
    EXPECT_GT(first, erased.through);
    restart_from_snapshots();
    EXPECT_EQ(told_to_a_probe(), first);
}

TEST_F(LateRepeats, AreNotAppliedByAShardThatHadLostTheInputsAndTheirErasure) {
    const std::string message = encode_message(Script{{{add, 1}}});
    for (const std::uint64_t seq : {1, 2, 3}) rig.ask(request::Input{beside_a, producer_id("p"), seq, message});
    rig.ask(0, request::Erase{beside_a, rig.fresh_key()});
    auto remains = std::get<Remains>(rig.ask(0, request::ReadRemains{beside_a}));
    remains.name = a;  // Of which this shard has only the first input.
    rig.ask(request::Input{a, producer_id("p"), 1, message});

    const ErasedProcess lost{wire::Fixed64{hash64(a)}, point_of(a), {.shard = 1}};
    rig.ask(0, request::RepeatEarlierErasures{{{lost, remains}}});
    restart_from_snapshots();
    for (const std::uint64_t seq : {1, 2, 3}) EXPECT_TRUE(needs_purge({a, producer_id("p"), seq, message}));
    EXPECT_TRUE(is<answer::Saved>(rig.ask(request::Input{a, producer_id("p"), 4, message})));
    EXPECT_EQ(rig.state(a).total, 1);
}

TEST_F(LateRepeats, WithAKeyNeedAPurgeAfterARepeatedErasureToo) {
    const std::string message = encode_message(Script{{{add, 1}}});
    const request::Input keyed{a, rig.fresh_key(), 0, message};
    rig.ask(keyed);
    rig.ask(0, request::RepeatErasures{{{wire::Fixed64{hash64(a)}, point_of(a), {.shard = 1}}}});
    EXPECT_TRUE(needs_purge(keyed));
}

TEST_F(LateRepeats, OfANewLifeNeedNoPurge) {
    const std::string message = encode_message(Script{{{add, 1}}});
    rig.ask(request::Input{a, producer_id("p"), 1, message});
    rig.ask(0, request::Erase{a, rig.fresh_key()});
    for (int copy = 0; copy < 2; ++copy) EXPECT_FALSE(needs_purge({a, producer_id("p"), 2, message}));
}

TEST_F(LateRepeats, AnErasureIsRememberedForAsLongAsItsKeys) {
    const std::string message = encode_message(Script{{{add, 1}}});
    for (int life = 0; life < 3; ++life) {
        const request::Input keyed{a, rig.fresh_key(), 0, message};
        rig.ask(keyed);
        rig.ask(0, request::Erase{a, rig.fresh_key()});
        rig.serve(21h);
        EXPECT_TRUE(needs_purge(keyed)) << life;
    }
}

}  // namespace
}  // namespace tandem::rig
