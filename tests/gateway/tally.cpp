// Version 2 counts double and adds a field. Version 3 cannot read the state of either. Version 4 is version 1
// without a field of Echo. Version 5 tells whoever sends a Say their name. Version 6 counts each Pay, and version 7
// numbers its channels otherwise.
#include "tally.hpp"

#include <stdexcept>

// Replies with a Line of `bytes`.
struct Echo {
    std::uint32_t bytes = 0;
#if TALLY_VERSION != 4
    std::string remark;
#endif
};
#if TALLY_VERSION == 4
TANDEM_FIELDS(Echo, bytes)
#else
TANDEM_FIELDS(Echo, bytes, remark)
#endif

#if TALLY_VERSION == 6
enum class Channel : std::uint8_t { bank, card };
#elif TALLY_VERSION == 7
enum class Channel : std::uint8_t { cash, bank, card };
#endif
#if TALLY_VERSION >= 6
struct Pay {
    Channel channel{};
    std::string note;
};
TANDEM_FIELDS(Pay, channel, note)

struct Measure {
    double value = 0;
};
TANDEM_FIELDS(Measure, value)
#endif

struct Tally {
    std::int64_t total = 0;
#if TALLY_VERSION == 3
    std::vector<double> note;
#else
    std::string note;
#endif
#if TALLY_VERSION == 2
    std::int64_t weight = 2;
#else
    static constexpr std::int64_t weight = 1;
#endif

    void on(tandem::Context& ctx, const Add& add) {
        total += weight * add.amount;
        note.assign(add.note.begin(), add.note.end());
        ctx.emit(Total{total});
        ctx.reply(Total{total});
    }
    static void on(tandem::Context& ctx, const Say& say) {
        for (std::uint32_t line = 0; line < say.count; ++line) ctx.emit(Line{std::string(say.bytes, 'x')});
#if TALLY_VERSION == 5
        ctx.reply(Line{std::string(ctx.caller())});
#endif
    }
    static void on(tandem::Context& ctx, const Echo& echo) {
        ctx.reply(Line{std::string(echo.bytes, 'x')});
    }
#if TALLY_VERSION >= 6
    void on(tandem::Context& /*ctx*/, const Pay& /*pay*/) {
        ++total;
    }
    static void on(tandem::Context& /*ctx*/, const Measure& /*measure*/) {}
#endif
    static void on(tandem::Context& /*ctx*/, const Throw& /*message*/) {
        throw std::runtime_error("as asked");
    }
};
#if TALLY_VERSION == 2
TANDEM_FIELDS(Tally, total, note, weight)
#else
TANDEM_FIELDS(Tally, total, note)
#endif

TANDEM_MODULE(types) {
#if TALLY_VERSION >= 6
    types.process<Tally, Add, Say, Throw, Echo, Pay, Measure>("tally");
#else
    types.process<Tally, Add, Say, Throw, Echo>("tally");
#endif
}
