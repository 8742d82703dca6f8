// The fault workload's second half: broadcasts, deadlines, repeating timers, asks and a shared table. Chairs put
// motions to members and count their votes, and desks send clerks on errands. Every handler emits what it did, as an
// Act.
#pragma once

#include <cstdint>
#include <string>
#include <tandem/tandem.hpp>

namespace guild {

// guild_rules.py knows the period and the timeout.
constexpr std::chrono::milliseconds period{1000};
constexpr std::chrono::milliseconds ask_timeout{150};
constexpr std::chrono::milliseconds voting_time{250};  // Ends while a large broadcast is still being handed out.

struct Edition {
    std::uint64_t number = 0;
};
TANDEM_FIELDS(Edition, number)

struct Act {
    std::string kind;
    std::string peer;
    std::uint64_t serial = 0;  // Of the motion or the query.
    std::uint64_t value = 0;
    std::uint64_t now = 0;
    std::uint64_t edition = 0;
    std::uint64_t senders_edition = 0;
};
TANDEM_FIELDS(Act, kind, peer, serial, value, now, edition, senders_edition)

inline std::uint64_t microseconds(tandem::Time time) {
    return static_cast<std::uint64_t>(time.time_since_epoch().count());
}

struct Slip {
    std::uint64_t serial = 0;
    std::uint64_t value = 0;
    std::uint64_t edition = 0;
};
TANDEM_FIELDS(Slip, serial, value, edition)

// Returns the slip to pass on.
inline Slip act(tandem::Context& ctx, std::string_view kind, std::string_view peer, const Slip& slip = {}) {
    const std::uint64_t edition = ctx.table<Edition>().number;
    ctx.emit(Act{std::string(kind), std::string(peer), slip.serial, slip.value, microseconds(ctx.now()), edition,
                 slip.edition});
    return {slip.serial, slip.value, edition};
}

struct Enrol {};
TANDEM_FIELDS(Enrol)

struct Motion {
    Slip slip;
};
TANDEM_FIELDS(Motion, slip)

struct Aside {
    Slip slip;
};
TANDEM_FIELDS(Aside, slip)

struct Vote {
    Slip slip;
};
TANDEM_FIELDS(Vote, slip)

struct Member {
    static void on(tandem::Context& ctx, const Enrol& /*enrol*/) { act(ctx, "enrol", ""); }
    static void on(tandem::Context& ctx, const Motion& motion) {
        ctx.reply(Vote{act(ctx, "hear", ctx.sender(), motion.slip)});
    }
    static void on(tandem::Context& ctx, const Aside& aside) { act(ctx, "aside", ctx.sender(), aside.slip); }
};
TANDEM_FIELDS(Member)

struct Open {
    std::string prefix;
    std::string confidant;  // A member that gets an ordinary message just after each broadcast.
};
TANDEM_FIELDS(Open, prefix, confidant)

struct Tick {};
TANDEM_FIELDS(Tick)

struct Close {
    Slip slip;
};
TANDEM_FIELDS(Close, slip)

struct Adjourn {};
TANDEM_FIELDS(Adjourn)

struct Chair {
    Open plan;
    tandem::TimerId ticker;
    std::uint64_t motions = 0;

    void on(tandem::Context& ctx, const Open& open) {
        plan = open;
        ticker = ctx.every(period, Tick{});
        act(ctx, "open", plan.prefix);
    }
    void on(tandem::Context& ctx, const Tick& /*tick*/) {
        const tandem::Time until = ctx.now() + voting_time;
        const Slip slip = act(ctx, "move", plan.confidant, {++motions, microseconds(until)});
        ctx.broadcast(plan.prefix, Motion{slip});
        ctx.send(plan.confidant, Aside{slip});
        ctx.after_delivered(until, Close{slip});
    }
    static void on(tandem::Context& ctx, const Vote& vote) { act(ctx, "count", ctx.sender(), vote.slip); }
    static void on(tandem::Context& ctx, const Close& close) { act(ctx, "close", "", close.slip); }
    void on(tandem::Context& ctx, const Adjourn& /*adjourn*/) const {
        ctx.cancel(ticker);
        act(ctx, "adjourn", "");
    }
};
TANDEM_FIELDS(Chair, plan, ticker, motions)

struct Errand {
    Slip slip;
};
TANDEM_FIELDS(Errand, slip)

struct Result {
    Slip slip;
};
TANDEM_FIELDS(Result, slip)

struct Waiting {
    tandem::Asker asker;
    std::uint64_t serial = 0;
};
TANDEM_FIELDS(Waiting, asker, serial)

// Lives for one errand, and answers it in time or a little late.
struct Clerk {
    static void on(tandem::Context& ctx, const Errand& errand) {
        act(ctx, "leave", ctx.sender(), errand.slip);
        const std::chrono::milliseconds delay(ctx.random() % (ask_timeout.count() * 4 / 3));
        ctx.after(delay, Waiting{ctx.defer(), errand.slip.serial});
    }
    static void on(tandem::Context& ctx, const Waiting& waiting) {
        ctx.reply(waiting.asker, Result{act(ctx, "return", "", {waiting.serial, ctx.random() | 1U})});
        ctx.exit();
    }
};
TANDEM_FIELDS(Clerk)

struct Query {
    std::uint64_t serial = 0;
};
TANDEM_FIELDS(Query, serial)

// Gives a client the clerk's result, or 0 after a timeout.
struct Desk {
    static void on(tandem::Context& ctx, const Query& query) {
        const std::string clerk = "clerk/" + std::to_string(query.serial);
        ctx.ask(clerk, Errand{act(ctx, "ask", clerk, {query.serial})}, ask_timeout, Waiting{ctx.defer(), query.serial});
    }
    static void on(tandem::Context& ctx, const Result& result, const Waiting& client) {
        ctx.reply(client.asker, act(ctx, "answer", "", {client.serial, result.slip.value, result.slip.edition}));
    }
    static void on(tandem::Context& ctx, tandem::Timeout /*timeout*/, const Waiting& client) {
        ctx.reply(client.asker, act(ctx, "timeout", "", {client.serial}));
    }
    static void on(tandem::Context& ctx, const tandem::Late<Result>& late) { act(ctx, "late", "", late.reply.slip); }
};
TANDEM_FIELDS(Desk)

struct Secret {
    std::string text;
};
TANDEM_FIELDS(Secret, text)

// Has its input in its state, a record, a reply and a timer, until it is erased.
struct Vault {
    Secret kept;

    void on(tandem::Context& ctx, const Secret& secret) {
        kept = secret;
        ctx.emit(secret);
        ctx.reply(secret);
        ctx.after(std::chrono::hours(1), secret);
    }
};
TANDEM_FIELDS(Vault, kept)

}  // namespace guild
