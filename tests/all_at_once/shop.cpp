// Four versions of a module with a table: the second adds a field, the third removes one, and the fourth has no table.
#include <tandem/tandem.hpp>

struct Prices {
    std::int32_t bread = 2;
#if VERSION != 3
    std::int32_t milk = 0;
#endif
#if VERSION >= 2
    std::int32_t eggs = 30;
#endif
};
#if VERSION == 1
TANDEM_FIELDS(Prices, bread, milk)
#elif VERSION == 3
TANDEM_FIELDS(Prices, bread, eggs)
#else
TANDEM_FIELDS(Prices, bread, milk, eggs)
#endif

struct Look {};
TANDEM_FIELDS(Look)

struct Shop {
    static void on(tandem::Context& ctx, const Look& /*look*/) { ctx.reply(ctx.table<Prices>()); }
};
TANDEM_FIELDS(Shop)

TANDEM_MODULE(types) {
    types.process<Shop, Look>("shop");
#if VERSION != 4
    types.table<Prices>("prices");
#endif
}
