// A process that is as slow, as large or as broken as it is told to be.
#include <stdexcept>
#include <string>
#include <tandem/tandem.hpp>

struct Work {
    std::int64_t rounds = 0;
    std::string keep;
};
TANDEM_FIELDS(Work, rounds, keep)

struct Plodder {
    std::uint64_t noise = 1;
    std::string kept;

    void on(tandem::Context& /*ctx*/, const Work& work) {
        if (work.rounds < 0) throw std::invalid_argument("negative work");
        for (std::int64_t round = 0; round < work.rounds; ++round) noise = (noise ^ noise >> 7U) * 0x9e3779b97f4a7c15;
        kept = work.keep;
    }
};
TANDEM_FIELDS(Plodder, noise, kept)

TANDEM_MODULE(types) {
    types.process<Plodder, Work>("plodder");
}
