// Processes that pay invoices through an outside service, and count how each ask ended.
#pragma once

#include <tandem/tandem.hpp>

namespace payers {

using std::chrono::milliseconds;
using tandem::Context;

struct Payment {
    std::string payer;
    int invoice = 0;
    int cents = 0;
};
TANDEM_FIELDS(Payment, payer, invoice, cents)

struct Receipt {
    int cents = 0;
#ifdef WITH_FEES
    int fee = 0;
#endif
};
#ifdef WITH_FEES
TANDEM_FIELDS(Receipt, cents, fee)
#else
TANDEM_FIELDS(Receipt, cents)
#endif

struct Pay {
    int cents = 1;
    int count = 1;
    int timeout_ms = 3'600'000;
    int then = 0;  // Each receipt is followed by another payment, until there have been so many more.
    std::string to = "market/pay";
};
TANDEM_FIELDS(Pay, cents, count, timeout_ms, then, to)

struct PayLater {
    int delay_ms = 0;
    Pay pay;
};
TANDEM_FIELDS(PayLater, delay_ms, pay)

struct Invoice {
    Pay pay;
};
TANDEM_FIELDS(Invoice, pay)

struct CallOff {
    bool exits = false;
};
TANDEM_FIELDS(CallOff, exits)

struct GiveUp {
    std::optional<Pay> first;  // It makes this payment in the same event.
};
TANDEM_FIELDS(GiveUp, first)

struct Payer {
    int asked = 0;
    int paid = 0;
    int cents = 0;
    int timeouts = 0;
    int unsure = 0;  // Of the asks that ended with no answer, those that may have taken effect.
    int cancelled = 0;
    int late = 0;
    int more = 0;
    std::vector<std::string> refusals;
    tandem::TimerId latest;

    void ask(Context& ctx, const Pay& pay) {
        const Payment payment{std::string(ctx.key()), ++asked, pay.cents};
        latest = ctx.ask(pay.to, payment, milliseconds(pay.timeout_ms), Invoice{pay});
    }

    void on(Context& ctx, const Pay& pay) {
        more += pay.then;
        for (int made = 0; made < pay.count; ++made) ask(ctx, pay);
    }
    static void on(Context& ctx, const PayLater& later) { ctx.after(milliseconds(later.delay_ms), later.pay); }
    void on(Context& ctx, const CallOff& off) const { off.exits ? ctx.exit() : ctx.cancel(latest); }
    void on(Context& ctx, const GiveUp& give_up) {
        if (give_up.first) ask(ctx, *give_up.first);
        unsure += ctx.end_ask(latest) ? 1 : 0;
    }

    void on(Context& ctx, const Receipt& receipt, const Invoice& invoice) {
        ++paid;
        cents += receipt.cents;
        if (more == 0) return;
        --more;
        ask(ctx, invoice.pay);
    }
    void on(Context& /*ctx*/, tandem::Timeout timeout, const Invoice& /*invoice*/) {
        ++timeouts;
        unsure += timeout.may_have_taken_effect ? 1 : 0;
        cancelled += timeout.was_cancelled ? 1 : 0;
    }
    void on(Context& /*ctx*/, const tandem::Late<Receipt>& /*receipt*/) { ++late; }
    void on(Context& /*ctx*/, const tandem::Undelivered& refusal) {
        refusals.push_back(refusal.type + " to " + refusal.name + ": " + refusal.why);
    }
};
TANDEM_FIELDS(Payer, asked, paid, cents, timeouts, unsure, cancelled, late, more, refusals, latest)

// Its asks end when they are refused.
struct Careful {
    int refused_cents = 0;
    int timeouts = 0;

    static void on(Context& ctx, const Pay& pay) {
        ctx.ask(pay.to, Payment{"careful", 1, pay.cents}, milliseconds(pay.timeout_ms), Invoice{pay});
    }
    static void on(Context& /*ctx*/, const Receipt& /*receipt*/, const Invoice& /*invoice*/) {}
    void on(Context& /*ctx*/, const tandem::Undelivered& /*refusal*/, const Invoice& invoice) {
        refused_cents += invoice.pay.cents;
    }
    void on(Context& /*ctx*/, tandem::Timeout /*timeout*/, const Invoice& /*invoice*/) { ++timeouts; }
};
TANDEM_FIELDS(Careful, refused_cents, timeouts)

struct Order {
    std::vector<int> items;
    std::string idempotency_key;
};
TANDEM_FIELDS(Order, items, idempotency_key)

// It passes on each order as it is.
struct Buyer {
    int paid = 0;

    static void on(Context& ctx, const Order& order) { ctx.ask("shop/buy", order, std::chrono::hours(1), Invoice{}); }
    void on(Context& /*ctx*/, const Receipt& /*receipt*/, const Invoice& /*invoice*/) { ++paid; }
    static void on(Context& /*ctx*/, tandem::Timeout /*timeout*/, const Invoice& /*invoice*/) {}
};
TANDEM_FIELDS(Buyer, paid)

inline void define(tandem::Types& types) {
    types.process<Payer, Pay, PayLater, CallOff, GiveUp, Receipt, Invoice>("payer");
    types.process<Careful, Pay, Receipt, Invoice>("careful", tandem::ignoring<tandem::Late<Receipt>>);
    types.process<Buyer, Order, Receipt, Invoice>("buyer", tandem::ignoring<tandem::Late<Receipt>>);
    // Payments have no names, since the tests are about the keys of such calls. One version leaves that unsaid.
#if defined(WITH_FEES)
    types.service<Payment, Receipt>("market");
#elif !defined(WITHOUT_MARKET)
    types.service<Payment, Receipt>("market", tandem::harmless_to_repeat);
#endif
    types.service<Payment, Receipt>("bank", tandem::harmless_to_repeat);
    types.service<Order, Receipt>("shop");
}

}  // namespace payers
