// Invoices that are paid when their timers fire, and clerks that pass on the word to call one off.
#include <tandem/tandem.hpp>

struct Schedule {
    int seconds = 0;
};
TANDEM_FIELDS(Schedule, seconds)

struct Due {};
TANDEM_FIELDS(Due)

struct CallOff {
    std::vector<std::string> way;  // The processes that it has yet to pass, last first.
};
TANDEM_FIELDS(CallOff, way)

struct Watch {
    std::string name;
};
TANDEM_FIELDS(Watch, name)

struct Invoice {
    tandem::TimerId timer;
    std::string outcome;

    void on(tandem::Context& ctx, const Schedule& schedule) {
        timer = ctx.after(std::chrono::seconds(schedule.seconds), Due{});
    }
    void on(tandem::Context& /*ctx*/, const Due& /*due*/) { outcome += "paid"; }
    static void on(tandem::Context& ctx, const Watch& watch) { ctx.watch(watch.name); }
    void on(tandem::Context& ctx, const tandem::Exited& /*exited*/) { on(ctx, CallOff{}); }

    void on(tandem::Context& ctx, CallOff call_off) {
        if (call_off.way.empty()) {
            ctx.cancel(timer);
            outcome += "called off";
            return;
        }
        const std::string next = std::move(call_off.way.back());
        call_off.way.pop_back();
        ctx.send(next, call_off);
    }
};
TANDEM_FIELDS(Invoice, timer, outcome)

TANDEM_MODULE(types) {
    types.process<Invoice, Schedule, Due, CallOff, Watch>("invoice");
}
