// Locates a fault on a feeder, isolates it and restores supply on both sides, one switch at a time. If a switch does
// not answer in time, the plan is undone in reverse. Nothing here deals with failovers: the plan and its asks survive
// them.
#include "messages.hpp"

namespace switching {

using namespace std::chrono_literals;
using tandem::Context;

constexpr auto answer_timeout = 10s;

// From a feeder to a switch, which replies with its device's Report.
struct Command {
    Action action = Action::poll;
};
TANDEM_FIELDS(Command, action)

struct Switch {
    std::uint64_t orders = 0;
    tandem::Asker feeder;

    void on(Context& ctx, const Install& /*install*/) const { ctx.log("installed, after ", orders, " orders"); }

    void on(Context& ctx, const Command& command) {
        feeder = ctx.defer();
        ctx.emit(Order{++orders, command.action});
    }

    void on(Context& ctx, const Report& report) {
        if (report.number != orders) return ctx.refuse("that is not the number of the latest order");
        ctx.reply(std::exchange(feeder, {}), report);
    }
};
TANDEM_FIELDS(Switch, orders, feeder)

// These two are the purposes of a feeder's asks.
struct Poll {
    std::string device;
};
TANDEM_FIELDS(Poll, device)

struct Step {
    std::string device;
    bool close = false;
};
TANDEM_FIELDS(Step, device, close)

enum class Phase : std::uint8_t { ready, locating, switching, undoing, finished };

struct Feeder {
    Layout layout;
    Phase phase = Phase::ready;
    std::map<std::string, tandem::TimerId> asking;
    std::map<std::string, bool> saw_fault;
    std::vector<Step> plan;
    std::size_t step = 0;  // The one that is being done or undone.

    void on(Context& ctx, const Layout& normal) {
        if (normal.switches.empty()) return ctx.refuse("a feeder needs at least its breaker");
        stop_asking(ctx);
        layout = normal;
        phase = Phase::ready;
    }

    void on(Context& ctx, const Tripped& /*tripped*/) {
        if (phase == Phase::switching) return begin_undo(ctx);  // The plan has closed on to a fault.
        if (phase != Phase::ready || layout.switches.empty()) return;
        phase = Phase::locating;
        saw_fault.clear();
        for (const std::string& device : layout.switches) {
            if (!asking.contains(device)) ask(ctx, Action::poll, Poll{device});
        }
    }

    void on(Context& ctx, const Report& report, const Poll& poll) {
        saw_fault[poll.device] = report.saw_fault;
        end_poll(ctx, poll);
    }
    void on(Context& ctx, tandem::Timeout /*timeout*/, const Poll& poll) { end_poll(ctx, poll); }

    void on(Context& ctx, const Report& /*report*/, const Step& /*done*/) {
        if (phase == Phase::switching) {
            ++step;
            return continue_plan(ctx);
        }
        if (step == 0) return finish(ctx, Outcome::undone);
        --step;
        operate(ctx);
    }

    void on(Context& ctx, tandem::Timeout /*timeout*/, const Step& failed) {
        ctx.log(failed.device, " did not answer");
        // To undo any more could take away the isolation while a supply is still connected.
        phase == Phase::switching ? begin_undo(ctx) : finish(ctx, Outcome::needs_crew);
    }

private:
    void ask(Context& ctx, Action action, const auto& purpose) {
        asking[purpose.device] = ctx.ask("switch/" + purpose.device, Command{action}, answer_timeout, purpose);
    }

    void stop_asking(Context& ctx) {
        for (const auto& [device, ask] : std::exchange(asking, {})) ctx.cancel(ask);
    }

    void end_poll(Context& ctx, const Poll& poll) {
        asking.erase(poll.device);
        if (asking.empty()) begin_plan(ctx);
    }

    // The fault is beyond the last switch that saw it, and before the next that answered. A silent one widens the
    // stretch.
    void begin_plan(Context& ctx) {
        const std::vector<std::string>& switches = layout.switches;
        std::size_t after = 0;
        for (std::size_t place = 0; place < switches.size(); ++place) {
            const auto answer = saw_fault.find(switches[place]);
            if (answer != saw_fault.end() && answer->second) after = place;
        }
        std::size_t before = after + 1;
        while (before < switches.size() && !saw_fault.contains(switches[before])) ++before;
        const bool has_near_side = after != 0;
        const bool has_far_side = before < switches.size();
        ctx.emit(Located{switches[after], has_far_side ? switches[before] : layout.tie});

        plan.clear();
        if (has_near_side) plan.push_back({switches[after], false});
        if (has_far_side) plan.push_back({switches[before], false});
        if (has_near_side) plan.push_back({switches.front(), true});
        if (has_far_side) plan.push_back({layout.tie, true});
        phase = Phase::switching;
        step = 0;
        continue_plan(ctx);
    }

    void continue_plan(Context& ctx) { step == plan.size() ? finish(ctx, Outcome::restored) : operate(ctx); }

    // Starts with the step that failed, since that switch may have moved and only its answer been lost.
    void begin_undo(Context& ctx) {
        phase = Phase::undoing;
        operate(ctx);
    }

    void operate(Context& ctx) {
        const Step next{plan[step].device, plan[step].close != (phase == Phase::undoing)};
        ctx.log(next.close ? "close " : "open ", next.device);
        stop_asking(ctx);
        ask(ctx, next.close ? Action::close : Action::open, next);
    }

    void finish(Context& ctx, Outcome outcome) {
        phase = Phase::finished;
        stop_asking(ctx);
        ctx.emit(Finished{outcome});
    }
};
TANDEM_FIELDS(Feeder, layout, phase, asking, saw_fault, plan, step)

}  // namespace switching

TANDEM_MODULE(types) {
    using namespace switching;
    types.process<Switch, Install, Command, Report>("switch").starts_on<Install>().internal<Command>();
    // A step that has timed out is undone, whether or not its switch has moved. So a late report changes nothing.
    types.process<Feeder, Layout, Tripped, Report, Poll, Step>("feeder", tandem::ignoring<tandem::Late<Report>>)
        .starts_on<Layout>();
}
