// Preloaded into a box, this shifts its time of day by the seconds in the file named by FALSE_CLOCK, which the driver
// changes at will. libfaketime would also shift the deadlines of monotonic timers, which no real step does.
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

#include "dial.hpp"

namespace {

std::int64_t offset_seconds() {
    static const Dial dial("FALSE_CLOCK");
    return dial.value();
}

// Before a node clears its environment.
[[maybe_unused]] const auto first_reading = offset_seconds();

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved ones.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
    const auto result = static_cast<int>(::syscall(SYS_clock_gettime, clock, time));
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += offset_seconds();
    return result;
}
