// Leaves its mathematics to model.cpp.
#include <tandem/tandem.hpp>

#include "probe.hpp"

double decay(tandem::Context& ctx, double hours);

struct Battery {
    static void on(tandem::Context& ctx, const Probe& probe) {
        ctx.emit(Findings{static_cast<std::uint64_t>(1000 * decay(ctx, probe.rounds)), ""});
    }
};
TANDEM_FIELDS(Battery)

TANDEM_MODULE(types) {
    types.process<Battery, Probe>("battery");
}
