// Too much mail, a reader that stops, a large state to copy, and new code, each while other processes are at work.
#include "base/os/file.hpp"
#include "fixture.hpp"

namespace tandem::containment {
namespace {

struct FlooderState {
    Traffic traffic;
};
TANDEM_FIELDS(FlooderState, traffic)

class Load : public Contained {
protected:
    using Contained::Contained;

    // Over the hosts and nodes that run.
    std::uint64_t sum_of(std::uint64_t (*measure)(pid_t)) {
        std::uint64_t sum = 0;
        for (const BoxId box : cluster.boxes()) {
            if (!cluster.is_running(box)) continue;
            sum += measure(cluster.pid(box));
            for (const pid_t node : nodes_of(box)) sum += measure(node);
        }
        return sum;
    }

    Traffic traffic_of(const std::string& name) { return client.read<FlooderState>(name).value().traffic; }

    // What all hosts and nodes together hold, four times a second.
    std::vector<std::uint64_t> sample_memory(Duration length) {
        std::vector samples{sum_of(memory_of)};
        for (const Instant end = steady_now() + length; steady_now() < end; samples.push_back(sum_of(memory_of))) {
            std::this_thread::sleep_for(250ms);
        }
        return samples;
    }

    // Waits for the senders to stop, and returns how much they sent.
    std::int64_t expect_all_delivered(const std::vector<std::string>& senders, const std::string& receiver) {
        std::int64_t sent = 0;
        for (const std::string& sender : senders) {
            EXPECT_TRUE(eventually([&] { return !traffic_of(sender).flooding; })) << sender;
            sent += traffic_of(sender).sent;
        }
        EXPECT_TRUE(eventually([&] { return traffic_of(receiver).received == sent; })) << receiver;
        EXPECT_EQ(traffic_of(receiver).out_of_order, 0);
        return sent;
    }
};

TEST_F(Load, AShortBurstOfVerySlowMessagesHoldsUpNoNeighbour) {
    Bystanders bystanders(cluster);
    // Each costs about 40 ms, and there are too few to count as a surge.
    client.call("flooder/source",
                Flood{.to = "flooder/sink", .burst = 200, .period = 1s, .length = 500ms, .work = 33'000'000});
    EXPECT_GE(expect_all_delivered({"flooder/source"}, "flooder/sink"), 200);
    EXPECT_EQ(figure("divergences"), 0);
    expect_no_long_pause(bystanders);
}

class TightLoad : public DataPlace, public Load {};
INSTANTIATE_TEST_SUITE_P(InMemory, TightLoad, testing::Values(Medium::memory));
INSTANTIATE_TEST_SUITE_P(DISABLED_OnDisk, TightLoad, testing::Values(Medium::disk));  // For `make soak`.

TEST_P(TightLoad, FloodsSlowTheirSendersAndMemoryLevelsOff) {
    // A parcel costs the sink about 0.3 ms, and 40,000 a second are offered.
    const Flood feed{.to = "flooder/sink", .burst = 1, .period = 25ms, .length = 24s, .work = 250'000};
    Bystanders bystanders(cluster);
    std::vector<std::string> senders;
    for (int key = 0; key < 1000; ++key) client.send(senders.emplace_back(fmt::format("flooder/{}", key)), feed);
    client.send("flooder/ping", Flood{"flooder/pong", 1000, 10ms, feed.length, 30'000});
    client.send("flooder/pong", Flood{"flooder/ping", 1000, 10ms, feed.length, 30'000});
    client.send("flooder/self", Spin{});
    client.flush();

    const std::uint64_t early = std::ranges::max(sample_memory(feed.length / 2));
    const std::uint64_t late = std::ranges::max(sample_memory(feed.length / 2));
    report("memory in the first half", static_cast<double>(early) / mib, "MiB");
    report("memory in the second half", static_cast<double>(late) / mib, "MiB");
    EXPECT_LT(late, early * 3 / 2);
    expect_no_long_pause(bystanders);

    const std::int64_t sent = expect_all_delivered(senders, feed.to);
    report("parcels that the sink was sent", static_cast<double>(sent), "of 960000 offered");
    EXPECT_LT(sent, 1000 * (feed.length / feed.period) / 2);
    EXPECT_GT(expect_all_delivered({"flooder/ping"}, "flooder/pong"), 1000);
    EXPECT_GT(expect_all_delivered({"flooder/pong"}, "flooder/ping"), 1000);
    EXPECT_GT(traffic_of("flooder/self").received, 1000);
    EXPECT_THAT(cluster.tandem({"kill", "flooder/self"}), prints("Killed"));
    EXPECT_EQ(failovers(), 0);
}

// Many senders, each of which stays below every quota.
class Backlog : public Load {
protected:
    using Load::Load;

    static constexpr std::int64_t parcels_in_a_wave = 120'000;
    static constexpr std::uint64_t bytes_of_a_wave = 100 * mib;  // On four copies, and a little less than the truth.

    void send_wave(const std::function<std::string()>& next_sender, const std::function<std::string()>& receiver) {
        for (int started = 0; started < parcels_in_a_wave / parcels_each; ++started) {
            const std::string to = receiver();
            client.call(senders[to].emplace_back(next_sender()), Flood{to, parcels_each, 1ms, 1ms});
        }
    }

    // The least within a second, since the sum swings by up to 300 MiB with each wave.
    std::uint64_t memory_after(std::string_view what) {
        const std::uint64_t memory = std::ranges::min(sample_memory(1s));
        report(fmt::format("memory after {}", what), static_cast<double>(memory) / mib, "MiB");
        report(fmt::format("spilled after {}", what), static_cast<double>(sum_of(spilled_by)) / mib, "MiB");
        return memory;
    }

    void expect_memory_to_level_off(const std::function<void()>& wave) {
        std::vector<std::uint64_t> memory{memory_after("the start")};
        for (int sent = 1; sent <= waves; ++sent) {
            wave();
            memory.push_back(memory_after(fmt::format("wave {}", sent)));
        }
        EXPECT_LT(memory.back(), memory.at(waves - 5) + 5 * bytes_of_a_wave / 2) << "over the last five waves";
        EXPECT_GT(sum_of(spilled_by), waves * bytes_of_a_wave / 2);
    }

    void expect_all_delivered_and_the_disk_freed() {
        for (const auto& [receiver, its_senders] : senders) {
            EXPECT_EQ(expect_all_delivered(its_senders, receiver), parcels_each * std::ssize(its_senders));
        }
        EXPECT_TRUE(eventually([&] { return sum_of(spilled_by) == 0; }));
        memory_after("delivery");
        EXPECT_EQ(figure("divergences"), 0);
    }

    int waves = 8;
    std::int64_t parcels_each = 1500;
    std::map<std::string, std::vector<std::string>> senders;  // By receiver.
    int names = 0;
};

TEST_F(Backlog, MailForParkedProcessesWaitsOnDiskThroughAFailover) {
    constexpr int sinks = 20;
    const auto sink = [&](int nth) { return name_on(cluster, nth % sinks, "flooder/sink"); };
    for (int nth = 0; nth < sinks; ++nth) client.call(sink(nth), Flood{"nobody/1", 1, 1ms, 1ms});
    expect_memory_to_level_off(
        [&] { send_wave([&] { return fmt::format("flooder/{}", ++names); }, [&] { return sink(names); }); });

    cluster.kill_silently(cluster.boxes_of(sink(0)).front());
    cluster.wait_healthy();
    memory_after("a failover");
    for (const auto& [parked, its_senders] : senders) {
        cluster.client().ask({"POST", rest::process_path(parked) + "/resume", R"({"skip":true})"});
    }
    expect_all_delivered_and_the_disk_freed();
}

// Enough boxes that a majority is left without one shard's three and one more.
class StoppedShard : public Backlog {
protected:
    StoppedShard() : Backlog(9) {}

    // One whose boxes can all die and leave etcd its quorum.
    std::string find_sink() {
        const json::array seats = cluster.status().at("etcd").at("seats").as_array();
        const auto has_seat = [&](BoxId box) { return std::ranges::count(seats, cluster.name(box).c_str()) != 0; };
        for (int key = 0;; ++key) {
            std::string sink = fmt::format("flooder/sink{}", key);
            client.call(sink, Flood{});
            if (std::ranges::count_if(cluster.boxes_of(sink), has_seat) < 3) return sink;
        }
    }

    std::string next_sender_on_a_running_shard() {
        for (;;) {
            std::string name = fmt::format("flooder/{}", ++names);
            if (!stopped_.contains(shard(name))) return name;
        }
    }

    void await_repair_of_the_others() {
        EXPECT_TRUE(eventually([&] {
            const json::value status = cluster.status();
            const auto is_noticed = [&](BoxId box) {
                return cluster.is_running(box) == (status.at("boxes").at(box).at("state") == "up");
            };
            return std::ranges::all_of(cluster.boxes(), is_noticed) && status.at("shards").at("degraded") == 0 &&
                   status.at("etcd").at("seats").as_array().size() == 5;
        }));
    }

    void send_to_it_through_a_failover() {
        const std::string sink = find_sink();
        const std::vector<BoxId> holders = cluster.boxes_of(sink);
        for (ShardId each = 0; each < cluster.config(0).shards; ++each) {
            const std::vector<BoxId> members = members_of(each);
            const auto is_member = [&](BoxId box) { return std::ranges::count(members, box) != 0; };
            if (std::ranges::all_of(holders, is_member)) stopped_.insert(each);
        }
        for (const BoxId box : holders) cluster.freeze(box);
        for (const BoxId box : holders) cluster.kill(box);
        await_repair_of_the_others();
        expect_memory_to_level_off(
            [&] { send_wave([&] { return next_sender_on_a_running_shard(); }, [&] { return std::string(sink); }); });

        cluster.kill_silently(cluster.boxes_of(senders[sink].front()).front());
        await_repair_of_the_others();
        memory_after("a failover");
        cluster.start_all();
        expect_all_delivered_and_the_disk_freed();
    }

private:
    std::set<ShardId> stopped_;
};

TEST_F(StoppedShard, SendsToItWaitOnDiskThroughAFailoverOfTheirOwn) {
    send_to_it_through_a_failover();
}

// With few senders in a wave, it takes more waves to reach every lane and node, and to fill what each keeps in memory.
TEST_F(StoppedShard, BurstsOfTwoMegabytesLevelOffToo) {
    parcels_each = 10'000;
    waves = 12;
    send_to_it_through_a_failover();
}

class Consoles : public Load {
protected:
    // One connection to one box, so that a stream that breaks cannot be hidden by reconnecting.
    class Console {
    public:
        Console(const support::TestCluster& cluster, BoxId box, const std::string& name)
            : connection_(cluster.cluster_file(), cluster.endpoint(box), support::patience) {
            connection_.open({.target = rest::process_path(name) + "/output?after=0"}, support::patience);
        }

        // Returns how many records it was told that it has missed.
        std::uint64_t read_through(std::uint64_t last) {
            std::uint64_t missed = 0;
            while (position_ < last) {
                const rest::Event event = next_but_alive();
                const json::value gap = event.name == "gap" ? rest::parse_json(event.data) : nullptr;
                const std::uint64_t first = gap.is_null() ? event.id.value() : gap.at("first").as_int64();
                if (first != position_ + 1) throw std::runtime_error(fmt::format("{} follows {}", first, position_));
                position_ = gap.is_null() ? first : gap.at("last").as_int64();
                missed += gap.is_null() ? 0 : position_ + 1 - first;
            }
            return missed;
        }

    private:
        rest::Event next_but_alive() {
            for (const Instant deadline = steady_now() + support::patience; steady_now() < deadline;) {
                while (auto event = rest::take_event(unread_)) {
                    if (event->name != "alive") return *event;
                }
                if (!connection_.read_some(unread_, support::patience)) throw std::runtime_error("the stream ended");
            }
            throw std::runtime_error(fmt::format("no record follows {}, as when the process has parked", position_));
        }

        rest::Connection connection_;
        std::string unread_;
        std::uint64_t position_ = 0;
    };

    Consoles() { client.call(speaker, Add{0}); }

    const std::string speaker = "account/speaker";
};

TEST_F(Consoles, OneOfAHundredStopsThroughAFailoverAndResumesAtTheNextRecord) {
    const BoxId gateway = box_without(speaker);
    Console stopped(cluster, gateway, speaker);
    std::deque<Console> others;
    while (others.size() < 99) others.emplace_back(cluster, gateway, speaker);

    constexpr Say say{.count = 100, .bytes = 10'000};  // Ten of these overfill the stopped console's socket.
    for (std::uint64_t round = 1; round <= 10; ++round) {
        if (round == 8) cluster.kill_silently(cluster.boxes_of(speaker).front());
        client.call(speaker, say);
        for (Console& console : others) ASSERT_EQ(console.read_through(round * say.count), 0);
    }
    EXPECT_EQ(stopped.read_through(10 * say.count), 0);
}

TEST_F(Consoles, OneThatStopsForTooLongCostsItsBoxLittleAndIsToldWhatItMissed) {
    const BoxId gateway = box_without(speaker);
    Console stopped(cluster, gateway, speaker);
    Console keen(cluster, gateway, speaker);
    const std::uint64_t before = memory_of(cluster.pid(gateway));

    constexpr Say say{.count = 100, .bytes = 50'000};
    constexpr std::uint64_t rounds = 60;  // Past the 256 MiB that an output keeps.
    for (std::uint64_t round = 1; round <= rounds; ++round) {
        client.call(speaker, say);
        ASSERT_EQ(keen.read_through(round * say.count), 0);
    }
    EXPECT_LT(memory_of(cluster.pid(gateway)), before + 100 * mib);
    EXPECT_GT(stopped.read_through(rounds * say.count), 0);
    EXPECT_EQ(failovers(), 0);
}

TEST_F(Load, ABusyProcessOf200MegabytesIsCopiedToASlowBoxThatRestartsMidway) {
    const std::string large = "account/large";
    ASSERT_THAT(cluster.tandem({"spares", "1"}), support::prints("1 spare"));  // So that one box is left to join.
    ASSERT_TRUE(eventually([&] { return members_of(shard(large)).size() == 4; }));
    for (int part = 0; part < 10; ++part) client.call(large, Grow{20'000'000});
    Bystanders bystanders(cluster, [&](ShardId other) { return other != shard(large); });
    const std::vector<BoxId> first = cluster.boxes_of(large);
    const BoxId joiner = box_without(large);
    const auto lacks_a_copy = [&] { return cluster.status().at_pointer("/shards/without_spare") != 0; };

    cluster.kill(first[2]);
    ASSERT_TRUE(eventually([&] { return members_of(shard(large)).back() == joiner; }));
    std::int64_t sent = 0;
    std::uint64_t peak = 0;
    for (const Instant deadline = steady_now() + support::patience; sent == 0 || lacks_a_copy();) {
        ASSERT_LT(steady_now(), deadline) << "the copy never ends";
        for (int input = 0; input < 100; ++input, ++sent) client.send(large, Add{1});
        client.poll();
        cluster.freeze(joiner);
        std::this_thread::sleep_for(40ms);
        cluster.thaw(joiner);
        if (sent == 300) {
            EXPECT_TRUE(lacks_a_copy());
            cluster.restart(joiner);
        }
        std::this_thread::sleep_for(20ms);
        peak = std::max(peak, memory_of(cluster.pid(first[0])));
    }
    EXPECT_GT(sent, 300) << "the copy ended before it could be broken";
    report("the memory of the primary's host", static_cast<double>(peak) / mib, "MiB");
    EXPECT_LT(peak, 1024 * mib);
    client.flush();
    expect_no_long_pause(bystanders);

    cluster.start_all();
    cluster.wait_healthy();
    cluster.kill(first[0]);
    cluster.kill(first[1]);
    EXPECT_EQ(client.ask<Total>(large, Add{0}).total, sent);
}

class Upgrade : public Load {
protected:
    void expect_new_code_everywhere(Bystanders& bystanders) {
        bystanders.longest_wait();
        EXPECT_THAT(bystanders.tariffs(), testing::ElementsAre(2));
        EXPECT_EQ(cluster.state(name_on(cluster, 0, "account/bystander")).at("plan"), "double");
        EXPECT_EQ(figure("divergences"), 0);
    }
};

TEST_F(Upgrade, UnderLoadKeepsEveryTotalAndReplaysOldEntriesUnderOldCode) {
    for (int key = 0; key < 20'000; ++key) client.send(fmt::format("account/{}", key), Add{1});
    client.flush();
    Bystanders bystanders(cluster);
    std::this_thread::sleep_for(1s);
    report("the longest wait before the deploy", bystanders.longest_wait());
    ASSERT_THAT(cluster.tandem({"deploy", MENDED_MODULE}), prints("All 20 shards have switched"));
    expect_no_long_pause(bystanders);
    expect_new_code_everywhere(bystanders);

    cluster.stop_all();
    cluster.start_all();
    cluster.wait_healthy();
    expect_new_code_everywhere(bystanders);
    EXPECT_EQ(client.ask<Total>("account/19999", Add{1}).total, 3);
}

TEST_F(Upgrade, APrimaryThatDiesWhileVersionsAreMixedSpoilsNothing) {
    // Converting this state keeps its shard's switch under way after the others have ended theirs.
    const std::string slow = "account/slow";
    for (int part = 0; part < 5; ++part) client.call(slow, Grow{20'000'000});
    const BoxId primary = cluster.boxes_of(slow).front();
    client.call("flooder/a", Flood{"flooder/b", 10, 5ms, 4s});
    Bystanders bystanders(cluster);
    const rest::Request deploy{"POST", "/v1/deploy", os::read_file(MENDED_MODULE)};
    auto deployed = std::async(std::launch::async, [&, box = box_without(slow)] { return cluster.call(box, deploy); });

    while (!bystanders.tariffs().contains(2) && deployed.wait_for(200us) == std::future_status::timeout) {
    }
    cluster.freeze(primary);
    report("versions in use at the kill", static_cast<double>(bystanders.tariffs().size()), "of 2");
    cluster.kill_silently(primary);
    const rest::Response answer = deployed.get();
    EXPECT_EQ(answer.status, 200) << answer.body;
    expect_no_long_pause(bystanders);
    expect_new_code_everywhere(bystanders);
    expect_all_delivered({"flooder/a"}, "flooder/b");
}

}  // namespace
}  // namespace tandem::containment
