// A customer keeps what it is told in every way that a process can.
#include <tandem/tandem.hpp>

struct Remember {
    std::string text;
};
TANDEM_FIELDS(Remember, text)
struct Reminder {
    std::string text;
};
TANDEM_FIELDS(Reminder, text)
struct Ignore {
    std::string text;
};
TANDEM_FIELDS(Ignore, text)
struct Leave {};
TANDEM_FIELDS(Leave)

struct Customer {
    std::string text;
    std::uint32_t told = 0;

    void on(tandem::Context& ctx, const Remember& remember) {
        text = remember.text;
        ++told;
        ctx.emit(remember);
        ctx.reply(remember);
        ctx.log(text);
        ctx.after(std::chrono::hours(24), Reminder{text});
    }
    static void on(tandem::Context& /*ctx*/, const Reminder& /*reminder*/) { throw std::runtime_error("too early"); }
    static void on(tandem::Context& /*ctx*/, const Ignore& /*ignore*/) {}
    static void on(tandem::Context& ctx, const Leave& /*leave*/) { ctx.exit(); }
};
TANDEM_FIELDS(Customer, text, told)

TANDEM_MODULE(types) {
    types.process<Customer, Remember, Reminder, Ignore, Leave>("customer");
}
