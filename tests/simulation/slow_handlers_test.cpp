// How long a bystander waits beside handlers that take simulated time on every copy that runs them.
#include <gmock/gmock.h>

#include <tandem/tandem.hpp>

#include "gateway/dispatch/cut_taker.hpp"
#include "module/module.hpp"
#include "tools/sim/cluster.hpp"

namespace tandem::sim::toiling {
namespace {

using namespace std::chrono_literals;

// All nodes share it, since only one runs at a time.
struct Processor {
    std::atomic<Duration> time{};
    std::uint64_t runs = 0;
    int slowness = 1;
} processor;

struct Toil {
    std::int64_t microseconds = 0;
    std::int64_t number = 0;  // Makes the messages differ.
    bool throws = false;
};
TANDEM_FIELDS(Toil, microseconds, number, throws)

struct TellAll {
    Toil toil;
};
TANDEM_FIELDS(TellAll, toil)

struct Greet {};
TANDEM_FIELDS(Greet)

struct Toiler {
    std::uint64_t done = 0;

    void on(Context& /*ctx*/, const Toil& toil) {
        if (toil.throws) throw std::runtime_error("as asked");
        // As on a real processor, no two runs take quite the same time.
        const auto percent = static_cast<std::int64_t>(90 + mix(++processor.runs, 1) % 21);
        processor.time = processor.time.load() + Duration(toil.microseconds * percent / 100);
        ++done;
    }
    void on(Context& ctx, const TellAll& tell) {
        ctx.broadcast("toiler/member", tell.toil);
        ++done;
    }
    void on(Context& /*ctx*/, const Greet& /*greet*/) { ++done; }
};
TANDEM_FIELDS(Toiler, done)

void define_toiler(Types& types) {
    types.process<Toiler, Toil, TellAll, Greet>("toiler");
}

Options one_shard_of_toilers(int slowness) {
    Options options{.shards = 1, .spares = 2, .module = Module::linked(&module_entry<&define_toiler>)};
    options.seed += static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed));
    options.handler_clock = [] { return Instant(processor.slowness * processor.time.load()); };
    options.snapshots.clock = options.handler_clock;
    options.handler_time = &processor.time;
    options.handler_slowness = slowness;
    options.entries_per_snapshot = 100'000;
    options.splits.busy_for = 1h;
    return options;
}

struct Toilers {
    // As Options::handler_slowness.
    explicit Toilers(int slowness) : cluster(one_shard_of_toilers(slowness)) {
        processor.runs = 0;
        processor.slowness = slowness;
        EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
        cluster.run_for(2s);
    }

    Client& add_client() {
        clients.push_back(&cluster.add_client(fmt::format("client{}", clients.size())));
        clients.back()->stay();
        return *clients.back();
    }
    void await_answers() {
        EXPECT_TRUE(cluster.run_until([&] { return std::ranges::none_of(clients, &Client::unanswered); }));
    }

    // A client has only so many inputs under way, so it takes several to send them all at once.
    void send_to_members(int count, const auto& message_for) {
        constexpr int per_client = 50;
        for (int nth = 0; nth < count; ++nth) {
            Client& client = nth % per_client == 0 ? add_client() : *clients.back();
            client.send(fmt::format("toiler/member{}", nth), encode_message(message_for(nth)));
        }
    }

    void begin_backup() {
        GatewayThread& thread = cluster.host(0)->lane(0).gateway();
        thread.post(cluster.world().now(), [&thread] {
            gateway::take_cut(thread.dispatcher(), CutId{256}, {CutContents::Kind::backup}, [](const auto& /*cut*/) {});
        });
    }

    // In seconds, of a process that is sent this message again and again for half a minute.
    double longest_wait_of_bystander(const auto& message) {
        Client& client = add_client();
        Duration longest{};
        for (const Instant end = cluster.world().now() + 30s; cluster.world().now() < end; cluster.run_for(50ms)) {
            const Instant sent = cluster.world().now();
            client.send("toiler/bystander", encode_message(message));
            EXPECT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
            longest = std::max(longest, cluster.world().now() - sent);
        }
        EXPECT_THAT(cluster.problems(), testing::IsEmpty());
        return seconds(longest);
    }

    Cluster cluster;
    std::vector<Client*> clients;
};

// journal/bugs/many-loops-stop-a-shard.md
TEST(SlowHandlers, OnMessagesThatDifferHoldUpNoQuickEventOfTheSameHandler) {
    Toilers toilers(/*slowness=*/1);
    toilers.send_to_members(400, [](int nth) { return Toil{60'000, nth}; });
    EXPECT_LT(toilers.longest_wait_of_bystander(Toil{}), 5);
}

// journal/bugs/throw-amid-slow-inputs.md
double longest_wait_beside_a_throw(int slowness) {
    Toilers toilers(slowness);
    toilers.send_to_members(401, [](int nth) { return Toil{30'000, nth, /*throws=*/nth == 400}; });
    return toilers.longest_wait_of_bystander(Greet{});
}

TEST(SlowHandlers, AmidWhichAnInputThrowsHoldUpNoOtherProcess) {
    EXPECT_LT(longest_wait_beside_a_throw(/*slowness=*/1), 5);
}

TEST(SlowHandlers, AmidWhichAnInputThrowsHoldUpNoOtherProcessOnFewCores) {
    EXPECT_LT(longest_wait_beside_a_throw(/*slowness=*/2), 5);
}

// journal/bugs/seventeenth-broadcast-stops-a-shard.md
TEST(SlowHandlers, OfBroadcastsHoldUpNoOtherProcessWhenABackupBeginsOnFewCores) {
    Toilers toilers(/*slowness=*/8);
    toilers.send_to_members(20'000, [](int /*nth*/) { return Greet{}; });
    toilers.await_answers();
    Client& teller = toilers.add_client();
    for (int nth = 0; nth < 3; ++nth) teller.send("toiler/teller", encode_message(TellAll{{800}}));
    toilers.cluster.run_for(500ms);
    toilers.begin_backup();
    EXPECT_LT(toilers.longest_wait_of_bystander(Greet{}), 5);
}

}  // namespace
}  // namespace tandem::sim::toiling
