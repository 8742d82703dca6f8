// Version 2 mends the question 13, and adds a field to an ask's purpose. Version 3 loses that purpose's number.
#include "desks.hpp"

#ifndef VERSION
#define VERSION 1
#endif

namespace desks {

using std::chrono::milliseconds;
using tandem::Context;

struct Due {
    tandem::Asker asker;
    int twice = 0;
};
TANDEM_FIELDS(Due, asker, twice)

struct Desk {
    int questions = 0;
    std::vector<Due> held;
    tandem::TimerId bell;
    int rings_left = 0;

    void on(Context& ctx, const Open& /*open*/) const { ctx.log("open after ", questions, ' ', 0.5, ' ', true); }
    static void on(Context& ctx, const Close& /*close*/) { ctx.exit(); }

    void on(Context& ctx, const Question& question) {
        if (question.number < 0) return ctx.refuse("the number is negative");
        ctx.log("question ", question.number);
        if (question.number == 13 && VERSION == 1) throw std::runtime_error("unlucky");
        ++questions;
        if (question.after_ms == 0) return ctx.reply(Answer{2 * question.number});
        const Due due{ctx.defer(), 2 * question.number};
        if (question.after_ms < 0) return held.push_back(due);
        ctx.after(milliseconds(question.after_ms), due);
    }

    static void on(Context& ctx, const Due& due) { ctx.reply(due.asker, Answer{due.twice}); }

    void on(Context& ctx, const Release& release) {
        for (const Due& due : std::exchange(held, {})) on(ctx, due);
        if (release.exits) ctx.exit();
    }

    void on(Context& ctx, const Ring& ring) {
        rings_left = ring.count;
        ctx.emit(Rang{ctx.now()});
        bell = ring.count != 0 ? ctx.every(milliseconds(ring.milliseconds), Beat{})
                               : ctx.at(std::chrono::sys_time<milliseconds>(milliseconds(ring.milliseconds)), Beat{});
    }

    void on(Context& ctx, const Beat& /*beat*/) {
        ctx.emit(Rang{ctx.now()});
        if (--rings_left == 0) ctx.cancel(bell);
    }
};
TANDEM_FIELDS(Desk, questions, held, bell, rings_left)

#if VERSION == 1
struct Purpose {
    int number = 0;
    static constexpr std::string_view suffix{};
};
TANDEM_FIELDS(Purpose, number)
#elif VERSION == 2
struct Purpose {
    std::string suffix = " in version 2";
    int number = 0;
};
TANDEM_FIELDS(Purpose, suffix, number)
#else
struct Purpose {
    static inline const int number = 0;
    static constexpr std::string_view suffix{};
};
TANDEM_FIELDS(Purpose)
#endif

// It ignores a late reply, and has no handler for a message that comes back.
struct Caller {
    static void on(Context& ctx, const Ask& ask) {
        if (ask.timeout_ms == 0) return ctx.send(ask.desk, ask.question);
        Purpose purpose;
#if VERSION < 3
        purpose.number = ask.question.number;
#endif
        const tandem::TimerId id = ctx.ask(ask.desk, ask.question, milliseconds(ask.timeout_ms), purpose);
        if (ask.cancels) ctx.cancel(id);
        if (ask.exits) ctx.exit();
    }

    static void on(Context& ctx, const Answer& answer, const Purpose& purpose) {
        if (answer.twice == 14 && VERSION == 1) throw std::runtime_error("seven is unlucky too");
        ctx.emit(Ended{purpose.number,
                       answer.twice == 2 * purpose.number ? "reply" + std::string(purpose.suffix) : "another's reply"});
    }

    static void on(Context& ctx, tandem::Timeout /*timeout*/, const Purpose& purpose) {
        ctx.emit(Ended{purpose.number, "timeout" + std::string(purpose.suffix)});
    }
};
TANDEM_FIELDS(Caller)

struct CarefulCaller : Caller {
    using Caller::on;

    static void on(Context& ctx, const tandem::Late<Answer>& late) {
        ctx.emit(Ended{late.reply.twice / 2, "late"});
        ctx.emit(Rang{late.sent});
    }
    static void on(Context& ctx, const tandem::Undelivered& back) {
        ctx.emit(Ended{0, back.type + " to " + back.name + ": " + back.why});
    }
};
TANDEM_FIELDS(CarefulCaller)

}  // namespace desks

TANDEM_MODULE(types) {
    using namespace desks;
    types.process<Desk, Open, Close, Question, Due, Release, Ring, Beat>("desk")
        .starts_on<Open>()
        .internal<Due, Beat>();
    types.process<Caller, Ask, Answer, Purpose>("caller", tandem::ignoring<tandem::Late<Answer>>);
    types.process<CarefulCaller, Ask, Answer, Purpose>("careful");
}
