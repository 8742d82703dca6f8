// Versions of one module, for the tests of deploys.
//
//   2   spells Switch.total otherwise            5   renames a field of the timer's message
//   3   puts an enumerator before the others     6   does the same, with a hook
//   4   adds a field, and mends a handler        7   no longer accepts Test
//   8   renumbers an enumerator beyond those that the compiler tries
//   9   renumbers an enum that has only such ones, and parts an alias from the first name of its number
#include <stdexcept>
#include <tandem/tandem.hpp>

#if VERSION == 2
#define total totl
#endif

enum class Position : std::uint8_t {
#if VERSION == 3
    unknown,
#endif
    open,
    closed
};

enum class Cause : std::int16_t {
    none,
    reversed = -300,
    overload = 5000,
#if VERSION == 8
    earth_fault,
#endif
    overheating
};

#if VERSION == 9
enum class Alarm : std::uint16_t { test = 4001, trip };
enum class Mode : std::uint8_t { first, test = first, manual, remote, locked, last = locked };
#else
enum class Alarm : std::uint16_t { trip = 4001 };
enum class Mode : std::uint8_t { first, manual = first, remote, last = remote };
#endif

struct Move {
    Position position{};
    std::uint32_t padding = 0;
    Cause cause{};
};
TANDEM_FIELDS(Move, position, padding, cause)

struct ReadingV1 {
    std::int64_t watts = 0;
};
TANDEM_FIELDS(ReadingV1, watts)

#if VERSION == 5 || VERSION == 6
struct Reading {
    std::int64_t milliwatts = 0;
    void upgrade(const ReadingV1& earlier) { milliwatts = 1000 * earlier.watts; }
    [[nodiscard]] std::int64_t amount() const { return milliwatts / 1000; }
};
TANDEM_FIELDS(Reading, milliwatts)
#else
struct Reading {
    std::int64_t watts = 0;
    [[nodiscard]] std::int64_t amount() const { return watts; }
};
TANDEM_FIELDS(Reading, watts)
#endif

struct ReadLater {
    std::int64_t watts = 0;
};
TANDEM_FIELDS(ReadLater, watts)

struct Test {};
TANDEM_FIELDS(Test)

struct Switch {
    std::int64_t total = 0;
    Position position{};
    Cause cause = Cause::overheating;
    Alarm alarm = Alarm::trip;
    Mode mode = Mode::manual;
    std::string padding;
#if VERSION == 4
    std::int64_t tests = 0;
#endif

    void on(tandem::Context& ctx, const Move& move) {
        position = move.position;
        padding.assign(move.padding, 'x');
        ctx.emit(move);
    }
    void on(tandem::Context& /*ctx*/, const Reading& reading) {
        total += reading.amount();
    }
    static void on(tandem::Context& ctx, const ReadLater& later) {
        ctx.after(std::chrono::seconds(2), Reading{later.watts});
    }
#if VERSION == 4
    void on(tandem::Context& /*ctx*/, const Test& /*test*/) {
        ++tests;
    }
#else
    static void on(tandem::Context& /*ctx*/, const Test& /*test*/) {
        throw std::runtime_error("not yet");
    }
#endif
};
#if VERSION == 4
TANDEM_FIELDS(Switch, total, position, cause, alarm, mode, padding, tests)
#else
TANDEM_FIELDS(Switch, total, position, cause, alarm, mode, padding)
#endif

TANDEM_MODULE(types) {
#if VERSION == 7
    types.process<Switch, Move, Reading, ReadLater>("switch", tandem::ignoring<Test>);
#else
    types.process<Switch, Move, Reading, ReadLater, Test>("switch");
#endif
#if VERSION == 6
    types.message<Reading>().upgrade_from<ReadingV1>();
#endif
}
