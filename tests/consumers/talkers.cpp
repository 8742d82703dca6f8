#include "talkers.hpp"

#ifdef LOUDER
using Said = louder::Line;
#else
using Said = Line;
#endif

struct Talker {
    std::uint64_t said = 0;

    void on(tandem::Context& ctx, const Say& say) {
        for (std::uint32_t line = 0; line < say.lines; ++line) ctx.emit(Said{++said, std::string(say.bytes, 'x')});
    }
    static void on(tandem::Context& ctx, const Farewell& farewell) {
        ctx.emit(farewell);
        ctx.exit();
    }
};
TANDEM_FIELDS(Talker, said)

struct Job {
    static void on(tandem::Context& ctx, const Say& say) {
        ctx.emit(Said{1, std::string(say.bytes, 'x')});
        ctx.exit();
    }
};
TANDEM_FIELDS(Job)

struct Boss {
    std::uint64_t hired = 0;

    void on(tandem::Context& ctx, const Hire& hire) {
        ctx.send("job/" + std::to_string(++hired), Say{.bytes = 1000});
        if (hire.jobs > 1) ctx.after(std::chrono::milliseconds(1), Hire{hire.jobs - 1});
    }
};
TANDEM_FIELDS(Boss, hired)

TANDEM_MODULE(types) {
    types.process<Talker, Say, Farewell>("talker");
    types.process<Job, Say>("job");
    types.process<Boss, Hire>("boss");
}
