// Joins mixed.ts, which has a meter of its own for a deploy to move to.
#include <tandem/tandem.hpp>

namespace plant {

enum class Phase { one, three };

struct Usage {
    std::string meter;
    std::int32_t watts = 0;
    Phase phase = Phase::one;
    std::vector<double> samples;
};
TANDEM_FIELDS(Usage, meter, watts, phase, samples)

struct Sum {
    std::int64_t watts = 0;
};
TANDEM_FIELDS(Sum, watts)

struct Feeder {
    std::int64_t watts = 0;

    void on(tandem::Context& ctx, const Usage& usage) { ctx.reply(Sum{watts += usage.watts}); }
};
TANDEM_FIELDS(Feeder, watts)

struct Reading {
    std::int32_t watts = 0;
};
TANDEM_FIELDS(Reading, watts)

struct Silence {};
TANDEM_FIELDS(Silence)

struct Meter {
    std::int32_t total = 0;
    tandem::TimerId watchdog;

    void on(tandem::Context& ctx, const Reading& reading) {
        total += reading.watts;
        ctx.cancel(watchdog);
        watchdog = ctx.after(std::chrono::minutes(1), Silence{});
    }
    void on(tandem::Context& ctx, const Silence& silence) { ctx.emit(silence); }
};
TANDEM_FIELDS(Meter, total, watchdog)

}  // namespace plant

TANDEM_MODULE(types) {
    types.process<plant::Feeder, plant::Usage>("feeder");
    types.process<plant::Meter, plant::Reading, plant::Silence>("meter");
}
