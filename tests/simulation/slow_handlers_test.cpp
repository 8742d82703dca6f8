// How long a bystander waits beside handlers that take simulated time on every copy that runs them.
#include <gmock/gmock.h>

#include <tandem/tandem.hpp>

#include "gateway/dispatch/cut_taker.hpp"
#include "module/module.hpp"
#include "support/known_bug.hpp"
#include "tools/sim/cluster.hpp"

namespace tandem::sim::toiling {
namespace {

using namespace std::chrono_literals;

// All nodes share it, since only one runs at a time.
struct Processor {
    std::atomic<Duration> time{};
    std::uint64_t runs = 0;
    int slowness = 1;
    bool is_toil_free = false;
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

enum class Kind : std::uint8_t { inputs, messages, timers, broadcasts, exits, replies };

// Has each of so many members get so many slow events of that kind.
struct Storm {
    std::uint8_t kind = 0;
    std::int64_t members = 0;
    std::int64_t each = 0;
    Toil toil;
    bool is_at_member = false;
};
TANDEM_FIELDS(Storm, kind, members, each, toil, is_at_member)

struct Echo {
    bool is_answer = false;
};
TANDEM_FIELDS(Echo, is_answer)

struct Leave {};
TANDEM_FIELDS(Leave)

std::string member(std::int64_t nth) {
    return "toiler/member" + std::to_string(nth);
}

struct Toiler {
    std::uint64_t done = 0;
    Toil on_exit;

    void on(Context& /*ctx*/, const Toil& toil) {
        if (toil.throws) throw std::runtime_error("as asked");
        // As on a real processor, no two runs take quite the same time.
        const auto percent = static_cast<std::int64_t>(90 + mix(++processor.runs, 1) % 21);
        if (!processor.is_toil_free)
            processor.time = processor.time.load() + Duration(toil.microseconds * percent / 100);
        ++done;
    }
    void on(Context& ctx, const TellAll& tell) {
        ctx.broadcast("toiler/member", tell.toil);
        ++done;
    }
    void on(Context& /*ctx*/, const Greet& /*greet*/) { ++done; }

    void on(Context& ctx, const Storm& storm) {
        const auto kind = static_cast<Kind>(storm.kind);
        on_exit = storm.toil;
        for (std::int64_t event = 0; event < storm.each; ++event) {
            const std::string leaver = "toiler/leaver" + std::to_string(event);
            if (storm.is_at_member) {
                if (kind == Kind::timers) ctx.after(100ms, storm.toil);
                if (kind == Kind::replies) ctx.ask("toiler/boss", Echo{}, 1h, storm.toil);
                if (kind == Kind::exits) ctx.watch(leaver);
                continue;
            }
            if (kind == Kind::broadcasts) ctx.broadcast("toiler/member", storm.toil);
            if (kind == Kind::exits) ctx.send(leaver, Leave{});
            for (std::int64_t nth = 0; kind == Kind::messages && nth < storm.members; ++nth)
                ctx.send(member(nth), Toil{storm.toil.microseconds, storm.toil.number * nth});
        }
    }
    static void on(Context& ctx, const Echo& /*echo*/) { ctx.reply(Echo{true}); }
    void on(Context& ctx, const Echo& /*echo*/, const Toil& toil) { on(ctx, toil); }
    static void on(Context& /*ctx*/, Timeout /*timeout*/, const Toil& /*toil*/) {}
    static void on(Context& ctx, const Leave& /*leave*/) { ctx.exit(); }
    void on(Context& ctx, const Exited& /*exited*/) { on(ctx, on_exit); }
};
TANDEM_FIELDS(Toiler, done, on_exit)

void define_toiler(Types& types) {
    types.process<Toiler, Toil, TellAll, Greet, Storm, Echo, Leave, Exited>("toiler", ignoring<Late<Echo>>);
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
    explicit Toilers(int slowness) : Toilers(one_shard_of_toilers(slowness)) {}
    explicit Toilers(const Options& options) : cluster(options) {
        processor.runs = 0;
        processor.is_toil_free = false;
        processor.slowness = options.handler_slowness;
        EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
        cluster.run_for(2s);
    }

    Client& add_client(BoxId box = 0) {
        clients.push_back(&cluster.add_client(fmt::format("client{}", clients.size()), box));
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
            client.send(member(nth), encode_message(message_for(nth)));
        }
    }

    // Returns the box of the clients that this adds, which is not the primary's.
    BoxId greet_members_from_a_survivor(std::int64_t members) {
        const BoxId survivor = (cluster.primary_of("toiler/boss").value() + 1) % cluster.box_count();
        for (int client = 0; client < 5; ++client) add_client(survivor);
        for (int nth = 0; nth < members; ++nth) clients.at(nth % 5)->send(member(nth), encode_message(Greet{}));
        await_answers();
        return survivor;
    }
    void kill_primary_after(Duration wait) {
        const BoxId primary = cluster.primary_of("toiler/boss").value();
        cluster.world().after(wait, [this, primary] { cluster.power_off(primary); });
    }

    void begin_backup() {
        GatewayThread& thread = cluster.host(0)->lane(0).gateway();
        thread.post(cluster.world().now(), [&thread] {
            gateway::take_cut(thread.dispatcher(), CutId{256}, {CutContents::Kind::backup}, [](const auto& /*cut*/) {});
        });
    }

    void begin_storm(Storm storm) {
        const auto kind = static_cast<Kind>(storm.kind);
        const auto members = static_cast<int>(storm.members);
        for (std::int64_t event = 0; kind == Kind::inputs && event < storm.each; ++event) {
            for (int nth = 0; nth < members; ++nth) {
                clients.at(nth % clients.size())
                    ->send(member(nth), encode_message(Toil{storm.toil.microseconds, storm.toil.number * nth}));
            }
        }
        if (kind == Kind::inputs) return;
        const std::string to_boss = encode_message(storm);
        storm.is_at_member = true;
        for (int nth = 0; nth < members; ++nth)
            clients.at(nth % clients.size())->send(member(nth), encode_message(storm));
        if (kind == Kind::exits) cluster.run_for(500ms);  // Until they all watch.
        clients.front()->send("toiler/boss", to_boss);
    }

    std::uint64_t events_done_by(const std::string& process) {
        std::optional<Toiler> toiler;
        clients.back()->call(0, request::Read{process}, [&](const answer::Any& answer) {
            EXPECT_TRUE(decode_value(std::get<answer::State>(answer).state, toiler.emplace()));
        });
        EXPECT_TRUE(cluster.run_until([&] { return toiler.has_value(); }));
        return toiler.value_or(Toiler{}).done;
    }

    // In seconds, of a process that is sent this message again and again.
    double longest_wait_of_bystander(const auto& message, Duration length = 30s, BoxId box = 0) {
        Client& client = add_client(box);
        Duration longest{};
        for (const Instant end = cluster.world().now() + length; cluster.world().now() < end; cluster.run_for(50ms)) {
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

// Twice the slowest handler, and 250 ms.
Duration allowed_beside(Duration cost) {
    return 2 * cost * 11 / 10 + 250ms;
}

// As DrawnSlowHandlers, but with the same bound through a take-over as the slow events begin.
TEST(KnownBugSlowHandlers, ThatBeginAsTheirPrimaryDiesHoldUpOthersNoLonger) {
    constexpr Duration cost = 400ms;
    Toilers toilers(/*slowness=*/1);
    const BoxId survivor = toilers.greet_members_from_a_survivor(20);
    toilers.begin_storm({static_cast<std::uint8_t>(Kind::messages), 20, 1, {cost.count()}});
    toilers.kill_primary_after(cost * 7 / 4);
    KNOWN_BUG(EXPECT_LE(toilers.longest_wait_of_bystander(Greet{}, 4s, survivor), seconds(allowed_beside(cost))));
}

// Each node leads one busy shard and follows another, so backups fall seconds behind. A split ends only once two of
// them have taken a checkpoint for the child's spares.
double length_of_split_beside_slow_handlers(std::uint64_t seed) {
    Options options = one_shard_of_toilers(/*slowness=*/1);
    options.seed += seed;
    options.shards = 2;
    options.lanes = options.nodes_per_lane = 1;
    Toilers toilers(options);
    Cluster& cluster = toilers.cluster;
    bool is_loaded = true;
    const std::function<void(int)> send = [&](int nth) {
        toilers.clients.at(nth)->send(member(nth), encode_message(Toil{20'000}),
                                      [&, nth](const answer::Any& /*saved*/) {
                                          if (is_loaded) send(nth);
                                      });
    };
    for (int nth = 0; nth < 6; ++nth) {
        toilers.add_client();
        for (int input = 0; input < 10; ++input) send(nth);
    }
    cluster.run_for(3s);
    const Instant began = cluster.world().now();
    EXPECT_EQ(cluster.change(change::SplitShards{4}), std::nullopt);
    EXPECT_TRUE(cluster.run_until([&] {
        const Map& map = cluster.map();
        return map.shard_count() == 4 && !map.is_being_born(2) && !map.is_being_born(3);
    }));
    const Duration length = cluster.world().now() - began;
    is_loaded = false;
    toilers.await_answers();
    return seconds(length);
}

// About one seed in twelve takes 8 or 16 s, since spares wait twice as long after each checkpoint that has not come.
TEST(KnownBugSlowHandlers, ThatKeepBackupsBehindLetASplitEnd) {
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
        if (KNOWN_BUG(EXPECT_LT(length_of_split_beside_slow_handlers(seed), 7) << seed)) return;
    }
}

using DrawnSlowHandlers = testing::TestWithParam<int>;

TEST_P(DrawnSlowHandlers, CostOnlyThemselvesAndNothingOnceTheyAreQuick) {
    Random random(mix(GetParam(), static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed))));
    const auto kind = static_cast<Kind>(GetParam() % 6);
    const auto members = random.one_of<std::int64_t>({1, 3, 40, 250});
    const auto cost = random.one_of<Duration>({2ms, 10ms, 50ms, 400ms});
    const bool has_take_over = random.chance(0.5);
    const std::int64_t each = std::clamp<std::int64_t>(8s / (members * cost), 1, 500);
    SCOPED_TRACE(fmt::format("kind {}: {} members with {} events of {} us, take-over {}", static_cast<int>(kind),
                             members, each, cost.count(), has_take_over));

    Toilers toilers(/*slowness=*/1);
    Cluster& cluster = toilers.cluster;
    const BoxId survivor = toilers.greet_members_from_a_survivor(members);

    toilers.begin_storm({static_cast<std::uint8_t>(kind), members, each, {cost.count(), random.chance(0.5) ? 1 : 0}});
    const Duration death(random.bits() % 3'000'000);
    if (has_take_over) toilers.kill_primary_after(death);
    const Duration allowed = allowed_beside(cost);
    // Only running them shows the first two to be slow. Until the backups have replayed those, a take-over waits too.
    const bool repeats_onset = has_take_over && death < 2 * allowed;
    EXPECT_LE(toilers.longest_wait_of_bystander(Greet{}, 4s, survivor), seconds((repeats_onset ? 2 : 1) * allowed));

    processor.is_toil_free = true;
    cluster.run_for(1s);
    for (const Client* const client : toilers.clients) EXPECT_EQ(client->unanswered(), 0);
    for (const std::int64_t nth : {std::int64_t{0}, members / 2, members - 1})
        EXPECT_EQ(toilers.events_done_by(member(nth)), 1 + each);
    for (int input = 0; input < 50; ++input)
        toilers.clients.front()->send(member(0), encode_message(Toil{cost.count()}));
    cluster.run_for(100ms);
    EXPECT_EQ(toilers.clients.front()->unanswered(), 0);
    EXPECT_THAT(cluster.problems(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, DrawnSlowHandlers, testing::Range(0, 24));

}  // namespace
}  // namespace tandem::sim::toiling
