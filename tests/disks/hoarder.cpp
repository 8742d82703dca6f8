// A process that can be made large, and can be kept busy.
#include <stdexcept>
#include <string>
#include <tandem/tandem.hpp>

struct Hoard {
    std::uint32_t bytes = 0;
};
TANDEM_FIELDS(Hoard, bytes)

struct Add {
    std::int64_t amount = 0;
    std::string padding;  // Fills the journal, and changes nothing.
};
TANDEM_FIELDS(Add, amount, padding)

struct Toil {
    std::uint64_t rounds = 0;
};
TANDEM_FIELDS(Toil, rounds)

struct Hoarder {
    std::int64_t total = 0;
    std::uint64_t churned = 1;
    std::string hoard;

    void on(tandem::Context& /*ctx*/, const Hoard& more) { hoard.append(more.bytes, 'h'); }
    void on(tandem::Context& /*ctx*/, const Add& add) {
        if (add.amount < 0) throw std::invalid_argument("a negative amount");
        total += add.amount;
    }
    void on(tandem::Context& /*ctx*/, const Toil& toil) {
        for (std::uint64_t round = 0; round < toil.rounds; ++round) churned = (churned ^ (churned >> 7U)) * 31 + round;
    }
};
TANDEM_FIELDS(Hoarder, total, churned, hoard)

TANDEM_MODULE(types) {
    types.process<Hoarder, Hoard, Add, Toil>("hoarder");
}
