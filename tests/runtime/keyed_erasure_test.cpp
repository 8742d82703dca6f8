// What the repeat of an erasure under its key does, also after a recovery that has lost the erasure.
#include <gtest/gtest.h>

#include "runtime/rig.hpp"

namespace tandem::rig {
namespace {

using namespace std::chrono_literals;

struct KeyedErasure : testing::Test {
    static constexpr ShardId shard = 1;
    Rig rig;
    const std::string name = name_on(shard);
    const request::Erase erase{name, producer_id("erasure")};
};

TEST_F(KeyedErasure, GetsItsFirstAnswerAfterOtherErasures) {
    const request::Erase second{name, rig.fresh_key()};
    rig.run(name, {{Verb::add, 1}});
    ASSERT_TRUE(std::get<answer::Erased>(rig.ask(shard, erase)).was_running);
    ASSERT_FALSE(std::get<answer::Erased>(rig.ask(shard, second)).was_running);
    rig.reload_backup(shard);
    rig.fail_over();
    rig.ask(shard, request::Erase{name, rig.fresh_key()});
    EXPECT_TRUE(std::get<answer::ErasedEarlier>(rig.ask(shard, erase)).erased.was_running);
    EXPECT_FALSE(std::get<answer::ErasedEarlier>(rig.ask(shard, second)).erased.was_running);
}

struct LostErasure : KeyedErasure {
    LedgerEntry entry{{wire::Fixed64{hash64(name)}, point_of(name)}};

    void SetUp() override {
        rig.run(name, {{Verb::add, 1}});
        const LogIndex before = rig.shards[shard].position.index;
        entry.process.mark = {shard, std::get<answer::Erased>(rig.ask(shard, erase)).through};
        entry.remains = std::get<Remains>(rig.ask(shard, request::ReadRemains{name, erase.once}));
        rig.go_back_to(shard, before);
        ASSERT_EQ(rig.state(name).total, 1);
    }

    // As the reviver does.
    void repeat_it_and_begin_a_new_life() {
        rig.ask(shard, request::RepeatEarlierErasures{{entry}});
        rig.ask(shard, request::RepeatErasures{{entry.process}});
        rig.run(name, {{Verb::add, 2}});
        ASSERT_EQ(rig.state(name).total, 2);
    }
};

TEST_F(LostErasure, ThatARecoveryRepeatedSparesALaterLife) {
    repeat_it_and_begin_a_new_life();
    rig.reload_backup(shard);
    rig.fail_over();
    const auto repeat = std::get<answer::ErasedEarlier>(rig.ask(shard, erase));
    EXPECT_TRUE(is<answer::State>(rig.ask(request::Read{name})));
    EXPECT_TRUE(repeat.erased.was_running);
    EXPECT_EQ(repeat.mark, entry.process.mark);
    EXPECT_EQ(std::get<Remains>(rig.ask(shard, request::ReadRemains{name, erase.once})).key, entry.remains.key);
}

TEST_F(LostErasure, DoesNotKeepAnotherKeyFromErasing) {
    repeat_it_and_begin_a_new_life();
    rig.ask(shard, request::Erase{name, rig.fresh_key()});
    EXPECT_FALSE(is<answer::State>(rig.ask(request::Read{name})));
}

TEST_F(LostErasure, OfOverADayAgoLeavesItsKeyFree) {
    rig.jump(25h);
    repeat_it_and_begin_a_new_life();
    rig.ask(shard, erase);
    EXPECT_FALSE(is<answer::State>(rig.ask(request::Read{name})));
}

TEST_F(LostErasure, WithoutAKeyStillHasTheNextSuchRefused) {
    entry.remains.key.value().is_bare = true;
    repeat_it_and_begin_a_new_life();
    Buffer command;
    wire::put_frame<request::Any>(command, request::Erase{name, rig.fresh_key()});
    const request::Guarded bare{.process = name, .is_bare = true, .command = command.view()};
    EXPECT_TRUE(is<answer::MayBeRepeat>(rig.ask(shard, bare)));
}

}  // namespace
}  // namespace tandem::rig
