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

    // Both backups differ from the primary, so both must find that out and copy it again.
    void await_repair() {
        EXPECT_TRUE(eventually([&] { return figure("divergences") >= 2; }));
        client.call(culprit, Add{0});
        cluster.wait_healthy();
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

TEST_F(Divergence, AtEveryEventDoesNotStopTheNeighbours) {
    Bystanders bystanders(cluster);
    for (int event = 0; event < 30; ++event) client.call(culprit, Misbehave{Way::emits_an_address});
    EXPECT_EQ(total_of(culprit), 30'000);
    expect_no_long_pause(bystanders);
    cluster.wait_healthy();
    EXPECT_EQ(failovers(), 0);
}

TEST_F(Divergence, ACrashOnSomeCopiesOnlyEndsWithTheEventWhollyDoneOrUndone) {
    Bystanders bystanders(cluster);
    std::int64_t done = 0;
    for (int key = 0; key < 12; ++key) {
        const std::string name = fmt::format("account/{}", key);
        client.call(name, Misbehave{Way::crashes_on_some_copies});
        const bool is_parked = summary_of(name).at("parked").is_object();
        EXPECT_EQ(total_of(name), is_parked ? 0 : 1000);
        done += is_parked ? 0 : 1;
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
    OnlyOn these_nodes{.crashes = GetParam()};
    for (const BoxId box : cluster.boxes_of(fickle)) {
        for (const pid_t node : nodes_of(box)) these_nodes.stacks.push_back(stack_of(node));
    }
    client.call(fickle, these_nodes);
    client.call(neighbour, Relay{witness, {}, Add{10}});
    ASSERT_TRUE(eventually([&] { return client.ask<Total>(witness, Add{0}).total == 1 + 10; }));
    std::this_thread::sleep_for(500ms);  // For the digests to be logged.

    for (const BoxId box : cluster.boxes()) cluster.kill(box);
    cluster.start_all();
    cluster.wait_healthy();
    if (GetParam()) {
        EXPECT_THAT(await_parking(fickle), HasSubstr("OnlyOn"));
    } else {
        EXPECT_THAT(await_alerts(), AllOf(HasSubstr("goes on from its disks"), HasSubstr(fickle)));
    }
    client.call(neighbour, Relay{witness, {}, Add{100}});
    client.call(neighbour, Relay{witness, {}, Add{1000}});
    EXPECT_TRUE(eventually([&] { return total_of(witness) > 1000; }));
    EXPECT_EQ(total_of(witness), 1 + 10 + 100 + 1000);
    cluster.wait_healthy();
}

INSTANTIATE_TEST_SUITE_P(ACrashOrAnExtraSend, OnlyOnReplay, testing::Bool());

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
