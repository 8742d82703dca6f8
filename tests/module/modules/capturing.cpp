// Each way for a `static const` to keep the first process's value, beside statics that cannot.
#include <tandem/tandem.hpp>

#include "probe.hpp"

namespace {

std::uint64_t tenfold(std::uint64_t number) {
    static const std::uint64_t from_argument = 10 * number;
    return from_argument;
}

const std::string& unit() {
    static const std::string innocent_without_parameters = "a text that is too long for the small-string buffer";
    return innocent_without_parameters;
}

[[gnu::noinline]] std::uint64_t price(std::size_t hour) {
    static const std::vector<std::uint64_t> innocent_since_loading{12, 30};
    return innocent_since_loading[hour % 2];
}
const std::uint64_t night_price = price(0);

}  // namespace

struct Capturing {
    std::uint64_t ratio = 0;

    [[nodiscard]] std::uint64_t doubled() const {
        static const std::uint64_t from_this = 2 * ratio;
        return from_this;
    }

    void on(tandem::Context& ctx, const Probe& probe) {
        ratio = probe.rounds;
        static const std::uint64_t from_field = 10 * ratio;
        static constexpr std::array<std::uint64_t, 2> innocent_constexpr{3, 4};
        const auto tripled = [&] {
            static const std::uint64_t from_capture = 3 * ratio;
            return from_capture;
        };
        const std::uint64_t constants = innocent_constexpr.at(ratio % 2) + price(ratio) + night_price;
        ctx.emit(Findings{from_field + tenfold(ratio) + doubled() + tripled() + constants, unit()});
    }
};
TANDEM_FIELDS(Capturing, ratio)

TANDEM_MODULE(types) {
    types.process<Capturing, Probe>("capturing");
}
