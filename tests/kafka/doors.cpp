// The first version parks on every knock. The second, with READS_CALLER, notes who knocked.
#include <tandem/tandem.hpp>

struct Knock {};
TANDEM_FIELDS(Knock)

struct Door {
    std::vector<std::string> callers;

#ifdef READS_CALLER
    void on(tandem::Context& ctx, const Knock& /*knock*/) {
        callers.emplace_back(ctx.caller());
    }
#else
    static void on(tandem::Context& /*ctx*/, const Knock& /*knock*/) {
        throw std::runtime_error("nobody is in");
    }
#endif
};
TANDEM_FIELDS(Door, callers)

TANDEM_MODULE(types) {
    types.process<Door, Knock>("door");
}
