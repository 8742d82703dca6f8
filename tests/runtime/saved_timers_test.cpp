#include <gtest/gtest.h>

#include <random>

#include "runtime/family.hpp"
#include "runtime/state/timers.hpp"

namespace tandem::runtime {
namespace {

// A change to one set must not show in another that shares its annex.
TEST(SavedTimers, AgreeWithAMapWhileTheirSetsShareMessages) {
    struct Pair {
        TimerSet set;
        std::map<TimerKey, std::string> expected;
    };
    const std::array<std::string, 3> messages{"watchdog", "a repeating timer's", std::string(100, 'x')};
    std::array<Pair, 6> pairs;
    TimerSet::Annexes annexes;
    std::mt19937 random(1);
    std::size_t shared = 0;
    for (std::uint64_t round = 1; round < 50'000; ++round) {
        auto& [set, expected] = pairs[random() % pairs.size()];
        const std::string& message = messages[random() % 5 / 2];
        const auto chosen = std::next(expected.begin(), std::ssize(expected) * static_cast<int>(random() % 8) / 8);
        const auto action = random() % 9;
        if (expected.empty() || action < 3) {
            const TimerKey key{WallTime(Duration(random() % 20)), round};
            set.add(key, expected[key] = message);
        } else if (action < 5) {
            set.cancel(chosen->first.id);
            expected.erase(chosen);
        } else if (action < 7) {
            ASSERT_EQ(set.take(chosen->first), chosen->second);
            expected.erase(chosen);
        } else if (action == 7) {
            set.replace(chosen->first.id, chosen->second = message);
        } else {
            const Duration by(random() % 2);
            set.follow_clock_steps(set.clock_stepped() + by);
            for (const auto& [key, kept] : std::exchange(expected, {})) expected[{key.due + by, key.id}] = kept;
            set.rebase_clock_steps(Duration(random() % 2));
        }
        const Duration stepped = set.clock_stepped();
        if (random() % 2 == 0) set.share_annex(annexes);
        shared += !set.empty() && set.own_annex_bytes() == 0 ? 1 : 0;
        ASSERT_TRUE(set.empty() || set.clock_stepped() == stepped);
        for (const Pair& each : pairs) {
            Buffer saved;
            Buffer wanted;
            each.set.save(saved);
            wire::put(wanted, each.expected.size());
            for (const auto& [key, kept] : each.expected) wire::put(wanted, key, kept);
            ASSERT_EQ(saved.view(), wanted.view()) << round;
            ASSERT_EQ(each.set.earliest().value_or(TimerKey{}),
                      each.expected.empty() ? TimerKey{} : each.expected.begin()->first);
        }
    }
    EXPECT_GT(shared, 1000U);
}

TEST(SavedTimers, ShareNoMessageThatOnlyAnotherSetHas) {
    const auto timer = [](std::uint64_t id) { return TimerKey{WallTime(Duration(id)), id}; };
    TimerSet::Annexes annexes;
    TimerSet with_secret;
    TimerSet without;
    with_secret.add(timer(1), "watchdog");
    with_secret.add(timer(2), "secret");
    without.add(timer(3), "watchdog");
    for (TimerSet* const set : {&with_secret, &without}) set->share_annex(annexes);
    annexes = {};
    EXPECT_NE(with_secret.own_annex_bytes(), 0);
    EXPECT_NE(without.own_annex_bytes(), 0);
}

// Such a set would be saved with the wrong count, and its process could then never wake.
TEST(SavedTimers, AreRefusedIfTwoDeadlinesHaveOneId) {
    using namespace std::chrono_literals;
    for (const std::uint64_t second_id : {7, 8}) {
        Buffer saved;
        wire::put(saved, 2U, TimerKey{WallTime(1h), 7}, ByteView("a"), TimerKey{WallTime(2h), second_id},
                  ByteView("b"));
        wire::Reader in(saved.view());
        TimerSet().load_deadlines(in);
        EXPECT_EQ(in.ok(), second_id != 7);
    }
}

TEST(SavedTimers, InAHalfArePutOffOnceByAStepOfTheClocksBeforeOrAfterTheSplit) {
    using namespace std::chrono_literals;
    for (const bool is_before : {true, false}) {
        rig::Family family({}, {}, WallTime(500'000h));
        family.log(family.parent, event::UseProtocol{newest_protocol});
        if (!is_before) family.divide();
        family.now += 1h;
        for (ShardState* const shard : {&family.parent, &family.child}) family.log(*shard, event::ClockStep{1h});
        if (is_before) family.divide();
        family.inherit();
        EXPECT_EQ(family.child.clock_stepped / 1s, 3600) << is_before;
    }
}

}  // namespace
}  // namespace tandem::runtime
