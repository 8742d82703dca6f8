// What queries mean, with no runtime: states go straight into a few parts, and those into an answer.
#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>

#include "module/schema/json.hpp"
#include "query/fields.hpp"
#include "query/oracle.hpp"
#include "query/placed_fields.hpp"
#include "query/sql/planner.hpp"

namespace tandem::oracle {
namespace {

using estate::Site;
using testing::HasSubstr;

struct Sites {
    std::vector<Site> all;

    [[nodiscard]] std::string ask(std::string_view sql, bool names_enumerators = false) const try {
        constexpr ShardId shards = 3;
        constexpr std::size_t page_bytes = 100;
        const schema::Schema& schema = estate_module()->schema();
        query::Answer answer(query::sql::plan_query(sql, schema, {}), std::make_shared<std::atomic<std::size_t>>());
        const query::Plan plan = query::decode_plan(wire::encode(answer.query().plan)).value();
        const query::FieldReader reader(schema, schema.find_process("site")->state, plan.fields);
        const auto placed = query::PlacedFields::find(schema, *schema.find_process("site"), plan.fields);
        std::vector<query::Value> cells(plan.fields.size());
        for (ShardId shard = 0; shard < shards; ++shard) {
            query::Part part(plan);
            for (std::size_t place = shard; place < all.size(); place += shards) {
                const std::string name = fmt::format("site/{}", place);
                const std::string state = encode_value(all[place]);
                part.take_letters();
                if (!part.passes_by_name({name, cells})) continue;
                placed&& place % 2 == 0 ? placed->read(&all[place], cells) : reader.read(state, cells);
                part.add({name, cells});
            }
            Buffer stream;
            part.write(stream);
            for (std::size_t at = 0; at < stream.size(); at += page_bytes)
                answer.add(shard, stream.view().substr(at, page_bytes));
        }
        answer.finish();
        Buffer lines;
        answer.write_lines(0, SIZE_MAX, names_enumerators, lines);
        return std::string(lines.view());
    } catch (const query::Failure& failure) {
        return fmt::format("refused: {}", failure.what());
    }

    [[nodiscard]] std::string exported() const {
        const schema::Schema& schema = estate_module()->schema();
        Buffer lines;
        for (std::size_t place = 0; place < all.size(); ++place) {
            lines.append(fmt::format(R"({{"process":"site/{}","state":)", place));
            EXPECT_FALSE(value_to_json(schema, schema.find_process("site")->state, encode_value(all[place]), lines));
            lines.append("}\n");
        }
        return std::string(lines.view());
    }
};

TEST(Oracle, RandomQueriesGiveWhatSqliteGivesOnAnExport) {
    int with_rows = 0;
    for (std::uint64_t seed = 1; seed <= 10 && !HasFailure(); ++seed) {
        Random random(seed + 1000 * static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed)));
        Sites sites;
        while (sites.all.size() < 1 + (seed - 1) * 15) sites.all.push_back(random_site(random));
        const Sqlite sqlite(sites.exported());
        for (int round = 0; round < 300 && !HasFailure(); ++round) {
            const RandomQuery query = random_query(random);
            const std::string lines = sites.ask(query.for_tandem);
            ASSERT_THAT(lines, testing::Not(testing::StartsWith("refused"))) << query.for_tandem;
            with_rows += sqlite.expect_same(query, lines) > 1 ? 1 : 0;
        }
    }
    EXPECT_GT(with_rows, 1000);
}

TEST(Oracle, ConditionsWithoutBracketsAreRefusedOrGroupedAsBySqlite) {
    Random random(1);
    Sites sites;
    while (sites.all.size() < 40) sites.all.push_back(random_site(random));
    const Sqlite sqlite(sites.exported());
    const auto among = [&](std::vector<std::string> words) { return words[random() % words.size()]; };
    const auto value = [&] { return among({"feeder", "phase", "is_dark", "0", "1", "(phase in (0, 1))"}); };
    int answered = 0;
    for (int round = 0; round < 3000 && !HasFailure(); ++round) {
        std::string chain = among({"", "", "not ", "- "});
        chain += round % 8 == 0 ? "owner like '%a%'" : value();
        for (std::uint64_t links = 2 + random() % 2; links > 0; --links) {
            const std::string link =
                among({" = ", " <> ", " < ", " >= ", " + ", " * ", " = not ", " and ", " between 0 and ",
                       " not between 1 and ", " in (0, 2)", " not in (1)", " is null", " is not null"});
            chain += link + (link.ends_with(' ') ? value() : "");
        }
        const std::string sql = fmt::format("select _name as c0, {} as c1 from site", chain);
        const std::string lines = sites.ask(sql);
        if (lines.starts_with("refused")) continue;
        sqlite.expect_same({sql, sql, false}, lines);
        ++answered;
    }
    EXPECT_GT(answered, 1000);
    EXPECT_THAT(sites.ask("select is_dark = phase between 1 and 5 from site"), HasSubstr("in brackets"));
}

}  // namespace

struct Amount {
    std::string digits;
};

}  // namespace tandem::oracle

template <>
struct tandem::SavedAs<tandem::oracle::Amount> {
    static std::string save(const oracle::Amount& amount) { return amount.digits; }
    static oracle::Amount load(const std::string& digits) { return {digits}; }
};
template <>
struct std::numeric_limits<tandem::oracle::Amount> : std::numeric_limits<double> {};

namespace tandem::oracle {

enum class Supply : std::uint8_t { on, off };

struct Account {
    std::string owner;
    Amount paid;
    std::map<std::string, std::optional<Amount>> prices;
    Time read;
    std::chrono::local_time<std::chrono::microseconds> opens;
    std::chrono::microseconds lag{};
    estate::Mode mode{};
    estate::Mode earlier_mode{};
    Supply supply{};
};
TANDEM_FIELDS(Account, owner, paid, prices, read, opens, lag, mode, earlier_mode, supply)

namespace {

TEST(Language, ValuesThatOnlyLookAlikeAreNotCompared) {
    detail::Describer describer;
    describer.module().processes.push_back({.name = "account", .state = describer.type<Account>()});
    describer.append_remarks();
    const schema::Schema schema(encode_value(describer.module()));
    const auto refusal_of = [&](const std::string& sql) -> std::string {
        try {
            std::ignore = query::sql::plan_query(sql, schema, {});
            return "";
        } catch (const query::Failure& failure) {
            return failure.what();
        }
    };
    for (const char* sql : {"select paid as p from account order by p", "select max(prices.day) from account",
                            "select paid > '9' from account", "select paid in ('9.50') from account"})
        EXPECT_THAT(refusal_of(sql), HasSubstr("saved as text")) << sql;
    for (const std::string mixed :
         {"read < opens", "read - opens > 0", "lag + read > opens * 1", "lag - (lag - opens) < read"})
        EXPECT_THAT(refusal_of("select " + mixed + " from account"), HasSubstr("different clocks")) << mixed;
    EXPECT_THAT(refusal_of("select mode = supply from account"), HasSubstr("Supply"));
    EXPECT_EQ(refusal_of("select paid, count(paid), max(owner) from account where paid like '9%' and "
                         "mode = earlier_mode and read - read < opens - opens group by paid"),
              "");
}

TEST(Language, NumbersAndTextAreReadInPlaceUnlessTheyAreSavedAsSomethingElse) {
    const schema::Schema& schema = estate_module()->schema();
    const auto is_placed = [&](const std::vector<query::FieldPath>& paths) {
        return query::PlacedFields::find(schema, *schema.find_process("site"), paths).has_value();
    };
    EXPECT_TRUE(is_placed({{"watts"}, {"mode"}, {"amps"}, {"dark_since"}, {"note"}, {"depot", "zone"}, {"is_dark"}}));
    for (const query::FieldPath& path : {query::FieldPath{"installed"}, {"place"}, {"history"}, {"tags", "a"}})
        EXPECT_FALSE(is_placed({{"watts"}, path})) << path[0];
}

TEST(Language, SumsOfIntegersAreExactBeyond64Bits) {
    const Sites sites{std::vector<Site>(5, {.watts = INT64_MIN, .serial = UINT64_MAX})};
    EXPECT_EQ(sites.ask("select sum(watts) as w, sum(serial) as s, max(serial) - 1 as m from site"),
              "{\"w\":-46116860184273879040,\"s\":92233720368547758075,\"m\":18446744073709551614}\n");
    EXPECT_EQ(
        sites.ask(
            "select count(*) as n from site where serial = 18446744073709551615 and serial < 18446744073709551616.0"),
        "{\"n\":5}\n");
    EXPECT_THAT(sites.ask("select serial * serial from site"), HasSubstr("refused: integer overflow"));
    EXPECT_THAT(sites.ask("select sum(watts * watts) from site"), HasSubstr("refused: integer overflow"));
}

TEST(Language, ASumOfRealsLosesNothingToItsOrder) {
    const Sites sites{{{.volts = 1e100}, {.volts = 1}, {.volts = 2}, {.volts = 4}, {.volts = -1e100}}};
    EXPECT_EQ(sites.ask("select sum(volts) as v from site"), "{\"v\":7}\n");
}

TEST(Language, NumbersThatAreNotFiniteSortLastAndEqualZerosAreOneGroup) {
    const Sites sites{{{.volts = NAN}, {.volts = -0.0}, {.volts = INFINITY}, {.volts = 0}, {.volts = -NAN}}};
    EXPECT_EQ(sites.ask("select volts as v, count(*) as n from site group by v"),
              "{\"v\":0,\"n\":2}\n{\"v\":\"Infinity\",\"n\":1}\n{\"v\":\"NaN\",\"n\":2}\n");
}

TEST(Language, TextWithZeroBytesSortsAsItsBytes) {
    const Sites sites{
        {{.owner = std::string("a\0b", 3)}, {.owner = "a"}, {.owner = std::string("a\0", 2)}, {.owner = "ab"}}};
    EXPECT_EQ(sites.ask("select _name as n from site order by owner desc, 1"),
              "{\"n\":\"site/3\"}\n{\"n\":\"site/0\"}\n{\"n\":\"site/2\"}\n{\"n\":\"site/1\"}\n");
}

TEST(Language, ATimeComparesWithTextThatHasItsOffset) {
    using namespace std::chrono_literals;
    const Time dark = std::chrono::sys_days(2027y / 1 / 15) + 8h;
    const Sites sites{{{.dark_since = dark - 1us}, {.dark_since = dark}, {}}};
    EXPECT_EQ(sites.ask("select _name as n from site where dark_since >= '2027-01-15T09:00+01:00'"),
              "{\"n\":\"site/1\"}\n");
    EXPECT_EQ(sites.ask("select _name as n from site where dark_since in ('2027-01-15 07:59:59.999999Z')"),
              "{\"n\":\"site/0\"}\n");
    EXPECT_THAT(sites.ask("select 1 from site where dark_since < '2027-01-15'"), HasSubstr("is no time"));
}

TEST(Language, TimesAndDurationsCompareExactlyWhateverTheirUnits) {
    using namespace std::chrono_literals;
    const std::chrono::sys_seconds eight = std::chrono::sys_days(2027y / 1 / 15) + 8h;
    const Sites sites{
        {{.dark_since = eight, .billed = eight + 1h, .sampled = eight + 500ns, .lag = 120'000ms, .period = 2min}}};
    for (const std::string truth : {"sampled = '2027-01-15T08:00:00.000000500Z'",
                                    "sampled < '2027-01-15T08:00:00.000000501Z'",
                                    "dark_since < '2027-01-15T08:00:00.000000001Z'",
                                    "billed <> '2027-01-15T09:00:00.000000001Z'",
                                    "billed > '2027-01-15T08:59:59.999999999Z'",
                                    "dark_since < billed",
                                    "billed > sampled",
                                    "sampled between dark_since and billed",
                                    "lag = period",
                                    "lag in (period, 7)",
                                    "lag = 120000",
                                    "billed * 1000000 - dark_since = 3600000000",
                                    "dark_since < billed + 60",
                                    "dark_since - 1 < billed",
                                    "dark_since < +billed",
                                    "-lag = -period",
                                    "lag + lag > period",
                                    "lag / 1000 / 60 = period",
                                    "lag = 60000 * period",
                                    "lag = period * 6e4",
                                    "lag * 2 > lag",
                                    "billed * 1000000 - dark_since > period"})
        EXPECT_EQ(sites.ask("select count(*) as n from site where " + truth), "{\"n\":1}\n") << truth;
    EXPECT_EQ(sites.ask("select max(dark_since) < min(billed) as sooner from site"), "{\"sooner\":true}\n");
    EXPECT_EQ(sites.ask("select sum(lag) = avg(period) as same from site"), "{\"same\":true}\n");
    for (const std::string mixed : {"billed - dark_since", "billed + 1 - dark_since", "lag / period", "lag % period",
                                    "lag * 2 < period", "lag * watts < period"})
        EXPECT_THAT(sites.ask("select " + mixed + " from site"), HasSubstr("multiply one of them first")) << mixed;
}

TEST(Language, AStarGivesTheNameAndEveryFieldAsAnExportDoes) {
    Random random(1);
    const Sites sites{{random_site(random)}};
    const std::string exported = sites.exported();
    const std::string fields = exported.substr(exported.find("\"feeder\""));
    EXPECT_EQ(sites.ask("select * from site"), R"({"_name":"site/0",)" + fields.substr(0, fields.size() - 2) + '\n');
}

TEST(Language, AMapsKeyIsTakenAsItWasWritten) {
    const std::string long_key(63, 'k');
    const Sites sites{
        {{.tags = {{"Zone", 1}, {"zone", 2}, {long_key, 3}, {long_key + "x", 4}, {"a\"#0", 5}, {"select", 6}}}}};
    EXPECT_EQ(sites.ask(fmt::format(R"(select tags.Zone a, tags./**/zone b, tags.ZONE c, tags."{0}x" d, tags.{0}y e, )"
                                    R"(tags."a""#0" f, tags.select g from site)",
                                    long_key)),
              R"({"a":1,"b":2,"c":null,"d":4,"e":null,"f":5,"g":6})"
              "\n");
}

TEST(Language, AValueAndWhatLiesWithinItCanBeSelectedTogether) {
    const Sites sites{{{.depot = estate::Place{"Aue", 4}, .tags = {{"a", 1}, {"b", 2}}}, {}}};
    EXPECT_EQ(sites.ask("select depot.zone z, depot d, tags.b b, tags t, tags.a a from site order by z"),
              R"({"z":null,"d":null,"b":null,"t":{},"a":null})"
              "\n"
              R"({"z":4,"d":{"town":"Aue","zone":4,"height":0},"b":2,"t":{"a":1,"b":2},"a":1})"
              "\n");
}

TEST(Language, ColumnsAreNamedAsTheyWereWritten) {
    const Sites sites{{{.watts = 5, .mode = estate::Mode::eco}}};
    EXPECT_EQ(
        sites.ask(
            R"(SELECT s.WATTS, Place.Town, watts as totalWatts, -3 As "é", watts+1, watts, mode as order FROM Site s;)"),
        R"({"watts":5,"place.town":"","totalWatts":5,"é":-3,"watts + 1":6,"watts_2":5,"order":1})"
        "\n");
    EXPECT_EQ(sites.ask("select COUNT(*), max(mode) from site where watts!=-1 -- all", true),
              "{\"count(*)\":1,\"max(mode)\":\"eco\"}\n");
    EXPECT_EQ(sites.ask("\xEF\xBB\xBFselect watts\r\nfrom site;\r\n"), "{\"watts\":5}\n");
    EXPECT_EQ(sites.ask("select watts * 2 as twice from site where twice = 10 limit all"), "{\"twice\":10}\n");
}

TEST(Language, WhatIsWrongOrUnsupportedIsRefusedByName) {
    const std::vector<std::pair<const char*, const char*>> cases{
        {"", "empty"},
        {"selec 1", "syntax error at or near \"selec\""},
        {"select end from site", "double quotes"},
        {"select user from site", "double quotes"},
        {"select 'open from site", "unterminated"},
        {"select 1", "needs from"},
        {"select from site", "select something"},
        {"select 1 from site; select 2 from site", "one query"},
        {"select 1 from sight", "no process type \"sight\"; the module has: "},
        {"select 1 from order", "no process type \"order\""},
        {"select wats from site", "site has no field \"wats\"; it has: _name, feeder, "},
        {"select place.city from site", "place has no field \"city\"; it has: town, zone, height"},
        {"select watts.x from site", "watts has no field \"x\": its type is int64"},
        {"select 1 from site where mode = 'half'", "has no \"half\""},
        {"select 1 from site where installed > '2027-1-5'", "is not written like"},
        {"select 1 from site where owner = 5", "owner is text, and 5 is an integer"},
        {"select 1 from site where watts", "where needs a condition"},
        {"select 1 from site where watts like '1'", "like needs text"},
        {"select 1 from site where owner like note", "pattern in single quotes"},
        {"select 1 from site where count(*) > 1", "cannot be used in where"},
        {"select sum(owner) from site", "sum needs a number"},
        {"select sum(sum(watts)) from site", "another aggregate"},
        {"select volts % 2 from site", "% needs integers"},
        {"select owner, count(*) from site", "owner must be in group by"},
        {"select 1 from site order by history", "history is a whole list"},
        {"select 1 from site order by 2", "none of the query's 1 columns"},
        {"select 1 from site limit -1", "limit needs"},
        {"delete from site", "delete is not supported"},
        {"update site set watts = 1", "update is not supported"},
        {"select distinct owner from site", "distinct"},
        {"select count(distinct owner) from site", "distinct"},
        {"select owner from site group by owner having count(*) > 1", "having"},
        {"select 1 from site limit 1 offset 1", "offset"},
        {"select 1 from site join purse on true", "join"},
        {"select 1 from site, purse", "join"},
        {"select 1 from (select 1 from site) s", "subquery"},
        {"select 1 from site where watts in (select 1)", "subquery"},
        {"select 1 from site union select 2 from site", "union"},
        {"with s as (select 1) select 1 from s", "with"},
        {"select sum(watts) over () from site", "window"},
        {"select case when true then 1 end from site", "case"},
        {"select lower(owner) from site", "function lower"},
        {"select cast(watts as text) from site", "cast"},
        {"select owner || 'x' from site", "operator ||"},
        {"select history[1] from site", "index"},
        {"select 1 from site where watts = $1", "parameter"},
    };
    for (const auto& [sql, why] : cases)
        EXPECT_THAT(Sites{}.ask(sql), testing::AllOf(testing::StartsWith("refused"), HasSubstr(why))) << sql;
}

TEST(Language, AGarbledQueryIsAnsweredOrRefused) {
    std::vector<std::string> words;
    boost::split(
        words,
        R"(* . , ( ) () - + ' " ; $1 :: [ ] ~ @ -- /* 1e999 0 null true as from select by in like escape is not )"
        R"(any all array row table only over default values at collate interval U&'a' B'1' E'\xff' _name place tags)",
        boost::is_space());
    Random random(1);
    const Sites sites{{random_site(random), random_site(random)}};
    int answered = 0;
    for (int round = 0; round < 5000; ++round) {
        std::vector<std::string> parts;
        boost::split(parts, random_query(random).for_tandem, boost::is_space());
        const auto any_part = [&] { return parts.begin() + static_cast<std::ptrdiff_t>(random() % parts.size()); };
        const std::string word = round % 2 == 0 ? words[random() % words.size()] : *any_part();
        round % 3 == 0 ? *parts.insert(any_part(), word) : *any_part() = word;
        const std::string lines = sites.ask(boost::join(parts, " "));
        if (!lines.starts_with("refused: ")) answered += static_cast<int>(rows_in(lines).size());
    }
    EXPECT_GT(answered, 200);
}

std::string repeated(std::string_view text, int times) {
    std::string all;
    for (; times > 0; --times) all += text;
    return all;
}

TEST(Language, ALongListIsTakenButDeepOrDoublingWorkIsRefused) {
    const Sites sites{{{.watts = -7}}};
    const std::string where = "select count(*) as n from site where ";
    EXPECT_EQ(sites.ask(where + "watts in (" + repeated("-1,", 20'000) + "-7)"), "{\"n\":1}\n");
    EXPECT_EQ(sites.ask(where + repeated("not ", 980) + "true"), "{\"n\":1}\n");
    EXPECT_EQ(sites.ask(where + repeated("1+", 980) + "watts = 973"), "{\"n\":1}\n");
    EXPECT_THAT(sites.ask(where + repeated("1+", 30'000) + "1 = 0"), HasSubstr("may have 1000 names"));
    EXPECT_THAT(sites.ask(where + repeated("(", 100) + "watts" + repeated(" between 0 and 1)", 100)),
                HasSubstr("steps"));
}

TEST(Language, QueriesShareALimitOfMemoryAndGiveBackWhatTheyHeld) {
    const auto all = std::make_shared<std::atomic<std::size_t>>();
    const auto fault_of = [](query::Allowance& allowance, std::size_t bytes) -> std::optional<query::Fault> {
        try {
            allowance.hold(bytes);
            return std::nullopt;
        } catch (const query::Failure& failure) {
            return failure.fault();
        }
    };
    query::Allowance first(all, {100, 150});
    EXPECT_EQ(fault_of(first, 101), query::Fault::too_large);
    EXPECT_EQ(fault_of(first, 100), std::nullopt);
    {
        query::Allowance second(all, {100, 150});
        EXPECT_EQ(fault_of(second, 51), query::Fault::passing);
    }
    EXPECT_EQ(*all, 100);
}

}  // namespace
}  // namespace tandem::oracle
