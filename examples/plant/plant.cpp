// A virtual power plant. Each home reports how much it has fed into the grid, and is paid for each whole kilowatt-hour
// through the market's HTTP service. docs/kafka.md shows how to run it between two topics.
#include <tandem/tandem.hpp>

using namespace std::chrono_literals;

// From Kafka: the meter's register, which only rises.
struct Reading {
    std::int64_t watt_hours = 0;
};
TANDEM_FIELDS(Reading, watt_hours)

enum class Mode : std::uint8_t { idle, charge, discharge };

// From an operator.
struct Dispatch {
    Mode mode = Mode::idle;
};
TANDEM_FIELDS(Dispatch, mode)

// To Kafka, and on to the home's battery.
struct Order {
    Mode mode = Mode::idle;
    std::string by;
};
TANDEM_FIELDS(Order, mode, by)

// To the market. It is named by the register, so a restored cluster makes the same request, under the same key.
struct Payment {
    std::string home;
    std::int64_t kilowatt_hours = 0;
    std::int64_t up_to = 0;  // The register, in kilowatt-hours.
    std::int64_t idempotency_key = 0;
};
TANDEM_FIELDS(Payment, home, kilowatt_hours, up_to, idempotency_key)

struct Receipt {
    std::int64_t cents = 0;
};
TANDEM_FIELDS(Receipt, cents)

struct ForPayment {
    Payment payment;
};
TANDEM_FIELDS(ForPayment, payment)

// These two go to Kafka, for the books.
struct Paid {
    std::int64_t up_to = 0;
    std::int64_t cents = 0;
};
TANDEM_FIELDS(Paid, up_to, cents)

struct InDoubt {
    Payment payment;
    std::string why;
};
TANDEM_FIELDS(InDoubt, payment, why)

struct Home {
    std::int64_t readings = 0;
    std::int64_t watt_hours = 0;
    std::int64_t billed_up_to = 0;
    std::int64_t paid_cents = 0;
    Mode mode = Mode::idle;

    void on(tandem::Context& ctx, const Reading& reading) {
        if (reading.watt_hours < watt_hours) return ctx.refuse("the register has gone back");
        ++readings;
        watt_hours = reading.watt_hours;
        const std::int64_t up_to = watt_hours / 1000;
        const Payment payment{std::string(ctx.key()), up_to - billed_up_to, up_to, up_to};
        if (payment.kilowatt_hours == 0) return;
        billed_up_to = payment.up_to;
        ctx.ask("market/pay", payment, 24h, ForPayment{payment});
    }

    void on(tandem::Context& ctx, const Receipt& receipt, const ForPayment& purpose) {
        paid_cents += receipt.cents;
        ctx.emit(Paid{purpose.payment.up_to, receipt.cents});
    }
    static void on(tandem::Context& ctx, const tandem::Undelivered& refusal, const ForPayment& purpose) {
        ctx.emit(InDoubt{purpose.payment, refusal.why});
    }
    static void on(tandem::Context& ctx, tandem::Timeout /*timeout*/, const ForPayment& purpose) {
        ctx.emit(InDoubt{purpose.payment, "the market has not answered for a day"});
    }
    void on(tandem::Context& ctx, const tandem::Late<Receipt>& late) {
        paid_cents += late.reply.cents;
        ctx.log("a payment of ", late.reply.cents, " cents that was in doubt has been made");
    }

    void on(tandem::Context& ctx, const Dispatch& dispatch) {
        mode = dispatch.mode;
        ctx.emit(Order{mode, std::string(ctx.caller())});
    }
};
TANDEM_FIELDS(Home, readings, watt_hours, billed_up_to, paid_cents, mode)

TANDEM_MODULE(types) {
    types.process<Home, Reading, Dispatch, Receipt, ForPayment>("home");
    types.service<Payment, Receipt>("market");
}
