// Everyday C++, all of which the check must let through.
#include <algorithm>
#include <cassert>
#include <cmath>
#include <complex>
#include <functional>
#include <iomanip>
#include <iostream>
#include <list>
#include <random>
#include <regex>
#include <sstream>
#include <tandem/tandem.hpp>
#include <unordered_map>
#include <variant>

#include "probe.hpp"

namespace {

const std::string greeting = "a greeting that is too long for the small-string buffer";
const std::map<std::string, int> tariffs{{"day", 30}, {"night", 12}};
const std::array<std::string, 2> phases{"L1", "L2"};
constexpr std::array<const char*, 2> units{"W", "kW"};

const std::vector<int>& primes() {
    static const std::vector<int> table{2, 3, 5, 7};
    return table;
}

std::uint64_t hash_of_inexact_functions(std::uint32_t rounds) {
    std::uint64_t hash = 0;
    for (std::uint32_t round = 1; round <= rounds; ++round) {
        const double x = round * 0.000731;
        const std::complex<double> z = std::exp(std::complex(x / 100, x));
        for (const double y : {std::sin(x), std::cos(x), std::exp(x / 10), std::log(x), std::pow(x, 1.37),
                               std::atan2(x, 3), std::tanh(x), std::lgamma(x), std::sqrt(x), std::floor(x),
                               std::abs(z * z), double{std::sin(static_cast<float>(x))}}) {
            hash = hash * 1099511628211U + std::bit_cast<std::uint64_t>(y);
        }
    }
    return hash;
}

std::string ordinary_text(std::uint32_t seed) {
    std::ostringstream text;
    std::mt19937 generator(seed);
    std::unordered_map<std::string, int> counts{{greeting, 1}};
    const std::list<std::variant<int, std::string>> mixed{1, phases.at(seed % 2)};
    const auto shared = std::make_shared<std::function<int()>>([&] { return tariffs.at("night") + primes().back(); });
    assert(!mixed.empty());
    text << std::get<1>(mixed.back()) << ' ' << (*shared)() << units.at(seed % 2) << ' ' << std::setprecision(3)
         << std::stod(std::to_string(3.14159 * counts[greeting])) << ' '
         << std::regex_match(greeting, std::regex("a.*")) << ' ' << (std::normal_distribution()(generator) < 100);
    __extension__ using Wide = __int128;
    const Wide wide = Wide{seed} << 70U;
    const Wide divided = wide / (wide / 7 + seed) + wide % (seed - 1);
    text << ' ' << static_cast<double>(divided);
    return text.str();
}

}  // namespace

struct Prober {
    static void on(tandem::Context& ctx, const Probe& probe) {
        ctx.emit(Findings{hash_of_inexact_functions(probe.rounds), ordinary_text(probe.rounds)});
    }
};
TANDEM_FIELDS(Prober)

TANDEM_MODULE(types) {
    types.process<Prober, Probe>("prober");
}
