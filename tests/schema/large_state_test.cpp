#include <ctime>

#include "schema/samples.hpp"

namespace samples {
namespace {

template <class Number>
struct Point {
    Number value{};
};
template <class Number>
struct Curve {
    std::vector<Point<Number>> points;
};
TANDEM_FIELDS(Point<std::int16_t>, value)
TANDEM_FIELDS(Point<std::int32_t>, value)
TANDEM_FIELDS(Curve<std::int16_t>, points)
TANDEM_FIELDS(Curve<std::int32_t>, points)

// Looking through the drops for each value made this over a hundred times as slow.
TEST(LargeState, HasItsFieldsPairedOnceAndNotForEachValue) {
    const std::string state = encode_value(Curve<std::int16_t>{std::vector<Point<std::int16_t>>(1'000'000)});
    const Schema from = schema_of<Curve<std::int16_t>>();
    const Schema to = schema_of<Curve<std::int32_t>>();
    const auto time_with = [&](const std::vector<std::string>& drops) {
        Buffer out;
        const std::clock_t start = std::clock();
        EXPECT_EQ(transcode(from, from.processes()[0].state, state, to, to.processes()[0].state, out, {.drops = drops}),
                  std::nullopt);
        return std::clock() - start;
    };
    EXPECT_LT(time_with(std::vector<std::string>(10'000, "Other.field")), 30 * time_with({}));
}

// A state is converted in one step, for which its whole shard waits. This times a part of the largest.
// It lies near its bound, so `make soak` runs it, and the gate does not.
TEST(DISABLED_LargeState, IsConvertedWithinThePauseThatIsPromised) {
    constexpr std::size_t parts = 64;
    constexpr std::size_t largest = std::size_t{256} << 20U;
    const std::string state = encode_value(Curve<std::int16_t>{std::vector<Point<std::int16_t>>(largest / parts)});
    const Schema from = schema_of<Curve<std::int16_t>>();
    const Schema to = schema_of<Curve<std::int32_t>>();
    Buffer out;
    const std::clock_t start = std::clock();
    ASSERT_EQ(transcode(from, from.processes()[0].state, state, to, to.processes()[0].state, out), std::nullopt);
    EXPECT_LT(static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC * parts, 5);
}

}  // namespace
}  // namespace samples
