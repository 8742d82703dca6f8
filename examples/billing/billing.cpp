// Bills every meter by a shared tariff, and gathers demand-response events. Nothing here keeps a list of the meters.
//
//     tandem up --dir cluster --module billing.so --detach && export TANDEM_CLUSTER=cluster/cluster.json
//     tandem table set tariffs tariffs.json
//     tandem send meter/1 Connect '{"plan":"home"}'
//     tandem send meter/1 Reading '{"watt_hours":2000}'
//     tandem send event/evening Call '{"window":30}'
//     tandem send meter/1 Pledge '{"watts":500}'
//     tandem tail event/evening --count 1
//     tandem export meter/ --fields plan,watt_hours,millicents --csv
#include "messages.hpp"

namespace billing {

struct Meter {
    std::string plan;
    std::uint64_t watt_hours = 0;
    std::int64_t millicents = 0;  // Watt-hours times cents for each kilowatt-hour, so nothing is ever rounded.
    std::string event;            // Empty unless the customer has an appeal to answer.
    tandem::Time pledge_until;

    void on(tandem::Context& /*ctx*/, const Connect& connect) { plan = connect.plan; }

    // If the plan has no price, the meter parks and keeps its readings until an operator sets one and resumes it.
    void on(tandem::Context& ctx, const Reading& reading) {
        const auto& prices = ctx.table<Tariffs>().cents_per_kwh;
        if (!prices.contains(plan)) throw std::runtime_error("the tariffs have no plan named \"" + plan + "\"");
        watt_hours += reading.watt_hours;
        millicents += std::int64_t{reading.watt_hours} * prices.at(plan);
    }

    void on(tandem::Context& ctx, const Appeal& appeal) {
        event = ctx.sender();
        pledge_until = appeal.until;
        ctx.emit(appeal);
    }

    // The meter judges whether a pledge is in time, and the event waits for each one that was.
    void on(tandem::Context& ctx, const Pledge& pledge) {
        const bool counts = !event.empty() && ctx.now() < pledge_until;
        if (counts) {
            millicents -= std::int64_t{pledge.watts} * ctx.table<Tariffs>().rebate_cents_per_kw;
            ctx.send(std::exchange(event, {}), pledge);
        }
        ctx.reply(Receipt{counts});
    }
};
TANDEM_FIELDS(Meter, plan, watt_hours, millicents, event, pledge_until)

struct Close {};
TANDEM_FIELDS(Close)

struct Event {
    Report report;

    static void on(tandem::Context& ctx, const Call& call) {
        const tandem::Time until = ctx.now() + call.window;
        ctx.broadcast("meter/", Appeal{until});
        ctx.after_delivered(until, Close{});
    }

    void on(tandem::Context& /*ctx*/, const Pledge& pledge) {
        ++report.meters;
        report.watts += pledge.watts;
    }

    void on(tandem::Context& ctx, const Close& /*close*/) const {
        ctx.emit(report);
        ctx.exit();
    }
};
TANDEM_FIELDS(Event, report)

}  // namespace billing

TANDEM_MODULE(types) {
    using namespace billing;
    types.table<Tariffs>("tariffs");
    types.process<Meter, Connect, Reading, Appeal, Pledge>("meter");
    types.process<Event, Call, Pledge, Close>("event");
}
