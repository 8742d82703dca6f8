// A handler that fails parks its own process and no other.
#include <csignal>

#include "fixture.hpp"

namespace tandem::containment {
namespace {

using testing::ContainsRegex;

struct Poison {
    std::string name;
    Way way{};
    std::string reason;
};

void PrintTo(const Poison& poison, std::ostream* stream) {
    *stream << poison.name;
}

class Parking : public Contained {
protected:
    // Leaves 5 applied, then the bad event, then 20 and 300 as later mail.
    void poison(const std::string& name, Way way) {
        client.call(name, Add{5});
        send_poison(name, way);
    }
    void send_poison(const std::string& name, Way way) {
        client.send(name, Misbehave{way, "as asked"});
        client.send(name, Add{20});
        client.send(name, Add{300});
        client.poll();
    }

    void expect_parked_as_it_was(const std::string& name, const std::string& reason) {
        EXPECT_THAT(await_parking(name), ContainsRegex(reason));
        const json::value process = cluster.inspect(name);
        EXPECT_EQ(process.at_pointer("/state/total"), 5);
        EXPECT_EQ(process.at("records"), 0);
        EXPECT_EQ(process.at_pointer("/parked/event/type"), "Misbehave");
        EXPECT_FALSE(client.read<Total>("account/witness")) << "the failed event's send got out";
    }

    void expect_skipping_delivers_the_mail(const std::string& name) {
        EXPECT_THAT(cluster.tandem({"resume", name, "--skip"}), prints("Resumed"));
        EXPECT_EQ(client.ask<Total>(name, Add{4000}).total, 4325);
    }

    const std::string culprit = "account/culprit";
};

// Enough of them in one shard that they are put to rest, which runs the destructor outside any event.
TEST_F(Parking, ADestructorThatCrashesDoesNotStopItsShard) {
    constexpr int loans = 100;
    Bystanders bystanders(cluster);
    for (const std::int64_t total : {1, 2}) {
        for (int loan = 0; loan < loans; ++loan) {
            ASSERT_EQ(client.ask<Total>(fmt::format("loan/{{bank}}{}", loan), Add{1}).total, total);
        }
    }
    expect_no_long_pause(bystanders);
    EXPECT_EQ(failovers(), 0);
}

class EachPoison : public Parking, public testing::WithParamInterface<Poison> {};

TEST_P(EachPoison, ParksOnlyItsProcessUntilTheEventIsSkipped) {
    Bystanders bystanders(cluster);
    poison(culprit, GetParam().way);
    client.flush();
    expect_parked_as_it_was(culprit, GetParam().reason);
    EXPECT_THAT(cluster.tandem({"inspect", culprit}).out,
                AllOf(HasSubstr("PARKED on Misbehave"), ContainsRegex(GetParam().reason)));
    EXPECT_TRUE(eventually([&] { return cluster.status().at("parked") == 1; }));
    EXPECT_THAT(cluster.tandem({"status", "--wait"}), AllOf(prints("1 PARKED"), prints(culprit)));
    expect_no_long_pause(bystanders);

    EXPECT_THAT(cluster.tandem({"resume", culprit}), prints());
    expect_parked_as_it_was(culprit, GetParam().reason);
    expect_skipping_delivers_the_mail(culprit);
    expect_no_long_pause(bystanders);
    EXPECT_EQ(failovers(), 0);
    EXPECT_EQ(figure("divergences"), 0);
}

INSTANTIATE_TEST_SUITE_P(
    Handler, EachPoison,
    testing::Values(Poison{"Throws", Way::throws, "as asked"},
                    Poison{"Crashes", Way::crashes, "at [0-9a-f]+\\.so\\+0x"},
                    Poison{"SmashesTheHeap", Way::smashes_the_heap, "SIGSEGV"},
                    Poison{"Recurses", Way::recurses, "stack overflow"}, Poison{"Loops", Way::loops, "1 s of CPU time"},
                    // On a slow machine these run out of CPU time first.
                    Poison{"Allocates", Way::allocates, "1 GiB|CPU time"},
                    Poison{"EmitsTooMuch", Way::emits_too_much, "128 MiB|CPU time"},
                    Poison{"SetsTooManyTimers", Way::sets_too_many_timers, "1000000 timers|CPU time"},
                    Poison{"SendsTooLargeAMessage", Way::sends_too_large_a_message, "1 MiB"}),
    testing::PrintToStringParamName());

TEST_F(Parking, AMessageFromAProcessParksItsReceiverAndNotItsSender) {
    for (const ShardId senders_shard : {shard(culprit), ShardId((shard(culprit) + 1) % 20)}) {
        const std::string sender = name_on(cluster, senders_shard, "account/sender");
        client.call(culprit, Add{5});
        client.call(sender, Relay{culprit, Misbehave{Way::crashes}, Add{20}});
        expect_parked_as_it_was(culprit, "SIGSEGV");
        EXPECT_EQ(summary_of(culprit).at_pointer("/parked/sender").as_string(), sender);
        client.call(sender, Relay{culprit, std::nullopt, Add{300}});
        EXPECT_TRUE(eventually([&] { return summary_of(culprit).at_pointer("/parked/waiting") == 3; }))
            << summary_of(culprit);
        expect_skipping_delivers_the_mail(culprit);
        EXPECT_THAT(cluster.tandem({"kill", culprit}), prints());
    }
}

TEST_F(Parking, RetryingUnderMendedCodeRunsTheEventOnce) {
    poison(culprit, Way::crashes);
    client.flush();
    expect_parked_as_it_was(culprit, "SIGSEGV");
    ASSERT_THAT(cluster.tandem({"deploy", MENDED_MODULE}), prints());
    EXPECT_THAT(cluster.tandem({"resume", culprit}), prints("Resumed"));
    EXPECT_EQ(client.ask<Total>(culprit, Add{0}).total, 5 + 1000 + 2 * 320);
    EXPECT_EQ(summary_of(culprit).at("records"), 1);
    EXPECT_TRUE(eventually([&] { return client.ask<Total>("account/witness", Add{0}).total == 2; }));
}

TEST_F(Parking, ItOutlastsTwoDeathsAndABlackout) {
    poison(culprit, Way::crashes);
    client.flush();
    const std::vector<BoxId> holders = cluster.boxes_of(culprit);
    cluster.kill(holders[0]);
    cluster.kill(holders[1]);
    expect_parked_as_it_was(culprit, "SIGSEGV");
    cluster.start_all();
    cluster.wait_healthy();
    cluster.stop_all();
    cluster.start_all();
    cluster.wait_healthy();
    expect_parked_as_it_was(culprit, "SIGSEGV");
    expect_skipping_delivers_the_mail(culprit);
}

class DeathWhileLooping : public Parking, public testing::WithParamInterface<std::size_t> {};

TEST_P(DeathWhileLooping, StillParksThatProcessAlone) {
    Bystanders bystanders(cluster);
    client.call(culprit, Add{5});
    const BoxId victim = cluster.boxes_of(culprit).at(GetParam());
    send_poison(culprit, Way::loops);
    client.poll(300ms);
    std::this_thread::sleep_for(300ms);  // Well inside the second for which the loop runs.
    cluster.kill_silently(victim);
    client.flush();
    expect_parked_as_it_was(culprit, "CPU time");
    expect_skipping_delivers_the_mail(culprit);
    expect_no_long_pause(bystanders);
    cluster.wait_healthy();
    EXPECT_EQ(failovers(), 1);
}

INSTANTIATE_TEST_SUITE_P(OfThePrimaryOrABackup, DeathWhileLooping, testing::Values(0, 1));

TEST_F(Parking, SeveralPoisonedAtOnceInOneShardAndAcrossTheCluster) {
    std::map<std::string, Way> culprits;
    for (const Way way : {Way::throws, Way::crashes, Way::recurses, Way::loops}) {
        culprits[name_on(cluster, 0, "account/near", static_cast<int>(way))] = way;
    }
    for (ShardId shard = 1; shard < 20; ++shard) culprits[name_on(cluster, shard, "account/far")] = Way::crashes;
    for (const auto& [name, way] : culprits) client.call(name, Add{5});
    Bystanders bystanders(cluster);

    for (const auto& [name, way] : culprits) send_poison(name, way);
    client.flush();
    for (const auto& [name, way] : culprits) expect_parked_as_it_was(name, name);
    EXPECT_TRUE(eventually([&] { return cluster.status().at("parked") == culprits.size(); }));
    for (const auto& [name, way] : culprits) expect_skipping_delivers_the_mail(name);
    expect_no_long_pause(bystanders);
    EXPECT_EQ(failovers(), 0);
}

TEST_F(Parking, ANodeThatIsKilledOrPausedInsideAHandlerParksNothing) {
    const std::string busy = "flooder/busy";
    client.call(busy, Flood{.to = busy, .burst = 1, .period = 50ms, .length = 6s, .work = 40'000'000});
    Bystanders bystanders(cluster);
    for (const int signal : {SIGKILL, SIGSEGV, SIGSTOP}) {
        std::vector<pid_t> nodes;
        for (const BoxId box : cluster.boxes_of(busy)) std::ranges::copy(nodes_of(box), std::back_inserter(nodes));
        ASSERT_EQ(nodes.size(), 6);
        for (const pid_t node : nodes) ::kill(node, signal);
        expect_no_long_pause(bystanders);
        cluster.wait_healthy();
    }
    EXPECT_EQ(cluster.client().get("/v1/processes?parked=true").at("total"), 0);
    EXPECT_TRUE(eventually([&] { return cluster.state(busy).at_pointer("/traffic/flooding") == false; }));
    const json::value traffic = cluster.state(busy).at("traffic");
    EXPECT_EQ(traffic.at("received"), traffic.at("sent"));
    EXPECT_EQ(failovers(), 0);
}

}  // namespace
}  // namespace tandem::containment
