// An account emits a bill whose time is counted in UNIT.
#include <tandem/tandem.hpp>

struct Close {};
TANDEM_FIELDS(Close)

struct Bill {
    std::chrono::sys_time<std::chrono::UNIT> at;
};
TANDEM_FIELDS(Bill, at)

struct Account {
    std::int64_t bills = 0;

    void on(tandem::Context& ctx, const Close& /*close*/) {
        ++bills;
        ctx.emit(Bill{std::chrono::sys_seconds(std::chrono::seconds(1))});
    }
};
TANDEM_FIELDS(Account, bills)

TANDEM_MODULE(types) {
    types.process<Account, Close>("account");
}
