// The module inside the saved data folders. It leaves one of everything that a shard stores.
#include <stdexcept>
#include <tandem/tandem.hpp>

struct Post {
    std::int64_t amount = 0;
};
TANDEM_FIELDS(Post, amount)

struct Balance {
    std::int64_t total = 0;
};
TANDEM_FIELDS(Balance, total)

struct Ledger {
    std::int64_t total = 0;
    std::map<std::string, std::int64_t> by_sender;
    tandem::TimerId audit;

    void on(tandem::Context& ctx, const Post& post) {
        if (post.amount < 0) throw std::invalid_argument("a negative amount");
        total += post.amount;
        by_sender[std::string(ctx.sender())] += post.amount;
        ctx.emit(Balance{total});
        ctx.cancel(audit);
        audit = ctx.after(std::chrono::years(100), Post{});
        if (ctx.self() == "ledger/sum") return;
        ctx.send("ledger/sum", post);
        ctx.reply(Balance{total});
    }
};
TANDEM_FIELDS(Ledger, total, by_sender, audit)

// The rest is new in format 3.
struct Rates {
    std::int64_t percent = 0;
};
TANDEM_FIELDS(Rates, percent)

struct Open {
    std::int64_t amount = 0;
};
TANDEM_FIELDS(Open, amount)

struct Question {};
TANDEM_FIELDS(Question)

struct Answer {};
TANDEM_FIELDS(Answer)

struct Notice {};
TANDEM_FIELDS(Notice)

// Asks its expert, who replies only when a client tells it to.
struct Desk {
    std::int64_t interest = 0;
    std::int64_t notices = 0;
    tandem::Asker asker;

    void on(tandem::Context& ctx, const Open& open) {
        constexpr std::chrono::years never(100);
        ctx.ask(std::string(ctx.self()) + "-expert", Question{}, never, open);
        ctx.every(never, Notice{});
        ctx.after_delivered(ctx.now() + never, Notice{});
        ctx.broadcast(ctx.self(), Notice{});
        ctx.log("opened with ", open.amount);
    }
    void on(tandem::Context& ctx, const Question&) { asker = ctx.defer(); }
    void on(tandem::Context& ctx, const Answer&) { ctx.reply(asker, ctx.table<Rates>()); }
    void on(tandem::Context&, const Rates& rates, const Open& open) { interest = open.amount * rates.percent / 100; }
    void on(tandem::Context&, tandem::Timeout, const Open&) { interest = -1; }
    void on(tandem::Context&, const Notice&) { ++notices; }
};
TANDEM_FIELDS(Desk, interest, notices, asker)

TANDEM_MODULE(types) {
    types.process<Ledger, Post>("ledger");
    types.process<Desk, Open, Question, Answer, Rates, Notice>("desk", tandem::ignoring<tandem::Late<Rates>>);
    types.table<Rates>("rates");
}
