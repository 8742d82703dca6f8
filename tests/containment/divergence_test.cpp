// Code that could differ from copy to copy is refused, and what the check cannot see is found while all is well.
#include <fstream>

#include "base/os/file.hpp"
#include "fixture.hpp"

namespace tandem::containment {
namespace {

std::uint64_t stack_of(pid_t process) {
    constexpr int fields_before = 27;
    std::ifstream fields(fmt::format("/proc/{}/stat", process));
    std::string field;
    for (int place = 0; place <= fields_before; ++place) fields >> field;
    return std::stoull(field);
}

class Divergence : public Contained {
protected:
    std::string await_alerts() {
        json::value alerts;
        EXPECT_TRUE(eventually([&] { return !(alerts = cluster.status().at("alerts")).as_array().empty(); }));
        return json::serialize(alerts);
    }

    // Both backups differ from the primary, so the process parks and each fetches the primary's state in turn.
    void await_repair() {
        EXPECT_THAT(await_parking(culprit), HasSubstr("not deterministic")) << cluster.status();
        const auto repairs = [&] {
            const json::value alerts = cluster.status().at("alerts");
            return std::ranges::count_if(alerts.as_array(), [](const json::value& alert) {
                return alert.at("text").as_string().find("is fetched again") != json::string::npos;
            });
        };
        EXPECT_TRUE(eventually([&] { return repairs() == 2; }));
        client.call(culprit, Add{0});
        cluster.wait_healthy();
    }

    OnlyOn only_on_these_nodes(bool crashes) {
        OnlyOn only{.crashes = crashes};
        for (const BoxId box : cluster.boxes()) {
            for (const pid_t node : nodes_of(box)) only.stacks.push_back(stack_of(node));
        }
        return only;
    }

    const std::string culprit = "account/culprit";
};

class InARecord : public Divergence, public testing::WithParamInterface<Way> {};

TEST_P(InARecord, IsReportedAtOnceAndALaterKillContradictsNothing) {
    Bystanders bystanders(cluster);
    client.call(culprit, Misbehave{GetParam()});
    const std::vector<json::value> released = cluster.records(culprit, 2);
    EXPECT_THAT(await_alerts(), AllOf(HasSubstr(culprit), HasSubstr("Misbehave")));
    await_repair();
    EXPECT_THAT(cluster.tandem({"status"}), prints(culprit));
    EXPECT_EQ(failovers(), 0);

    cluster.kill_silently(cluster.boxes_of(culprit).front());
    EXPECT_EQ(cluster.records(culprit, 2), released);
    EXPECT_EQ(total_of("account/witness"), 1);
    expect_no_long_pause(bystanders);
}

INSTANTIATE_TEST_SUITE_P(AnAddressOrUninitialisedMemory, InARecord,
                         testing::Values(Way::emits_an_address, Way::emits_uninitialised_memory));

TEST_F(Divergence, InAStateThatNobodyIsToldOfIsReportedToo) {
    client.call(culprit, Misbehave{Way::keeps_an_address});
    EXPECT_THAT(await_alerts(), HasSubstr(culprit));
    await_repair();
    const std::int64_t kept = total_of(culprit);
    cluster.kill_silently(cluster.boxes_of(culprit).front());
    EXPECT_EQ(total_of(culprit), kept);
}

TEST_F(Divergence, AtEveryEventParksItsProcessAndTheShardKeepsItsCopies) {
    Bystanders bystanders(cluster);
    for (int event = 0; event < 30; ++event) {
        client.call(culprit, Misbehave{Way::emits_an_address});
        EXPECT_EQ(cluster.status().at("healthy"), true);
        std::this_thread::sleep_for(100ms);
    }
    await_repair();
    const std::int64_t total = total_of(culprit);
    // The witness has replied to each event that ran. A reply that came after the parking waits among the inputs.
    const std::int64_t replies = total / 1000;
    const json::value summary = summary_of(culprit);
    EXPECT_EQ(summary.at("events").as_int64() + summary.at_pointer("/parked/waiting").as_int64(), 30 + 1 + replies);
    EXPECT_EQ(figure("divergences"), 2);
    EXPECT_EQ(failovers(), 0);

    cluster.kill_silently(cluster.boxes_of(culprit).front());
    EXPECT_EQ(total_of(culprit), total);
    expect_no_long_pause(bystanders);
}

// Each round has a culprit of its own, since the last one has parked.
TEST_F(Divergence, InHowManyTimersAreSetCostsANeighbourNoMessageThroughFailovers) {
    const std::string sender = "flooder/{one}sender";
    const std::string receiver = name_on(cluster, (shard(sender) + 1) % cluster.config(0).shards, "flooder/receiver");
    client.call(sender, Flood{.to = receiver, .burst = 1, .period = 1ms, .length = 4s});
    const auto traffic_of = [&](const std::string& name) { return cluster.state(name).at("traffic"); };
    for (int round = 0; traffic_of(sender).at("flooding") == true; ++round) {
        const BoxId primary = cluster.boxes_of(sender).front();
        client.call(fmt::format("account/{{one}}{}", round), Misbehave{Way::sets_timers_by_an_address});
        std::this_thread::sleep_for(20ms);
        cluster.kill(primary);
        cluster.start_all();
        cluster.wait_healthy();
    }
    const json::value sent = traffic_of(sender).at("sent");
    EXPECT_TRUE(eventually([&] { return traffic_of(receiver).at("received") == sent; }));
    EXPECT_EQ(traffic_of(receiver).at("out_of_order"), 0);
}

TEST_F(Divergence, ACrashOnSomeCopiesOnlyEndsWithTheEventWhollyDoneOrUndone) {
    Bystanders bystanders(cluster);
    std::int64_t done = 0;
    for (int key = 0; key < 12; ++key) {
        const std::string name = fmt::format("account/{}", key);
        client.call(name, Misbehave{Way::crashes_on_some_copies});
        const json::value parked = summary_of(name).at("parked");
        const bool is_undone =
            parked.is_object() && parked.at("reason").as_string().find("crashed") != json::string::npos;
        EXPECT_EQ(total_of(name), is_undone ? 0 : 1000);
        done += is_undone ? 0 : 1;
        expect_no_long_pause(bystanders);
    }
    cluster.wait_healthy();
    EXPECT_EQ(client.ask<Total>("account/witness", Add{0}).total, done);
    EXPECT_EQ(failovers(), 0);
}

// The parameter is whether it crashes.
class OnlyOnReplay : public Divergence, public testing::WithParamInterface<bool> {};

TEST_P(OnlyOnReplay, CostsTheNeighboursNoMessage) {
    const std::string witness = "account/witness";
    const ShardId apart = (shard(witness) + 1) % cluster.config(0).shards;
    const std::string fickle = name_on(cluster, apart, "account/fickle");
    const std::string neighbour = name_on(cluster, apart, "account/neighbour");
    client.call(fickle, Add{0});
    client.call(fickle, only_on_these_nodes(GetParam()));
    client.call(neighbour, Relay{witness, {}, Add{10}});
    ASSERT_TRUE(eventually([&] { return client.ask<Total>(witness, Add{0}).total == 1 + 10; }));
    std::this_thread::sleep_for(500ms);  // For the digests to be logged.

    for (const BoxId box : cluster.boxes()) cluster.kill(box);
    cluster.start_all();
    cluster.wait_healthy();
    if (GetParam()) {
        EXPECT_THAT(await_parking(fickle), HasSubstr("OnlyOn"));
    } else {
        EXPECT_THAT(await_alerts(), AllOf(HasSubstr("differs from"), HasSubstr(fickle)));
    }
    client.call(neighbour, Relay{witness, {}, Add{100}});
    client.call(neighbour, Relay{witness, {}, Add{1000}});
    EXPECT_TRUE(eventually([&] { return total_of(witness) > 1000; }));
    EXPECT_EQ(total_of(witness), 1 + 10 + 100 + 1000);
    cluster.wait_healthy();
}

INSTANTIATE_TEST_SUITE_P(ACrashOrAnExtraSend, OnlyOnReplay, testing::Bool());

TEST_F(Divergence, AnEventThatHadRunSendsAgainOnlyIfTheOperatorSaysSo) {
    const std::vector<std::string> names{"account/command", "account/http", "account/skipped", "account/rest"};
    const auto witnessed = [&](std::int64_t total) {
        return eventually([&] { return client.ask<Total>("account/witness", Add{0}).total == total; });
    };
    for (const std::string& name : names) {
        client.call(name, only_on_these_nodes(true));
        client.call(name, Add{1});  // A later event has run too, so a plain resume cannot know what to leave out.
    }
    ASSERT_TRUE(witnessed(4));
    for (const BoxId box : cluster.boxes()) cluster.kill(box);
    cluster.start_all();
    cluster.wait_healthy();
    for (const std::string& name : names) EXPECT_THAT(await_parking(name), HasSubstr("had run before"));
    ASSERT_THAT(cluster.tandem({"deploy", MENDED_MODULE}), prints());

    const std::string route = "/v1/processes/account/http/resume";
    EXPECT_THAT(cluster.tandem({"resume", "account/command"}), fails_with("--again"));
    EXPECT_EQ(cluster.call(0, {"POST", route}).status, 409);
    EXPECT_EQ(cluster.call(0, {"POST", route, R"({"again": true, "skip": true})"}).status, 400);
    EXPECT_THAT(cluster.tandem({"resume", "account/skipped", "--skip"}), prints("Resumed"));
    EXPECT_THAT(cluster.tandem({"resume", "account/command", "--again"}), prints("Resumed"));
    EXPECT_TRUE(witnessed(6));  // The mended witness counts double.
    EXPECT_EQ(cluster.call(0, {"POST", route, R"({"again": true})"}).status, 200);
    EXPECT_TRUE(witnessed(8));
    EXPECT_THAT(cluster.tandem({"resume", "--all", "--again"}), prints("Resumed 1 process"));
    EXPECT_TRUE(witnessed(10));
    for (const std::string& name : names) EXPECT_EQ(summary_of(name).at("parked"), false);
}

TEST_F(Divergence, ANameStaysTextInTheAlertAndTheLogs) {
    client.call("account/\x1b[2J\nforged line {}", Misbehave{Way::emits_an_address});
    EXPECT_THAT(await_alerts(), HasSubstr("forged"));
    client.call("account/a", Misbehave{Way::throws, "\x1b[2J\nforged line"});
    const auto is_text = AllOf(Not(HasSubstr("\x1b")), Not(HasSubstr("\nforged")));
    EXPECT_THAT(cluster.tandem({"status", "--wait"}).out, AllOf(HasSubstr("forged"), is_text));
    EXPECT_THAT(cluster.tandem({"inspect", "account/a"}).out, AllOf(HasSubstr("forged"), is_text));
    EXPECT_THAT(cluster.call(0, {.target = "/metrics"}).body, Not(HasSubstr("forged")));
    for (const BoxId box : cluster.boxes()) EXPECT_THAT(os::read_file(cluster.log(box)), is_text);
}

TEST_F(Divergence, AModuleThatCouldDivergeIsRefusedByNameAndChangesNothing) {
    const json::value before = cluster.status().at("module");
    Bystanders bystanders(cluster);
    const rest::Response refusal = cluster.call(1, {"POST", "/v1/deploy", os::read_file(CARELESS_MODULE)});
    EXPECT_EQ(refusal.status, 400);
    const support::Outcome command = cluster.tandem({"deploy", CARELESS_MODULE});
    for (const char* words : {"system_clock::now", "ctx.now()", "random_device", "ctx.random()", "std::thread",
                              "printf", "ctx.emit", "global_total"}) {
        EXPECT_THAT(refusal.problem(), HasSubstr(words));
        EXPECT_THAT(command, fails_with(words));
    }
    EXPECT_EQ(cluster.status().at("module"), before);
    expect_no_long_pause(bystanders);
}

}  // namespace
}  // namespace tandem::containment
