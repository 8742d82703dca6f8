#pragma once

#include <tandem/tandem.hpp>

struct Add {
    std::int64_t amount = 1;
};
TANDEM_FIELDS(Add, amount)

struct Total {
    std::int64_t total = 0;
};
TANDEM_FIELDS(Total, total)

struct Idle {};
TANDEM_FIELDS(Idle)

// Adds up what it is sent, and reports when nothing has come for a minute.
struct Counter {
    std::int64_t total = 0;
    tandem::TimerId watchdog;

    void on(tandem::Context& ctx, const Add& add) {
        total += add.amount;
        ctx.reply(Total{total});
        ctx.emit(Total{total});
        ctx.cancel(watchdog);
        watchdog = ctx.after(std::chrono::minutes(1), Idle{});
    }

    void on(tandem::Context& ctx, const Idle& idle) { ctx.emit(idle); }
};
TANDEM_FIELDS(Counter, total, watchdog)
