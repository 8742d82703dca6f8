#include "query/oracle.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sqlite3.h>

#include <boost/json.hpp>
#include <regex>

namespace tandem::oracle {
namespace {

using Words = std::vector<std::string>;
using Cell = std::variant<std::monostate, std::int64_t, double, std::string>;
using Table = std::vector<std::vector<Cell>>;

const Words towns{"",    "Aue", "aue",  "Köln", "KÖLN",       "O'Hara",
                  "50%", "a_b", "a\\b", "東京", "two\nlines", "Zell am See"};
const Words small_integers{
    "feeder", "phase", "mode", "place.zone", "depot.zone", "tariff.Flat.cents", "tariff.Banded.cents", "tags.a"};
const Words wide_integers{"watts", "serial"};
const Words reals{"volts", "place.height", "depot.height"};  // In quarters, so that any order of adding is exact.
const Words texts{"owner", "note", "place.town", "depot.town", "tariff.Banded.band"};
const Words dates{"installed", "checked"};
constexpr std::int64_t first_dark = 1'800'000'000'000'000;

struct Dice {
    Random& random;

    [[nodiscard]] int below(int end) const { return static_cast<int>(random() % static_cast<std::uint64_t>(end)); }
    [[nodiscard]] int around(int reach) const { return below(2 * reach + 1) - reach; }
    [[nodiscard]] bool one_in(int count) const { return below(count) == 0; }
    [[nodiscard]] std::string among(const Words& words) const { return words[random() % words.size()]; }
    [[nodiscard]] std::chrono::year_month_day date() const {
        return std::chrono::sys_days(std::chrono::year(2026) / 12 / 1) + std::chrono::days(below(70));
    }
    [[nodiscard]] estate::Place place() const {
        return {among(towns), one_in(3) ? std::nullopt : std::optional(around(4)), around(40) / 4.0};
    }
};

// `<<A|B>>` is A for Tandem and B for SQLite. Every choice is made in a statement of its own, or within braces, so that
// a seed gives the same query with any compiler.
class Writer : Dice {
public:
    explicit Writer(Random& random) : Dice{random} {}

    std::pair<std::string, bool> query() {
        Words outputs;
        std::string clauses = one_in(5) ? "" : " where " + condition(2);
        const int form = below(5);
        const bool is_grouped = form < 3;
        for (int keys = is_grouped ? form : 1 + below(4); keys > 0; --keys) outputs.push_back(value());
        const Words keys = outputs;
        if (is_grouped && !keys.empty())
            clauses += fmt::format(" group by {}", fmt::join(one_in(2) ? keys : places(keys.size()), ", "));
        for (int count = is_grouped ? 1 + below(3) : 0; count > 0; --count) outputs.push_back(aggregate());
        const bool is_ordered = one_in(2);
        if (is_ordered) {
            const std::string first = one_in(2)    ? fmt::format("c{}", below(static_cast<int>(outputs.size())))
                                      : is_grouped ? aggregate()
                                                   : value();
            Words order = places(outputs.size());
            order.insert(order.begin(), first);
            for (std::string& key : order) key += among({"", " asc", " desc", " nulls last", " desc nulls first"});
            clauses += fmt::format(" order by {}", fmt::join(order, ", "));
            if (one_in(2)) clauses += fmt::format(" limit {}", below(one_in(2) ? 5 : 200));
        }
        for (int place = 0; std::string & output : outputs) output += fmt::format(" as c{}", place++);
        return {fmt::format("select {} from site{}", fmt::join(outputs, ", "), clauses), is_ordered};
    }

private:
    static Words places(std::size_t count) {
        Words places;
        while (places.size() < count) places.push_back(std::to_string(places.size() + 1));
        return places;
    }
    static std::string phrase(const Words& words) { return fmt::format("({})", fmt::join(words, " ")); }
    static std::string quoted(const std::string& text) {
        return '\'' + std::regex_replace(text, std::regex("'"), "''") + '\'';
    }
    std::string field(const Words& fields) { return fmt::format("<<{0}|\"{0}\">>", among(fields)); }

    std::string small() { return one_in(3) ? std::to_string(around(5)) : field(small_integers); }
    std::string integer(int depth) {
        if (depth == 0 || one_in(2)) return field(one_in(4) ? wide_integers : small_integers);
        if (one_in(8)) return phrase({"-", integer(depth - 1)});
        if (one_in(8)) return phrase({condition(0), "+", small()});
        return phrase({integer(depth - 1), among({"+", "-", "*", "/", "%"}), small()});
    }
    std::string real(int depth) {
        if (depth == 0 || one_in(2)) return field(reals);
        if (one_in(3)) return phrase({integer(0), "/", among({"4.0", "-0.5", "0.0"})});
        return phrase({real(depth - 1), among({"+", "-", "*"}), one_in(2) ? small() : field(reals)});
    }
    std::string number(int depth) { return one_in(3) ? real(depth) : integer(depth); }
    std::string date() {
        const std::chrono::year_month_day day = Dice::date();
        const std::string text =
            fmt::format("{}-{:02}-{:02}", int{day.year()}, unsigned{day.month()}, unsigned{day.day()});
        return quoted(one_in(5) ? text.substr(0, 7) : text);
    }
    std::string value() {
        if (one_in(2)) return number(2);
        if (one_in(4)) return condition(1);
        return field(one_in(2) ? texts : one_in(2) ? dates : Words{"_name", "is_dark", "dark_since", "amps"});
    }
    std::string aggregate() {
        if (one_in(5)) return "count(*)";
        if (one_in(6)) return phrase({"sum(" + integer(1) + ")", among({"+", "/", "%"}), "count(" + value() + ")"});
        const std::string function = among({"sum", "avg", "min", "max", "count"});
        return function + '(' +
               (function == "sum" || function == "avg" ? one_in(6) ? condition(0) : number(2) : value()) + ')';
    }

    // Something to test, and a way to make what it can be compared with.
    std::pair<std::string, std::function<std::string()>> subject() {
        switch (below(8)) {
            case 0:
                return {field(texts), [&] { return one_in(4) ? field(texts) : quoted(among(towns)); }};
            case 1:
                return {field(dates), [&] { return one_in(4) ? field(one_in(4) ? texts : dates) : date(); }};
            case 2:
                return {"mode", [&] { return among({"<<'broken'|-2>>", "<<'off'|0>>", "<<'eco'|1>>", "7"}); }};
            case 3:
                return {"amps", [&] { return fmt::format("{}", below(12) / 10.0); }};
            case 4:
                if (one_in(2)) return {"_name", [&] { return fmt::format("'site/{}'", below(100)); }};
                return {"dark_since", [&] { return std::to_string(first_dark + below(20)); }};
            default:
                return {number(1), [&] { return one_in(4) ? fmt::format("{:.2f}", around(12) / 4.0) : small(); }};
        }
    }

    std::string condition(int depth) {
        if (depth > 0 && one_in(6)) return phrase({"not", condition(depth - 1)});
        if (depth > 0 && !one_in(3)) return phrase({condition(depth - 1), among({"and", "or"}), condition(depth - 1)});
        if (one_in(15)) return "is_dark";
        if (one_in(7)) {
            std::string pattern;
            for (int count = below(4); count >= 0; --count)
                pattern += among({"%", "%", "_", "a", "E", "ö", "l", "!%", "!_", "\\", "1", "京"});
            return phrase({field(one_in(4) ? Words{"_name", "checked"} : texts), among({"like", "not like"}),
                           quoted(pattern), among({"", "escape '!'"})});
        }
        const auto [tested, other] = subject();
        const auto any = [this, other = other] { return one_in(15) ? "null" : other(); };
        if (one_in(6))
            return phrase({one_in(4) ? field({"depot", "tariff.Flat"}) : tested, among({"is null", "is not null"})});
        if (one_in(5)) return phrase({tested, among({"in", "not in"}), phrase({any(), ",", any(), ",", any()})});
        if (one_in(6)) return phrase({tested, among({"between", "not between"}), any(), "and", any()});
        return phrase({tested, among({"=", "<>", "!=", "<", "<=", ">", ">="}), any()});
    }
};

// A real that is whole becomes an integer, since JSON does not tell them apart.
Cell real_cell(double real) {
    const auto whole = static_cast<std::int64_t>(real);
    return static_cast<double>(whole) == real ? Cell(whole) : Cell(real);
}

// Boost's own reading of a real may be off in its last digit.
Table table_in(std::string_view lines) {
    static const std::regex member(R"re("c\d+":("(?:[^"\\]|\\.)*"|[^,}]+)(\}\n)?)re");
    Table table(1);
    for (std::cregex_iterator at(lines.begin(), lines.end(), member); at != std::cregex_iterator(); ++at) {
        const boost::json::value value = boost::json::parse(at->str(1));
        Cell& cell = table.back().emplace_back();
        if (value.is_string()) cell = std::string(value.get_string());
        if (value.is_bool()) cell = std::int64_t{value.get_bool() ? 1 : 0};
        if (value.is_int64()) cell = value.get_int64();
        if (value.is_double()) cell = real_cell(std::stod(at->str(1)));
        if ((*at)[2].matched) table.emplace_back();
    }
    table.pop_back();
    return table;
}

Table run(sqlite3* database, const std::string& sql, std::string_view parameter = {}) {
    sqlite3_stmt* prepared = nullptr;
    EXPECT_EQ(sqlite3_prepare_v2(database, sql.c_str(), -1, &prepared, nullptr), SQLITE_OK)
        << sqlite3_errmsg(database) << ": " << sql;
    const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> statement(prepared, sqlite3_finalize);
    if (!parameter.empty())
        sqlite3_bind_text(prepared, 1, parameter.data(), static_cast<int>(parameter.size()), SQLITE_STATIC);
    Table table;
    int status = 0;
    while ((status = sqlite3_step(prepared)) == SQLITE_ROW) {
        table.emplace_back();
        for (int column = 0; column < sqlite3_column_count(prepared); ++column) {
            Cell& cell = table.back().emplace_back();
            const int type = sqlite3_column_type(prepared, column);
            if (type == SQLITE_INTEGER) cell = std::int64_t{sqlite3_column_int64(prepared, column)};
            if (type == SQLITE_FLOAT) cell = real_cell(sqlite3_column_double(prepared, column));
            if (type == SQLITE_TEXT) cell = reinterpret_cast<const char*>(sqlite3_column_text(prepared, column));
        }
    }
    EXPECT_EQ(status, SQLITE_DONE) << sqlite3_errmsg(database) << ": " << sql;
    return table;
}

}  // namespace

estate::Site random_site(Random& random) {
    const Dice dice{random};
    constexpr std::array modes{estate::Mode::broken, estate::Mode::off, estate::Mode::eco, estate::Mode::on};
    estate::Site site{.feeder = static_cast<std::uint16_t>(dice.below(6)),
                      .history = std::vector<std::int16_t>(dice.below(5), 300),
                      .watts = dice.around(100'000),
                      .serial = random() >> 34U,
                      .phase = static_cast<std::int8_t>(dice.around(3)),
                      .is_dark = dice.one_in(3),
                      .mode = modes.at(dice.below(4)),
                      .installed = dice.date(),
                      .owner = dice.among(towns),
                      .volts = dice.around(1000) / 4.0,
                      .amps = static_cast<float>(dice.below(12)) / 10,
                      .place = dice.place()};
    if (site.is_dark) site.dark_since = Time(std::chrono::microseconds(first_dark + dice.below(20)));
    if (dice.one_in(2)) site.checked = dice.date();
    if (dice.one_in(2)) site.note = dice.among(towns);
    if (dice.one_in(2)) site.depot = dice.place();
    site.tariff = estate::Flat{dice.around(4)};
    if (dice.one_in(2)) site.tariff = estate::Banded{dice.among(towns), dice.around(4)};
    for (const char* const tag : {"", "a", "ab"}) {
        if (dice.one_in(2)) site.tags[tag] = dice.around(4);
    }
    return site;
}

RandomQuery random_query(Random& random) {
    static const std::regex choice("<<([^|]*)\\|([^>]*)>>");
    const auto [text, is_ordered] = Writer(random).query();
    return {std::regex_replace(text, choice, "$1"), std::regex_replace(text, choice, "$2"), is_ordered};
}

JsonRows rows_in(std::string_view lines) {
    JsonRows rows;
    for (std::size_t end = lines.find('\n'); end != std::string_view::npos; end = lines.find('\n')) {
        rows.push_back(boost::json::parse(lines.substr(0, end)));
        lines.remove_prefix(end + 1);
    }
    return rows;
}

Sqlite::Sqlite(std::string_view exported) {
    sqlite3* database = nullptr;
    sqlite3_open(":memory:", &database);
    database_.reset(database, sqlite3_close);
    std::string columns = "value ->> 'process' as _name";
    const Words others{"is_dark", "dark_since", "amps", "depot", "tariff.Flat"};
    for (const Words* const fields : {&small_integers, &wide_integers, &reals, &texts, &dates, &others}) {
        for (const std::string& field : *fields)
            columns +=
                fmt::format(", (value ->> '$.state.{0}'){1} as \"{0}\"", field, fields == &reals ? " * 1.0" : "");
    }
    std::string array = '[' + std::string(exported.substr(0, exported.size() - 1)) + ']';
    std::ranges::replace(array, '\n', ',');
    run(database, fmt::format("create table site as select {} from json_each(?)", columns), array);
}

std::size_t Sqlite::expect_same(const RandomQuery& query, std::string_view lines) const {
    Table expected = run(database_.get(), query.for_sqlite);
    Table given = table_in(lines);
    if (!query.is_ordered) {
        std::ranges::sort(expected);
        std::ranges::sort(given);
    }
    EXPECT_EQ(given, expected) << query.for_tandem;
    return expected.size();
}

}  // namespace tandem::oracle
