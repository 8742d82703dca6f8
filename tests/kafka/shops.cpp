// A shop takes sales only once it has been opened, and refuses one of no worth, of a fortune, or with a complaint. A
// fire parks it, and so does a sale of a negative sum.
#include <tandem/tandem.hpp>

struct Open {};
TANDEM_FIELDS(Open)
struct Fire {};
TANDEM_FIELDS(Fire)
#ifdef TAKES_TIPS
struct Sale {
    std::int64_t cents = 0;
    std::string complaint;
    std::int64_t tip = 0;
};
TANDEM_FIELDS(Sale, cents, complaint, tip)
#else
struct Sale {
    std::int64_t cents = 0;
    std::string complaint;
};
TANDEM_FIELDS(Sale, cents, complaint)
#endif

struct Shop {
    std::int64_t cents = 0;

    static void on(tandem::Context& /*ctx*/, const Open& /*open*/) {}
    static void on(tandem::Context& /*ctx*/, const Fire& /*fire*/) { throw std::runtime_error("it burns"); }
    void on(tandem::Context& ctx, const Sale& sale) {
        if (sale.cents == 0) return ctx.refuse("it has no worth");
        if (sale.cents >= 1'000'000) return ctx.refuse(std::string(4000, '!'));
        if (!sale.complaint.empty()) return ctx.refuse(sale.complaint);
        if (sale.cents < 0) throw std::runtime_error("the till jams");
        cents += sale.cents;
    }
};
TANDEM_FIELDS(Shop, cents)

TANDEM_MODULE(types) {
    types.process<Shop, Open, Fire, Sale>("shop").starts_on<Open>();
}
