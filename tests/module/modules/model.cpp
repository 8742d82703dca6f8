// A static library that alone among its module's files needs <cmath> and the time zones.
#include <cmath>
#include <tandem/context.hpp>

double decay(tandem::Context& ctx, double hours) {
    static_cast<void>(ctx.zone("Europe/Berlin"));
    return std::exp(-hours);
}
