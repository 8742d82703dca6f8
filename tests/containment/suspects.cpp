// With SUSPECTS_MENDED this is a later version: it no longer misbehaves, bills double, and has another state layout.
#include "suspects.hpp"

#include <cstdlib>
#include <numeric>

namespace suspects {

#ifdef SUSPECTS_MENDED
constexpr bool is_mended = true;
#else
constexpr bool is_mended = false;
#endif
constexpr std::int64_t tariff = is_mended ? 2 : 1;
constexpr std::size_t mib = 1U << 20U;

std::int64_t descend(const volatile std::int64_t& depth) {
    const volatile std::int64_t deeper = depth + 1;
    return deeper < 0 ? 0 : descend(deeper) + deeper;
}

// Whatever earlier calls left on the stack. Without the attribute, a module's variables start as zeros.
[[gnu::noinline]] std::int64_t uninitialised() {
    [[gnu::uninitialized]] std::array<std::uint64_t, 1024> leftovers;
    asm volatile("" : "=m"(leftovers));
    return static_cast<std::int64_t>(std::accumulate(leftovers.begin(), leftovers.end(), std::uint64_t{0}));
}

struct Account {
#ifdef SUSPECTS_MENDED
    std::string plan = "double";
#endif
    std::int64_t total = 0;
    std::string ballast;

    void on(tandem::Context& ctx, const Add& add) {
        total += add.amount * tariff;
        ctx.reply(Total{total, tariff});
    }
    void on(tandem::Context& /*ctx*/, const Total& /*reply*/) {}
    void on(tandem::Context& /*ctx*/, const Grow& grow) {
        ballast.append(grow.bytes, 'x');
    }
    void on(tandem::Context& ctx, const Text& text) {
        ctx.emit(text);
    }

    void on(tandem::Context& ctx, const Say& say) {
        for (std::uint64_t said = 0; said < say.count; ++said) ctx.emit(Text{std::string(say.bytes, 'x')});
    }

    void on(tandem::Context& ctx, const Relay& relay) {
        if (relay.misbehave) ctx.send(relay.to, *relay.misbehave);
        ctx.send(relay.to, relay.add);
    }

    void on(tandem::Context& ctx, const OnlyOn& only) {
        ctx.send("account/witness", Add{1});
        if (is_mended) return;
        const volatile std::int64_t zero = 0;
        const auto here = reinterpret_cast<std::uint64_t>(&zero);
        for (const std::uint64_t stack : only.stacks) {
            if (stack - here >= mib / 8) continue;
            // One new node in 13,000 has its stack that near by chance. The true start has argc, and then argv.
            const auto* const start = reinterpret_cast<const volatile std::uint64_t*>(stack);
            if (start[0] - 1 < 100 && start[1] - stack < mib) return;
        }
        if (only.crashes) total = *reinterpret_cast<volatile std::int64_t*>(zero);
        ctx.send("account/witness", Add{0});
    }

    // It first changes its state, emits and sends, so that a test can see whether the event was undone.
    void on(tandem::Context& ctx, const Misbehave& order) {
        total += 1000;
        ctx.emit(Total{total, tariff});
        ctx.send("account/witness", Add{1});
        if (!is_mended) misbehave(ctx, order);
    }

    void misbehave(tandem::Context& ctx, const Misbehave& order) {
        const volatile std::int64_t zero = 0;  // Hides each fault from the optimiser.
        // On the stack, because AddressSanitizer puts the heap at the same address on every box.
        const auto address = reinterpret_cast<std::int64_t>(&zero);
        const auto crash = [&] { total = *reinterpret_cast<volatile std::int64_t*>(zero); };
        const Way way = order.way;
        if (way == Way::throws) throw std::runtime_error(order.words);
        if (way == Way::crashes) crash();
        if (way == Way::crashes_on_some_copies && (address >> (16 + ctx.random() % 8) & 1) == 1) crash();
        if (way == Way::recurses) total = descend(zero);
        for (auto* byte = reinterpret_cast<volatile char*>(this); way == Way::smashes_the_heap; ++byte) *byte = 'x';
        while (way == Way::loops && zero == 0) ++total;
        for (std::vector<std::string> hoard; way == Way::allocates && zero == 0;) hoard.emplace_back(mib, 'x');
        while (way == Way::emits_too_much && zero == 0) ctx.emit(Text{std::string(mib / 2, 'x')});
        while (way == Way::sets_too_many_timers && zero == 0) ctx.after(std::chrono::hours(1), Add{});
        if (way == Way::sends_too_large_a_message) ctx.send("account/witness", Text{std::string(2 * mib, 'x')});
        if (way == Way::emits_an_address) ctx.emit(Total{address});
        if (way == Way::emits_uninitialised_memory) ctx.emit(Total{uninitialised()});
        if (way == Way::keeps_an_address) total = address;
        if (way == Way::aborts) std::abort();
        for (int left = static_cast<int>(address >> 16 & 0x7FFF); way == Way::sets_timers_by_an_address && left > 0;
             --left) {
            ctx.after(std::chrono::milliseconds(1), Total{});
        }
    }
};
#ifdef SUSPECTS_MENDED
TANDEM_FIELDS(Account, plan, total, ballast)
#else
TANDEM_FIELDS(Account, total, ballast)
#endif

struct Parcel {
    std::int64_t number = 0;
    std::uint64_t work = 0;
    std::string filling;
};
TANDEM_FIELDS(Parcel, number, work, filling)

struct Due {};
TANDEM_FIELDS(Due)

struct Flooder {
    Traffic traffic;
    Flood flood;
    tandem::Time end;
    std::map<std::string, std::int64_t> last_from;
    std::uint64_t result = 0;

    void on(tandem::Context& ctx, const Flood& order) {
        flood = order;
        end = ctx.now() + order.length;
        on(ctx, Due{});
    }

    void on(tandem::Context& ctx, const Due& due) {
        traffic.flooding = ctx.now() < end;
        if (!traffic.flooding) return;
        for (std::int64_t left = flood.burst; left > 0; --left) {
            ctx.send(flood.to, Parcel{++traffic.sent, flood.work, std::string(200, 'x')});
        }
        ctx.after(flood.period, due);
    }

    void on(tandem::Context& ctx, const Parcel& parcel) {
        ++traffic.received;
        if (parcel.number != ++last_from[std::string(ctx.sender())]) ++traffic.out_of_order;
        for (std::uint64_t round = 0; round < parcel.work; ++round) result = result * result + round;
    }

    void on(tandem::Context& ctx, const Spin& spin) {
        ++traffic.received;
        ctx.send(ctx.self(), spin);
    }
};
TANDEM_FIELDS(Flooder, traffic, flood, end, last_from, result)

// Its destructor asserts what holds only at an exit.
struct Loan {
    std::int64_t total = 0;

    ~Loan() {
        if (total != 0) __builtin_trap();
    }
    void on(tandem::Context& ctx, const Add& add) { ctx.reply(Total{total += add.amount, tariff}); }
};
TANDEM_FIELDS(Loan, total)

void fail_as(Flaw flaw) {
    const volatile bool forever = !is_mended;
    if (!forever) return;
    if (flaw == Flaw::loading_throws) throw std::runtime_error("no order");
    if (flaw == Flaw::destructor_crashes || flaw == Flaw::loading_crashes) __builtin_trap();
    while (forever) continue;
}

// Loading a set compares its items.
struct Clause {
    std::int64_t number = 0;
    mutable Flaw flaw = Flaw::none;

    bool operator<(const Clause& other) const {
        if (flaw != Flaw::none) fail_as(flaw);
        return number < other.number;
    }
};
TANDEM_FIELDS(Clause, number, flaw)

struct Lease {
    std::int64_t total = 0;
    Flaw flaw = Flaw::none;
    std::set<Clause> clauses;
    Text history;

    ~Lease() {
        if (flaw == Flaw::destructor_crashes || flaw == Flaw::destructor_loops) fail_as(flaw);
    }
    void on(tandem::Context& ctx, const Add& add) { ctx.reply(Total{total += add.amount, tariff}); }
    void on(tandem::Context& /*ctx*/, const Spoil& spoil) {
        flaw = spoil.flaw;
        if (flaw == Flaw::loading_throws || flaw == Flaw::loading_crashes || flaw == Flaw::loading_loops) {
            clauses = {{1}, {2}};
            clauses.begin()->flaw = flaw;
        }
        Text* deepest = &history;  // Nested more deeply than any stack can follow.
        for (int depth = 0; flaw == Flaw::saving_crashes && depth < 500'000; ++depth) {
            deepest = &deepest->quotes.emplace_back();
        }
    }
};
TANDEM_FIELDS(Lease, total, flaw, clauses, history)

}  // namespace suspects

TANDEM_MODULE(types) {
    using namespace suspects;
    types.process<Account, Add, Total, Grow, Text, Say, Relay, OnlyOn, Misbehave>("account");
    types.process<Flooder, Flood, Due, Parcel, Spin>("flooder");
    types.process<Loan, Add>("loan");
    types.process<Lease, Add, Spoil>("lease");
}
