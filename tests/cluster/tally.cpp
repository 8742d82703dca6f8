// The process that the commands are tried on. With TALLY_DOUBLES it is a later version: a new rule and a new field.
#include <stdexcept>
#include <string>
#include <tandem/tandem.hpp>

struct Add {
    std::int64_t amount = 0;
};
TANDEM_FIELDS(Add, amount)

struct Total {
    std::int64_t total = 0;
};
TANDEM_FIELDS(Total, total)

struct Note {
    std::string text;
};
TANDEM_FIELDS(Note, text)

struct Tally {
    std::int64_t total = 0;
    std::string note;
#ifdef TALLY_DOUBLES
    std::int64_t doubled = 0;
#endif

    void on(tandem::Context& ctx, const Add& add) {
#ifdef TALLY_DOUBLES
        total += add.amount;
        ++doubled;
#else
        if (add.amount < 0) throw std::invalid_argument("a negative amount");
#endif
        total += add.amount;
        ctx.emit(Total{total});
        ctx.reply(Total{total});
    }

    void on(tandem::Context& ctx, const Note& message) {
        note = message.text;
        ctx.emit(message);
    }
};
#ifdef TALLY_DOUBLES
TANDEM_FIELDS(Tally, total, note, doubled)
#else
TANDEM_FIELDS(Tally, total, note)
#endif

TANDEM_MODULE(types) {
    types.process<Tally, Add, Note>("tally");
}
