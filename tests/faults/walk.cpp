// The fault workload. Walkers pass inputs on at random, through messages, replies and timers, and favour a few busy
// keys. Pumps, sinks and whirls make the overload and the large state, sleepers lie idle or throw, crunchers
// compute, mayflies exit, and couriers count their letters. history.py knows the digest and the idle delay.
#include "walk.hpp"

#include <bit>
#include <map>
#include <stdexcept>
#include <vector>

#include "guild.hpp"

using namespace std::chrono_literals;

namespace walk {

constexpr std::uint64_t busy_walkers = 3;
constexpr std::uint64_t longest_timer_us = 400'000;
constexpr auto idle_delay = 250ms;

constexpr std::uint64_t mix(std::uint64_t digest, std::uint64_t value) {
    return std::rotl((digest ^ value) * 0x9E3779B97F4A7C15U, 29);
}

struct Token {
    Mark from;
    std::uint32_t hops = 0;
};
TANDEM_FIELDS(Token, from, hops)

struct Alarm {
    Token token;
};
TANDEM_FIELDS(Alarm, token)

// Every step cancels this timer, so it may only ever follow the step that set it.
struct Idle {
    Mark from;
};
TANDEM_FIELDS(Idle, from)

struct Walker {
#ifdef WALK_AGAIN  // The same behaviour in another layout, to deploy.
    std::string added = "again";
#endif
    std::uint64_t number = 0;
    std::uint64_t digest = 0;
    std::int64_t balance =
        0;  // Effects started less effects arrived. Over all walkers, zero when nothing is under way.
    tandem::TimerId idle;
    bool awaits_idle = false;

    void on(tandem::Context& ctx, const Push& push) {
        advance(ctx, "input", push.producer, {{push.seq, push.nonce}, push.hops});
        ctx.reply(Mark{number, digest});
    }
    void on(tandem::Context& ctx, const Token& token) {
        --balance;
        advance(ctx, "message", ctx.sender(), token);
    }
    void on(tandem::Context& ctx, const Alarm& alarm) {
        --balance;
        advance(ctx, "timer", ctx.self(), alarm.token);
    }
    void on(tandem::Context& ctx, const Idle& timer) {
        advance(ctx, "idle", ctx.self(), {timer.from, 0});
    }

    void advance(tandem::Context& ctx, std::string_view kind, std::string_view origin, const Token& cause) {
        Step step;
        step.kind = kind;
        step.origin = origin;
        step.cause = cause.from.number;
        step.proof = cause.from.digest;
        step.now = static_cast<std::uint64_t>(ctx.now().time_since_epoch().count());
        step.draw = ctx.random();
        for (const std::uint64_t value : {step.cause, step.proof, step.now, step.draw}) digest = mix(digest, value);
        step.digest = digest;
        ++number;

        if (cause.hops > 0) pass_on(ctx, step, {{number, digest}, cause.hops - 1});
        ctx.cancel(idle);
        awaits_idle = kind != "idle";
        if (awaits_idle) idle = ctx.after(idle_delay, Idle{{number, digest}});
        ctx.emit(step);
    }

    void pass_on(tandem::Context& ctx, Step& step, const Token& token) {
        ++balance;
        const std::uint64_t way = step.draw % 8;
        const std::uint64_t pick = step.draw / 8;
        if (way < 2) {
            step.timer_us = 1 + pick % longest_timer_us;
            ctx.after(std::chrono::microseconds(step.timer_us), Alarm{token});
        } else if (way == 2 && step.kind == "message") {
            step.sent_to = step.origin;
            ctx.reply(token);
        } else {
            step.sent_to = "walker/" + std::to_string(pick % (way < 5 ? busy_walkers : walkers));
            ctx.send(step.sent_to, token);
        }
    }
};
#ifdef WALK_AGAIN
TANDEM_FIELDS(Walker, added, number, digest, balance, idle, awaits_idle)
#else
TANDEM_FIELDS(Walker, number, digest, balance, idle, awaits_idle)
#endif

struct Drop {
    std::uint64_t number = 0;
    std::string padding;
};
TANDEM_FIELDS(Drop, number, padding)

struct Pour {
    std::uint32_t drops = 0;
};
TANDEM_FIELDS(Pour, drops)

struct Pump {
    std::uint64_t poured = 0;

    void on(tandem::Context& ctx, const Pour& pour) {
        for (std::uint32_t drop = 0; drop < pour.drops; ++drop)
            ctx.send("sink/0", Drop{++poured, std::string(200, '~')});
    }
};
TANDEM_FIELDS(Pump, poured)

struct Nudge {};
TANDEM_FIELDS(Nudge)

struct Doze {
    std::uint32_t seconds = 0;
    std::string heir;  // Is nudged when they have passed.
};
TANDEM_FIELDS(Doze, seconds, heir)

struct Ring {
    std::string heir;
};
TANDEM_FIELDS(Ring, heir)

struct Trip {};
TANDEM_FIELDS(Trip)

struct Count {
    std::uint64_t events = 0;
};
TANDEM_FIELDS(Count, events)

// Tells the sink of each event, so that one which is lost, doubled or run on an old state shows in its account.
struct Sleeper {
    std::uint64_t events = 0;

    void on(tandem::Context& ctx, const Nudge& /*nudge*/) {
        count(ctx);
        if (ctx.sender().empty()) ctx.reply(Count{events});
    }
    void on(tandem::Context& ctx, const Doze& doze) {
        count(ctx);
        ctx.after(std::chrono::seconds(doze.seconds), Ring{doze.heir});
    }
    void on(tandem::Context& ctx, const Ring& ring) {
        count(ctx);
        ctx.send(ring.heir, Nudge{});
    }
    void on(tandem::Context& ctx, const Trip& /*trip*/) {
        count(ctx);  // Must be undone, and so must its message.
        throw std::runtime_error("tripped");
    }

    void count(tandem::Context& ctx) { ctx.send("sink/0", Drop{++events, {}}); }
};
TANDEM_FIELDS(Sleeper, events)

struct Crunch {
    std::uint64_t events = 0;
};
TANDEM_FIELDS(Crunch, events)

// Uses about a quarter of a core, some milliseconds at a time, and tells the sink of each event.
struct Cruncher {
    std::uint64_t events = 0;
    std::uint64_t churn = 0;

    void on(tandem::Context& ctx, const Crunch& plan) {
        constexpr std::uint64_t work = 3'000'000;
        for (std::uint64_t round = 0; round < work; ++round) churn = mix(churn, round);
        ctx.send("sink/0", Drop{++events, {}});
        if (events < plan.events) ctx.after(16ms, plan);
    }
};
TANDEM_FIELDS(Cruncher, events, churn)

struct Post {
    std::string to;
    std::uint32_t letters = 0;
};
TANDEM_FIELDS(Post, to, letters)

struct Courier {
    std::uint64_t received = 0;

    static void on(tandem::Context& ctx, const Post& post) {
        for (std::uint32_t letter = 0; letter < post.letters; ++letter) ctx.send(post.to, Nudge{});
    }
    void on(tandem::Context& /*ctx*/, const Nudge& /*nudge*/) { ++received; }
};
TANDEM_FIELDS(Courier, received)

struct Breed {
    std::string child;
    std::uint64_t generations = 0;
};
TANDEM_FIELDS(Breed, child, generations)

// Answers one message and exits, so its count is 1 unless its state outlived an exit.
struct Mayfly {
    std::uint64_t events = 0;

    void on(tandem::Context& ctx, const Nudge& /*nudge*/) {
        ctx.reply(Count{++events});
        ctx.exit();
    }
};
TANDEM_FIELDS(Mayfly, events)

// Starts and watches one mayfly after another, and tells the sink of each exit. It stalls unless each brings exactly
// one answer and one notice.
struct Parent {
    Breed plan;
    std::uint64_t answers = 0;
    std::uint64_t exits = 0;

    void on(tandem::Context& ctx, const Breed& breed) {
        plan = breed;
        ctx.watch(plan.child);
        ctx.send(plan.child, Nudge{});
    }
    void on(tandem::Context& ctx, const Count& count) {
        answers += count.events;
        go_on(ctx);
    }
    void on(tandem::Context& ctx, const tandem::Exited& /*exited*/) {
        ctx.send("sink/0", Drop{++exits, {}});
        go_on(ctx);
    }

    void go_on(tandem::Context& ctx) const {
        if (answers == exits && exits < plan.generations) ctx.after(20ms, plan);
    }
};
TANDEM_FIELDS(Parent, plan, answers, exits)

struct Hoard {
    std::uint32_t words = 0;
};
TANDEM_FIELDS(Hoard, words)

struct Audit {};
TANDEM_FIELDS(Audit)

struct Account {
    std::uint64_t drops = 0;
    std::uint64_t words = 0;
    std::uint64_t flaws = 0;  // Drops out of order, and hoarded words that have changed.
};
TANDEM_FIELDS(Account, drops, words, flaws)

// A slow receiver, which can also be made very large.
struct Sink {
    Account account;
    std::map<std::string, std::uint64_t> latest;
    std::vector<std::uint64_t> hoard;
    std::uint64_t churn = 0;

    void on(tandem::Context& ctx, const Drop& drop) {
        constexpr std::uint64_t work = 50'000;  // Some tens of microseconds.
        for (std::uint64_t round = 0; round < work; ++round) churn = mix(churn, round);
        ++account.drops;
        if (++latest[std::string(ctx.sender())] != drop.number) ++account.flaws;
    }
    void on(tandem::Context& /*ctx*/, const Hoard& more) {
        for (std::uint32_t word = 0; word < more.words; ++word) hoard.push_back(mix(0, account.words++));
    }
    void on(tandem::Context& ctx, const Audit& /*audit*/) {
        Account result = account;
        result.words = hoard.size();
        for (std::size_t word = 0; word < hoard.size(); ++word) result.flaws += hoard[word] == mix(0, word) ? 0 : 1;
        ctx.reply(result);
    }
};
TANDEM_FIELDS(Sink, account, latest, hoard, churn)

struct Spin {
    std::string partner;  // May be the whirl itself.
    std::uint32_t copies = 1;
    std::uint32_t seconds = 0;
};
TANDEM_FIELDS(Spin, partner, copies, seconds)

struct Bounce {
    tandem::Time until;
};
TANDEM_FIELDS(Bounce, until)

// Keeps messages going round as fast as they will, with no input to push back on.
struct Whirl {
    std::uint64_t bounces = 0;

    void on(tandem::Context& ctx, const Spin& spin) {
        ++bounces;
        const Bounce bounce{ctx.now() + std::chrono::seconds(spin.seconds)};
        for (std::uint32_t copy = 0; copy < spin.copies; ++copy) ctx.send(spin.partner, bounce);
    }
    void on(tandem::Context& ctx, const Bounce& bounce) {
        ++bounces;
        if (ctx.now() < bounce.until) ctx.reply(bounce);
    }
};
TANDEM_FIELDS(Whirl, bounces)

}  // namespace walk

TANDEM_MODULE(types) {
    using namespace walk;
    types.process<Walker, Push, Token, Alarm, Idle>("walker");
    types.process<Pump, Pour>("pump");
    types.process<Sleeper, Nudge, Doze, Ring, Trip>("sleeper");
    types.process<Cruncher, Crunch>("cruncher");
    types.process<Courier, Post, Nudge>("courier");
    types.process<Mayfly, Nudge>("mayfly");
    types.process<Parent, Breed, Count>("parent");
    types.process<Sink, Drop, Hoard, Audit>("sink");
    types.process<Whirl, Spin, Bounce>("whirl");

    using namespace guild;
    types.table<Edition>("edition");
    types.process<Member, Enrol, Motion, Aside>("member");
    types.process<Chair, Open, Tick, Vote, Close, Adjourn>("chair");
    types.process<Clerk, Errand, Waiting>("clerk");
    types.process<Desk, Query, Result, Waiting>("desk");
    types.process<Vault, Secret>("vault");
}
