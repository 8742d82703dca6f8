// An account emits a bill for each order. From VERSION to VERSION, the types change as deploys allow.
#include <tandem/tandem.hpp>

#if VERSION == 1
enum class Tariff : std::uint8_t { day, night };
enum class Extras : std::uint8_t { paper = 1, express = 2, insured = 4 };
using Stamp = std::chrono::sys_time<std::chrono::milliseconds>;
using Rate = float;
#elif VERSION == 2
enum class Tariff : std::uint8_t { peak, night, day };
enum class Extras : std::uint8_t { insured = 1, paper = 2, express = 4 };
using Stamp = std::chrono::sys_time<std::chrono::milliseconds>;
using Rate = double;
#else
enum class Tariff : std::uint8_t { night, day };
enum class Extras : std::uint8_t { express = 1, insured = 2, paper = 4 };
using Stamp = std::chrono::sys_time<std::chrono::microseconds>;
using Rate = double;
#endif

struct Order {
    std::int64_t number = 0;
#if VERSION > 1
    Stamp placed;
};
TANDEM_FIELDS(Order, number, placed)
#else
};
TANDEM_FIELDS(Order, number)
#endif

struct Bill {
    std::int64_t number = 0;
    Stamp at;
    Tariff tariff = Tariff::day;
    std::map<Tariff, std::int64_t> by_tariff;
    Extras extras{};
    Rate rate = 0;
};
TANDEM_FIELDS(Bill, number, at, tariff, by_tariff, extras, rate)

struct Close {
    std::int64_t number = 0;
};
TANDEM_FIELDS(Close, number)

struct Account {
    std::int64_t bills = 0;
    std::int64_t orders = 0;
    std::int64_t placed_second = 0;

    // The bill means the same in each version.
    void on(tandem::Context& ctx, const Close& close) {
        ++bills;
        const Tariff tariff = close.number % 2 == 0 ? Tariff::day : Tariff::night;
        ctx.emit(
            Bill{.number = close.number,
                 .at = std::chrono::sys_seconds(std::chrono::seconds(close.number)),
                 .tariff = tariff,
                 .by_tariff = {{tariff, 1}},
                 .extras = static_cast<Extras>(static_cast<int>(Extras::paper) + static_cast<int>(Extras::express)),
                 .rate = 0.1F});
    }
    void on(tandem::Context& /*ctx*/, [[maybe_unused]] const Order& order) {
        ++orders;
#if VERSION > 1
        placed_second = std::chrono::floor<std::chrono::seconds>(order.placed).time_since_epoch().count();
#endif
    }
};
TANDEM_FIELDS(Account, bills, orders, placed_second)

TANDEM_MODULE(types) {
    types.process<Account, Close, Order>("account");
}
