#include "wrecker.hpp"

#include <cstdlib>

namespace {

std::int64_t descend(const volatile std::int64_t& depth) {
    const volatile std::int64_t deeper = depth + 1;
    return deeper < 0 ? 0 : descend(deeper) + deeper;
}

}  // namespace

struct Wrecker {
    std::int64_t events = 0;
    std::vector<std::string> hoard;

    void on(tandem::Context& context, const Wreck& wreck) {
        ++events;
        const volatile std::int64_t zero = 0;  // Hides each fault from the optimiser.
        if (wreck.way == Way::throws) throw std::runtime_error("as asked");
        if (wreck.way == Way::bad_access) events = *reinterpret_cast<volatile std::int64_t*>(zero);
        if (wreck.way == Way::divides) events = (events + 2) / zero;
        if (wreck.way == Way::aborts) std::abort();
        if (wreck.way == Way::recurses) events = descend(zero);
        while (wreck.way == Way::loops && zero == 0) ++events;
        while (wreck.way == Way::allocates && zero == 0) hoard.emplace_back(1U << 20U, 'x');
        if (wreck.way == Way::grows) hoard.resize(hoard.size() + 2048, std::string(16U << 10U, 'x'));
        context.reply(Survived{events});
    }
};
TANDEM_FIELDS(Wrecker, events, hoard)

TANDEM_MODULE(types) {
    types.process<Wrecker, Wreck>("wrecker");
}
