// Sites, which have a field of every kind, and three versions of a purse whose money never stops moving.
#pragma once

#include <stdexcept>
#include <tandem/tandem.hpp>

namespace estate {

enum class Mode : std::int8_t { broken = -2, off = 0, eco, on = 7 };

struct Place {
    std::string town;
    std::optional<std::int32_t> zone;
    double height = 0;
};
TANDEM_FIELDS(Place, town, zone, height)

struct Flat {
    std::int32_t cents = 0;
};
TANDEM_FIELDS(Flat, cents)

struct Banded {
    std::string band;
    std::int32_t cents = 0;
};
TANDEM_FIELDS(Banded, band, cents)

struct Become;
struct Throw {};
TANDEM_FIELDS(Throw)
struct Close {};
TANDEM_FIELDS(Close)
struct Notify {
    std::string to;
};
TANDEM_FIELDS(Notify, to)

struct Site {
    std::uint16_t feeder = 0;
    std::vector<std::int16_t> history;
    std::int64_t watts = 0;
    std::uint64_t serial = 0;
    std::int8_t phase = 0;
    bool is_dark = false;
    std::optional<tandem::Time> dark_since;
    Mode mode = Mode::off;
    std::chrono::year_month_day installed{};
    std::optional<std::chrono::year_month_day> checked;
    std::string owner;
    std::optional<std::string> note;
    double volts = 0;
    float amps = 0;
    Place place;
    std::optional<Place> depot;
    std::variant<Flat, Banded> tariff;
    std::map<std::string, std::int32_t> tags;
    std::chrono::sys_seconds billed;
    std::chrono::sys_time<std::chrono::nanoseconds> sampled;
    std::chrono::milliseconds lag{};
    std::chrono::minutes period{};

    void on(tandem::Context& ctx, const Become& become);
    static void on(tandem::Context& /*ctx*/, const Throw& /*message*/) { throw std::runtime_error("as asked"); }
    static void on(tandem::Context& ctx, const Close& /*close*/) { ctx.exit(); }
    static void on(tandem::Context& ctx, const Notify& notify) { ctx.send(notify.to, Close{}); }
};
TANDEM_FIELDS(Site, feeder, history, watts, serial, phase, is_dark, dark_since, mode, installed, checked, owner, note,
              volts, amps, place, depot, tariff, tags, billed, sampled, lag, period)

struct Become {
    Site site;
};
TANDEM_FIELDS(Become, site)

inline void Site::on(tandem::Context& /*ctx*/, const Become& become) {
    *this = become.site;
}

inline constexpr std::uint32_t purses = 48;
inline constexpr std::uint32_t purses_in_group = 4;
inline constexpr std::int64_t first_coins = 1000;

inline std::string purse_name(std::uint64_t number) {
    return "purse/" + std::to_string(number) + '{' + std::to_string(number / purses_in_group) + '}';
}

struct Open {
    std::uint32_t number = 0;
    bool trades = true;
};
TANDEM_FIELDS(Open, number, trades)

struct Trade {};
TANDEM_FIELDS(Trade)

// It stays within a group, so it is never under way between two entries unless its node is short of time.
struct Coins {
    std::int64_t count = 0;
};
TANDEM_FIELDS(Coins, count)

struct Greeting {};
TANDEM_FIELDS(Greeting)

struct Books {
    std::uint32_t number = 0;
    std::int64_t coins = 0;
    std::int64_t paid = 0;  // Less what it got.
    std::map<std::string, std::int64_t> greeted;
    std::map<std::string, std::int64_t> greeted_by;
};
TANDEM_FIELDS(Books, number, coins, paid, greeted, greeted_by)

template <class Purse>
struct Trader {
    Books& own() { return static_cast<Purse&>(*this).books; }

    void on(tandem::Context& ctx, const Open& open) {
        own().number = open.number;
        own().coins += first_coins;
        if (open.trades) ctx.every(std::chrono::milliseconds(10 + open.number % 7), Trade{});
    }
    void on(tandem::Context& ctx, const Trade& /*trade*/) {
        const auto count = static_cast<std::int64_t>(ctx.random() % 100);
        own().coins -= count;
        own().paid += count;
        ctx.send(purse_name(own().number - own().number % purses_in_group + ctx.random() % purses_in_group),
                 Coins{count});
        const std::string friend_name = purse_name((own().number + purses_in_group * (1 + ctx.random() % 2)) % purses);
        ++own().greeted[friend_name];
        ctx.send(friend_name, Greeting{});
    }
    void on(tandem::Context& /*ctx*/, const Coins& coins) {
        own().coins += coins.count;
        own().paid -= coins.count;
    }
    void on(tandem::Context& ctx, const Greeting& /*greeting*/) { ++own().greeted_by[std::string(ctx.sender())]; }
};

namespace v1 {
enum class Leather : std::uint8_t { calf, pig };
struct Purse : Trader<Purse> {
    Leather leather = Leather::pig;
    Books books;
};
TANDEM_FIELDS(Purse, leather, books)
}  // namespace v1

// Names alone convert to this one.
namespace v2 {
enum class Leather : std::uint8_t { eel, calf, pig };
struct Purse : Trader<Purse> {
    std::int32_t clasps = 3;
    Books books;
    Leather leather = Leather::eel;
};
TANDEM_FIELDS(Purse, clasps, books, leather)
}  // namespace v2

// And a hook to this one.
namespace v3 {
struct Purse : Trader<Purse> {
    std::int32_t hinges = 0;
    Books books;
    v2::Leather leather = v2::Leather::eel;

    void upgrade(const v2::Purse& earlier) {
        books = earlier.books;
        hinges = 2 * earlier.clasps;
        leather = earlier.leather;
    }
};
TANDEM_FIELDS(Purse, hinges, books, leather)
}  // namespace v3

template <class Purse>
void define(tandem::Types& types) {
    types.process<Site, Become, Throw, Close, Notify>("site");
    auto purse = types.process<Purse, Open, Trade, Coins, Greeting>("purse");
    if constexpr (std::is_same_v<Purse, v3::Purse>) purse.template upgrade_from<v2::Purse>();
}

}  // namespace estate
