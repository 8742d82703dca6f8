// Accounts that pay each other by timers. Each numbers its transfers to each other, so a lost, repeated or reordered
// one shows in the states, and so does a cut that does not add up.
#pragma once

#include <map>
#include <stdexcept>
#include <tandem/tandem.hpp>

namespace bank {

struct Deposit {
    std::int64_t amount = 0;
    std::string memo;
};
TANDEM_FIELDS(Deposit, amount, memo)

// Makes so many payments, one every few milliseconds, to the first `accounts` accounts.
struct Pay {
    std::uint32_t accounts = 0;
    std::uint32_t payments = 0;
};
TANDEM_FIELDS(Pay, accounts, payments)

struct Transfer {
    std::int64_t amount = 0;
    std::uint64_t number = 0;
};
TANDEM_FIELDS(Transfer, amount, number)

struct Balance {
    std::int64_t balance = 0;
};
TANDEM_FIELDS(Balance, balance)

struct Stop {};
TANDEM_FIELDS(Stop)

struct Mind {
    std::string account;
};
TANDEM_FIELDS(Mind, account)

struct Close {};
TANDEM_FIELDS(Close)

struct Throw {};
TANDEM_FIELDS(Throw)

inline std::string account_name(std::uint64_t number) {
    return "account/" + std::to_string(number);
}

struct Account {
    std::int64_t balance = 0;
    std::int64_t deposited = 0;
    std::string memo;
    std::map<std::string, std::uint64_t> sent;
    std::map<std::string, std::uint64_t> received;
    std::uint64_t out_of_order = 0;
    std::uint32_t payments_left = 0;
    std::string closed_neighbour;

    void on(tandem::Context& ctx, const Deposit& deposit) {
        balance += deposit.amount;
        deposited += deposit.amount;
        memo += deposit.memo;
        ctx.emit(Balance{balance});
        ctx.reply(Balance{balance});
    }
    void on(tandem::Context& ctx, const Pay& pay) {
        if (pay.payments != 0) payments_left = pay.payments;
        if (payments_left == 0) return;
        --payments_left;
        const std::string payee = account_name(ctx.random() % pay.accounts);
        const auto amount = static_cast<std::int64_t>(1 + ctx.random() % 100);
        balance -= amount;
        ctx.send(payee, Transfer{amount, ++sent[payee]});
        ctx.after(std::chrono::milliseconds(2 + ctx.random() % 20), Pay{pay.accounts, 0});
    }
    void on(tandem::Context& ctx, const Transfer& transfer) {
        balance += transfer.amount;
        if (transfer.number != ++received[std::string(ctx.sender())]) ++out_of_order;
    }
    void on(tandem::Context& /*ctx*/, const Stop& /*stop*/) { payments_left = 0; }
    static void on(tandem::Context& ctx, const Mind& mind) { ctx.watch(mind.account); }
    void on(tandem::Context& /*ctx*/, const tandem::Exited& exited) { closed_neighbour = exited.name; }
    static void on(tandem::Context& ctx, const Close& /*close*/) { ctx.exit(); }
    static void on(tandem::Context& /*ctx*/, const Throw& /*message*/) { throw std::runtime_error("as asked"); }
};
TANDEM_FIELDS(Account, balance, deposited, memo, sent, received, out_of_order, payments_left, closed_neighbour)

inline void define(tandem::Types& types) {
    types.process<Account, Deposit, Pay, Transfer, Stop, Mind, tandem::Exited, Close, Throw>("account");
}

}  // namespace bank
