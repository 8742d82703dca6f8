#include "client/inputs.hpp"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "base/layout.hpp"
#include "protocol/expiring_producer.hpp"
#include "protocol/notice.hpp"

namespace tandem::client {
namespace {

using Status = Outcome::Status;
using testing::ElementsAre;
using testing::Pair;
using to_client::Fault;

struct Copy {
    CallId id = 0;
    std::string to;
    std::uint64_t seq = 0;
    std::string message;
};

// The inputs of one client, and a cluster that refuses every message or name that starts with "bad".
struct Story {
    Story() { inputs.attach(outbox); }

    void send(const std::string& to, const std::string& message, const std::string& key = {}) {
        const auto note = [this, to, message](const Outcome& outcome) {
            outcomes[to].emplace_back(message, outcome.status);
        };
        inputs.add(to, message, note, key);
    }

    std::deque<Copy> take_sent() {
        inputs.retry();
        outbox.seal();
        std::deque<Copy> copies;
        while (!batches.empty()) {
            const NextBatch batch = next_batch(batches.view(), max_client_batch_bytes);
            const auto keep = [&](const from_client::Input& input) {
                copies.push_back({input.id, std::string(input.to), input.seq, std::string(input.message)});
            };
            const auto keep_keyed = [&](const from_client::KeyedInput& input) {
                copies.push_back({input.id, std::string(input.to), 0, std::string(input.message)});
            };
            const auto release = [&](const from_client::Received& received) { released.push_back(received.seq); };
            const auto name = [&](const from_client::Producer& producer) { named.emplace_back(producer.name); };
            wire::for_each_frame<from_client::Any>(
                batch.frames, wire::Overloaded{keep, keep_keyed, release, name, [](const auto&) {}});
            batches.consume(batch.bytes_taken());
        }
        return copies;
    }

    static bool is_bad(const Copy& copy) { return copy.message.starts_with("bad") || copy.to.starts_with("bad"); }

    void arrive_unanswered(const Copy& copy) {
        if (!is_bad(copy) && copy.seq == 0 && used_keys.insert(copy.message).second)
            applied[copy.to].push_back(copy.message);
        if (is_bad(copy) || copy.seq != used[copy.to] + 1) return;
        ++used[copy.to];
        if (!copy.message.empty()) applied[copy.to].push_back(copy.message);
    }

    void arrive(const Copy& copy) {
        arrive_unanswered(copy);
        if (is_bad(copy)) return inputs.on_failed(copy.id, Fault::refused, "no");
        if (copy.seq > used[copy.to]) return inputs.on_gap(copy.id, used[copy.to] + 1);
        inputs.on_saved(copy.id, {});
    }

    void run_until_quiet() {
        for (int round = 0; round < 100 && inputs.size() != 0; ++round) {
            for (const Copy& copy : take_sent()) arrive(copy);
        }
    }

    std::deque<Copy> change_gateway() {
        std::deque<Copy> adrift = take_sent();
        inputs.detach();
        inputs.attach(outbox);
        return adrift;
    }

    Catalogue catalogue;
    Buffer batches;
    Outbox outbox{batches};
    Failures failures;
    Inputs inputs{catalogue, failures};
    std::vector<std::uint64_t> released;
    std::vector<std::string> named;  // The producers that came after the Hello's.
    std::map<std::string, std::uint64_t> used;
    std::set<std::string> used_keys;  // Each key goes with one message, which stands for it here.
    std::map<std::string, std::vector<std::string>> applied;
    std::map<std::string, std::vector<std::pair<std::string, Status>>> outcomes;
};

TEST(Inputs, ThoseBehindARefusedInputCarryOn) {
    Story story;
    for (const char* message : {"a", "bad", "b", "bad too", "c"}) story.send("p/1", message);
    story.run_until_quiet();
    EXPECT_THAT(story.applied["p/1"], ElementsAre("a", "b", "c"));
    EXPECT_THAT(story.outcomes["p/1"],
                ElementsAre(Pair("a", Status::saved), Pair("bad", Status::refused), Pair("b", Status::saved),
                            Pair("bad too", Status::refused), Pair("c", Status::saved)));
}

TEST(Inputs, LostAcknowledgementDoesNotDoubleAnInput) {
    Story story;
    story.send("p/1", "a");
    story.send("p/1", "b");
    story.arrive_unanswered(story.change_gateway().front());
    story.run_until_quiet();
    EXPECT_THAT(story.applied["p/1"], ElementsAre("a", "b"));
    EXPECT_EQ(story.inputs.size(), 0);
    EXPECT_EQ(story.inputs.bytes(), 0);
}

TEST(Inputs, ARefusalDuringAGatewaysFailureCostsNoOtherInput) {
    Story story;
    story.send("p/1", "bad");
    story.send("p/1", "a");
    const std::deque<Copy> adrift = story.change_gateway();
    story.run_until_quiet();
    for (const Copy& copy : adrift) story.arrive_unanswered(copy);
    EXPECT_THAT(story.applied["p/1"], ElementsAre("a"));
    EXPECT_THAT(story.outcomes["p/1"], ElementsAre(Pair("bad", Status::refused), Pair("a", Status::saved)));
}

TEST(Inputs, KnowsWhetherAnOpenInputMayHaveReachedABox) {
    Story story;
    story.send("p/1", "a");
    story.inputs.detach();
    EXPECT_TRUE(story.inputs.has_sent_any());
    story.change_gateway();
    story.run_until_quiet();
    story.inputs.detach();
    story.send("p/1", "b");
    EXPECT_FALSE(story.inputs.has_sent_any());
}

TEST(Inputs, EveryInputToABadNameIsRefused) {
    Story story;
    for (const char* message : {"a", "b"}) story.send("bad name", message);
    story.run_until_quiet();
    EXPECT_THAT(story.outcomes["bad name"], ElementsAre(Pair("a", Status::refused), Pair("b", Status::refused)));
}

TEST(Inputs, SaysSoWhenTheClusterHasForgottenItsNumbers) {
    Story story;
    story.send("p/1", "a");
    story.run_until_quiet();
    story.used.clear();
    story.send("p/1", "b");
    story.run_until_quiet();
    EXPECT_THAT(story.outcomes["p/1"], ElementsAre(Pair("a", Status::saved), Pair("b", Status::abandoned)));
}

TEST(Inputs, ANumberThatAnotherInputTookIsNeitherFilledNorPassed) {
    Story story;
    for (const char* message : {"a", "b"}) story.send("p/1", message);
    for (const Copy& copy : story.take_sent()) story.inputs.on_failed(copy.id, Fault::reused, "taken");
    EXPECT_THAT(story.take_sent(), testing::IsEmpty());
    EXPECT_THAT(story.outcomes["p/1"], ElementsAre(Pair("a", Status::refused), Pair("b", Status::abandoned)));
}

TEST(Inputs, AnInputWhoseStrayCopyCameBeforeItsBlankIsSavedAndThoseBehindItCarryOn) {
    Story story;
    for (const char* message : {"a", "b"}) story.send("p/1", message);
    const std::deque<Copy> adrift = story.change_gateway();
    for (const Copy& copy : story.take_sent()) story.inputs.on_failed(copy.id, Fault::not_found, "not yet");
    story.arrive_unanswered(adrift.front());
    for (const Copy& copy : story.take_sent()) story.inputs.on_failed(copy.id, Fault::reused, "taken");
    story.send("p/1", "c");
    story.run_until_quiet();
    EXPECT_THAT(story.applied["p/1"], ElementsAre("a", "c"));
    EXPECT_THAT(story.outcomes["p/1"],
                ElementsAre(Pair("a", Status::saved), Pair("b", Status::refused), Pair("c", Status::saved)));
}

TEST(Inputs, WhatTheClusterHasForgottenIsNeitherSavedNorRefused) {
    Story story;
    for (const char* message : {"a", "bad", "b"}) story.send("p/1", message);
    std::deque<Copy> copies = story.take_sent();
    story.inputs.on_saved(copies[0].id, perhaps_refused_notice());
    story.arrive(copies[1]);
    story.arrive(copies[2]);
    for (const Copy& copy : story.take_sent()) {
        story.inputs.on(to_client::Uncompared{copy.id, 4});
        story.inputs.on_saved(copy.id, {});
    }
    story.send("p/1", "c");
    copies = story.take_sent();
    story.inputs.on(to_client::Uncompared{copies.at(0).id, 9});
    story.inputs.on_saved(copies[0].id, {});
    EXPECT_THAT(story.outcomes["p/1"], ElementsAre(Pair("a", Status::abandoned), Pair("bad", Status::abandoned),
                                                   Pair("b", Status::saved), Pair("c", Status::abandoned)));
}

TEST(Inputs, EachProcessTakesANewProducerOnlyOnceItsOpenInputsCannotBeApplied) {
    Story story;
    for (const char* message : {"a", "b", "c"}) story.send("p/1", message);
    story.send("p/2", "d");
    const std::deque<Copy> first = story.take_sent();
    const WallTime now = rough_wall_time() + 2 * producer_lifetime;
    story.arrive(first[0]);
    story.inputs.on(to_client::Expired{first[1].id, now, true});
    EXPECT_THAT(story.take_sent(), testing::IsEmpty()) << "a copy of c is unanswered";

    story.change_gateway();
    const std::deque<Copy> second = story.take_sent();
    EXPECT_THAT(second, ElementsAre(testing::FieldsAre(testing::_, "p/2", 1, "d"),
                                    testing::FieldsAre(testing::_, "p/1", 1, "b"),
                                    testing::FieldsAre(testing::_, "p/1", 2, "c")));
    EXPECT_EQ(expiry_of_producer(story.inputs.latest_producer()), now + producer_lifetime);
    story.inputs.on_failed(second[0].id, Fault::busy, {});
    story.take_sent();
    EXPECT_THAT(story.named, ElementsAre(story.inputs.latest_producer(), story.inputs.first_producer()));
}

TEST(Inputs, ReleasesALargeReplyOnceItIsReported) {
    Story story;
    for (const char* message : {"a", "b"}) story.send("p/1", message);
    const std::deque<Copy> copies = story.take_sent();
    story.inputs.on_saved(copies[0].id, "small");
    story.inputs.on_saved(copies[1].id, std::string(1000, 'x'));
    story.take_sent();
    EXPECT_THAT(story.released, ElementsAre(2));
}

TEST(Inputs, BusyProcessGetsItsBacklogInGrowingBurstsAndHoldsUpNoOther) {
    Story story;
    for (int count = 0; count < 1000; ++count) story.send("p/busy", "a");
    for (const Copy& copy : story.take_sent()) story.inputs.on_failed(copy.id, Fault::busy, {});
    story.send("p/calm", "a");
    EXPECT_EQ(story.take_sent().size(), 1 + 64);
    EXPECT_EQ(story.take_sent().size(), 128);
}

TEST(Inputs, AreSentToAShardThatIsShortOfTimeOnlyWithCreditAndOldestFirst) {
    Story story;
    const std::uint64_t point = point_of("p/{slow}1");
    const auto grant = [&](std::optional<std::uint32_t> inputs) {
        story.inputs.on(to_client::Credit{point, point + 1, inputs});
        std::string messages;
        for (const Copy& copy : story.take_sent()) messages += copy.message;
        return messages;
    };
    grant(0);
    for (const char* message : {"a", "b", "c"}) story.send("p/{slow}1", message);
    story.send("p/{slow}2", "d");
    story.send("p/{slow}1", "e");
    story.send("p/{slow}2", "f");
    story.send("p/other", "x");
    EXPECT_EQ(grant(0), "x");
    EXPECT_EQ(grant(4), "abcd");
    EXPECT_EQ(grant(3), "ef");
    story.send("p/{slow}2", "g");
    story.send("p/{slow}2", "h");
    EXPECT_EQ(grant(0), "g");
    EXPECT_EQ(grant(std::nullopt), "h");

    grant(0);
    story.send("p/{slow}3", "i");
    story.change_gateway();
    story.run_until_quiet();
    EXPECT_THAT(story.applied["p/{slow}3"], ElementsAre("i"));
    EXPECT_EQ(story.inputs.size(), 0);
}

void suffer(Story& story, std::mt19937& random, unsigned bad_percent, bool is_short_of_credit) {
    std::deque<Copy> on_the_way;
    std::vector<Copy> adrift;
    for (int step = 0; step < 600; ++step) {
        const auto dice = random() % 100;
        if (dice < 25) {
            story.send("p/" + std::to_string(random() % 3),
                       (random() % 100 < bad_percent ? "bad" : "") + std::to_string(step));
        } else if (dice < 35) {
            if (is_short_of_credit)
                story.inputs.on(to_client::Credit{0, all_points.to, static_cast<std::uint32_t>(step % 3)});
            std::ranges::move(story.take_sent(), std::back_inserter(on_the_way));
        } else if (dice < 36) {
            std::ranges::move(std::exchange(on_the_way, {}), std::back_inserter(adrift));
            std::ranges::move(story.change_gateway(), std::back_inserter(adrift));
        } else if (dice < 45 && !adrift.empty()) {
            story.arrive_unanswered(adrift[random() % adrift.size()]);
        } else if (!on_the_way.empty()) {
            const Copy copy = on_the_way.front();
            on_the_way.pop_front();
            if (dice == 98) adrift.push_back(copy);
            dice < 95 ? story.arrive(copy)
                      : story.inputs.on_failed(copy.id, dice == 98 ? Fault::unknown : Fault::busy, {});
        }
    }
    for (const Copy& copy : on_the_way) story.arrive(copy);
    story.inputs.on(to_client::Credit{0, all_points.to, std::nullopt});
    story.run_until_quiet();
    for (const Copy& copy : adrift) story.arrive_unanswered(copy);
}

TEST(Inputs, ExactlyThoseReportedSavedAreAppliedWhateverGoesWrong) {
    for (unsigned seed = 0; seed < 3000; ++seed) {
        SCOPED_TRACE(seed);
        std::mt19937 random(seed);
        Story story;
        const unsigned bad_percent = seed % 2 * 3;
        suffer(story, random, bad_percent, /*is_short_of_credit=*/seed >= 2000);
        ASSERT_EQ(story.inputs.size(), 0);
        for (const auto& [process, outcomes] : story.outcomes) {
            std::vector<std::string> saved;
            for (const auto& [message, status] : outcomes) {
                ASSERT_EQ(status, message.starts_with("bad") ? Status::refused : Status::saved);
                if (status == Status::saved) saved.push_back(message);
            }
            ASSERT_EQ(story.applied[process], saved);
        }
    }
}

TEST(Inputs, WithAndWithoutKeysAreAppliedOnceAndInOrderWhateverIsLostOrLate) {
    for (unsigned seed = 0; seed < 200; ++seed) {
        std::mt19937 random(seed);
        Story story;
        std::vector<std::string> sent;
        std::deque<Copy> strays;
        while (sent.size() < 40 || story.inputs.size() != 0) {
            for (unsigned more = random() % 4; more > 0 && sent.size() < 40; --more) {
                const std::string& message = sent.emplace_back(std::to_string(sent.size()));
                story.send("a/1", message, random() % 2 == 0 ? message : "");
            }
            if (random() % 4 == 0) std::ranges::move(story.change_gateway(), std::back_inserter(strays));
            if (!strays.empty()) story.arrive_unanswered(strays[random() % strays.size()]);
            for (const Copy& copy : story.take_sent())
                random() % 8 == 0 ? story.inputs.on_failed(copy.id, Fault::busy, {}) : story.arrive(copy);
        }
        ASSERT_EQ(story.applied["a/1"], sent) << seed;
        ASSERT_THAT(story.outcomes["a/1"], testing::Each(Pair(testing::_, Status::saved))) << seed;
    }
}

TEST(Inputs, OneWithAKeyIsRefusedOnlyIfNoCopyWentUnanswered) {
    Story story;
    story.send("a/1", "bad and adrift", "first");
    story.send("a/1", "bad", "second");
    story.send("a/1", "good");
    story.change_gateway();
    story.run_until_quiet();
    EXPECT_THAT(story.outcomes["a/1"], ElementsAre(Pair("bad and adrift", Status::abandoned),
                                                   Pair("bad", Status::refused), Pair("good", Status::saved)));
}

}  // namespace
}  // namespace tandem::client
