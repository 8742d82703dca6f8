// Processes that do at random all that a handler can. Each folds every event into its state and its messages, so two
// programs that replay a log differently soon come to differ.
#include <stdexcept>
#include <tandem/tandem.hpp>

namespace gamblers {

using namespace std::chrono_literals;
using tandem::Context;

constexpr std::uint64_t players = 30;

struct Odds {
    std::uint64_t value = 0;
};
TANDEM_FIELDS(Odds, value)

struct Open {
    std::uint32_t rounds = 0;
};
TANDEM_FIELDS(Open, rounds)

struct Play {
    std::uint32_t moves = 0;
    std::uint64_t hash = 0;
};
TANDEM_FIELDS(Play, moves, hash)

struct Word {
    std::uint64_t hash = 0;
};
TANDEM_FIELDS(Word, hash)

struct Toil {};
TANDEM_FIELDS(Toil)

struct Trip {};
TANDEM_FIELDS(Trip)

struct Quit {};
TANDEM_FIELDS(Quit)

struct Echo {
    std::uint32_t bytes = 0;
};
TANDEM_FIELDS(Echo, bytes)

struct Noise {
    std::string text;
};
TANDEM_FIELDS(Noise, text)

struct Flood {
    std::string to;
    std::uint32_t letters = 0;
};
TANDEM_FIELDS(Flood, to, letters)

struct Drum {
    std::uint32_t period_ms = 0;
};
TANDEM_FIELDS(Drum, period_ms)

struct Wager {
    std::string idempotency_key;
};
TANDEM_FIELDS(Wager, idempotency_key)

struct Purpose {
    tandem::Asker asker;
};
TANDEM_FIELDS(Purpose, asker)

std::string any_player(Context& ctx) {
    const std::uint64_t number = ctx.random() % players;
    return (number < players / 5 ? "player/{table}" : "player/") + std::to_string(number);
}

// Such a change of a far enumerator needs --drop.
enum class Suit { none = 0, trumps = 4000 + VERSION };

struct Dealer {
    std::uint32_t dealt = 0;
    Suit suit = Suit::none;
    std::uint32_t settled = 0;

    void on(Context& ctx, const Open& open) {
        ++dealt;
        for (int hand = 0; hand < 3; ++hand) ctx.send(any_player(ctx), Play{5});
        if (open.rounds > 1) ctx.after(20ms, Open{open.rounds - 1});
        // Enough for it to be paced, and to have mail.
        for (int toil = 0; toil < 40 && dealt % 50 == 1; ++toil) ctx.send("player/29", Toil{});
    }
    void on(Context& /*ctx*/, const Word& /*word*/) {}
    static void on(Context& ctx, const Drum& drum) { ctx.every(std::chrono::milliseconds(drum.period_ms), Word{}); }
    static void on(Context& ctx, const Flood& flood) {
        for (std::uint32_t sent = 0; sent < flood.letters; ++sent) ctx.send(flood.to, Noise{std::string(500'000, 'x')});
    }
    static void on(Context& ctx, const Wager& wager) { ctx.ask("bank/pay", wager, 1h, Toil{}); }
    void on(Context& /*ctx*/, const Word& /*receipt*/, const Toil& /*purpose*/) { ++settled; }
    void on(Context& /*ctx*/, tandem::Timeout /*timeout*/, const Toil& /*purpose*/) {}
};
TANDEM_FIELDS(Dealer, dealt, suit, settled)

struct Player {
    std::uint64_t hash = VERSION;
    tandem::TimerId timer;

    void fold(Context& ctx, std::uint64_t value) {
        hash = (hash ^ value ^ ctx.table<Odds>().value) * 0x9E3779B97F4A7C15U +
               static_cast<std::uint64_t>(ctx.now().time_since_epoch().count());
        ctx.emit(Word{hash});
    }

    void on(Context& ctx, const Play& play) {
        fold(ctx, play.hash);
        if (play.moves == 0) return ctx.reply(Word{hash});
        pass_on(ctx, Play{play.moves - 1, hash});
        do_something_else(ctx);
    }

    void pass_on(Context& ctx, const Play& next) {
        const std::chrono::milliseconds soon(ctx.random() % 60);
        switch (ctx.random() % 5) {
            case 0:
                timer = ctx.after(soon, next);
                break;
            case 1:
                timer = ctx.after_delivered(ctx.now() + soon, next);
                break;
            case 2: {
                const Purpose purpose{ctx.defer()};
                fold(ctx, purpose.asker.number);
                timer = ctx.ask(any_player(ctx), next, soon, purpose);
                break;
            }
            default:
                ctx.send(any_player(ctx), next);
        }
    }

    void do_something_else(Context& ctx) const {
        switch (ctx.random() % 16) {
            case 0:
            case 1:
                return ctx.exit();
            case 2:
            case 3:
                return ctx.watch(any_player(ctx));
            case 4:
                return ctx.broadcast("player/2", Word{hash});
            case 5:
                return ctx.cancel(timer);
            case 6:
                return ctx.log(hash);
            case 7:
                return ctx.send(ctx.self(), Word{hash});
            default:
                return ctx.send(any_player(ctx), Word{hash});
        }
    }

    void on(Context& ctx, const Toil& /*toil*/) {
        for (int step = 0; step < 3'000'000; ++step) hash = hash * hash + 1;
        fold(ctx, 1);
    }
    void on(Context& ctx, const Word& word) {
        fold(ctx, word.hash);
        if (ctx.random() % 10 == 0) ctx.refuse("not now");
    }
    static void on(Context& /*ctx*/, const Trip& /*trip*/) { throw std::runtime_error("as asked"); }
    static void on(Context& ctx, const Quit& /*quit*/) { ctx.exit(); }
    static void on(Context& ctx, const Echo& echo) { ctx.reply(Noise{std::string(echo.bytes, 'x')}); }
    void on(Context& ctx, const Noise& noise) { fold(ctx, noise.text.size()); }
    void on(Context& ctx, const Word& word, const Purpose& purpose) {
        fold(ctx, word.hash);
        ctx.reply(purpose.asker, Word{hash});
    }
    void on(Context& ctx, tandem::Timeout /*timeout*/, const Purpose& purpose) { on(ctx, Word{}, purpose); }
    void on(Context& ctx, const tandem::Late<Word>& late) { fold(ctx, late.reply.hash); }
    void on(Context& ctx, const tandem::Exited& exited) { fold(ctx, exited.name.size()); }
    void on(Context& ctx, const tandem::Undelivered& undelivered) { fold(ctx, undelivered.why.size()); }
};
TANDEM_FIELDS(Player, hash, timer)

}  // namespace gamblers

TANDEM_MODULE(types) {
    using namespace gamblers;  // NOLINT(google-build-using-namespace)
    types.table<Odds>("odds");
    types.process<Dealer, Open, Word, Drum, Flood, Wager, Toil>("dealer", tandem::ignoring<tandem::Late<Word>>);
    types.service<Wager, Word>("bank");
    types.process<Player, Play, Word, Toil, Trip, Purpose, Quit, Echo, Noise>("player")
        .starts_on<Play, Toil, Trip, Echo>();
}
