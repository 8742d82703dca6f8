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

TANDEM_MODULE(types) {
    types.process<Ledger, Post>("ledger");
}
