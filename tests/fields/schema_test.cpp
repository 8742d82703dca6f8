#include <fmt/core.h>

#include "schema/samples.hpp"

namespace {
class Cents {
public:
    explicit Cents(std::int32_t count = 7) : count_(count) {}
    [[nodiscard]] std::int32_t count() const { return count_; }

private:
    std::int32_t count_;
};
}  // namespace

template <>
struct tandem::SavedAs<Cents> {
    static std::int32_t save(Cents cents) { return cents.count(); }
    static Cents load(std::int32_t count) { return count < 0 ? throw std::range_error("negative") : Cents(count); }
};

namespace samples {
namespace {

using namespace std::chrono;
using testing::HasSubstr;

template <class T>
struct Holder {
    T held{};
};
template <class T>
constexpr auto tandem_fields(detail::Tag<Holder<T>> /*holder*/) {
    return detail::list_fields("Holder", detail::Field{"held", &Holder<T>::held});
}

// What JSON shows again of what it was given, or else the problem.
template <class T>
std::string through_json(const std::string& held) {
    const Schema schema = schema_of<Holder<T>, Holder<T>>();
    Buffer message;
    Buffer json;
    if (const Problem problem = message_from_json(schema, schema.messages()[0], R"({"held":)" + held + "}", message)) {
        return *problem;
    }
    const std::string again = encode_value(decode_message<Holder<T>>(message.view()).value());
    EXPECT_EQ(value_to_json(schema, schema.messages()[0].type, again, json), std::nullopt);
    return std::string(json.view().substr(8, json.size() - 9));
}

// The state as JSON after a deploy, or else the problem.
template <class To, class From>
std::string deployed_as(const From& held) {
    const Schema from = schema_of<Holder<From>>();
    const Schema to = schema_of<Holder<To>>();
    const TypeId state = to.processes()[0].state;
    Buffer out;
    Buffer json;
    Problem problem = check_upgrade(from, to);
    if (!problem) problem = transcode(from, from.processes()[0].state, encode_value(held), to, state, out);
    if (!problem) problem = value_to_json(to, state, out.view(), json);
    return problem.value_or(std::string(json.view()));
}

TEST(Dates, AreSpeltAsInIso8601) {
    for (const char* date : {R"("2028-02-29")", R"("0000-00-00")", R"("-0001-12-31")", R"("12345-01-01")"}) {
        EXPECT_EQ(through_json<year_month_day>(date), date);
    }
    EXPECT_EQ(through_json<year_month>(R"("2027-01")"), R"("2027-01")");
    EXPECT_EQ(through_json<std::set<month_day>>(R"(["--12-25","--02-29"])"), R"(["--02-29","--12-25"])");
    EXPECT_EQ((through_json<std::tuple<year, month, day, weekday>>("[2027,12,31,0]")), "[2027,12,31,0]");
}

TEST(Dates, ThatTheCalendarLacksAreRefusedFromClientsButKeptInAState) {
    for (const char* date : {"", "2027-1-5", "2027-01-05T00:00", "15.01.2027", "99999-01-01", "2027-257-01"}) {
        EXPECT_THAT(through_json<year_month_day>(fmt::format("\"{}\"", date)), HasSubstr(R"(like "2027-01-15")"));
    }
    EXPECT_THAT(through_json<year_month_day>("20270115"), HasSubstr("expected a string"));
    EXPECT_THAT(through_json<year_month_day>(R"("2027-02-29")"), HasSubstr("the calendar has no"));
    EXPECT_THAT(through_json<month>("13"), HasSubstr("the calendar has no month 13"));
    EXPECT_THAT((through_json<std::map<day, bool>>(R"({"32":true})")), HasSubstr("no day 32"));

    using List = std::vector<year_month_day>;
    const List odd{2027y / 1 / 31 + months(1)};
    const Schema schema = schema_of<Nothing, Holder<List>>();
    EXPECT_THAT(validate_input(schema, schema.processes()[0], encode_message(Holder<List>{odd})).value_or(""),
                HasSubstr("held[0]: the calendar has no year_month_day 2027-02-31"));
    EXPECT_EQ(deployed_as<List>(odd), R"({"held":["2027-02-31"]})");
}

TEST(Dates, AreNoNumbersToADeploy) {
    EXPECT_THAT(deployed_as<std::int64_t>(2027y / 1 / 1), HasSubstr("was year_month_day and is now int64"));
    EXPECT_THAT(deployed_as<month>(day(3)), HasSubstr("was day and is now month"));
    EXPECT_NE(fingerprint_of<Holder<month>>, fingerprint_of<Holder<day>>);
}

TEST(Variants, NeedExactlyOneKnownMember) {
    using Either = std::variant<Phase, bool>;
    for (const char* json : {"{}", R"({"int":1})", R"({"bool":true,"Phase":{}})", R"({"bool":true,"bool":true})"}) {
        EXPECT_THAT(through_json<Either>(json), HasSubstr("exactly one of these members: Phase, bool"));
    }
    EXPECT_THAT(through_json<Either>(R"({"Phase":{"amps":"x"}})"), HasSubstr("Holder.held.Phase.amps"));
    Either either;
    EXPECT_FALSE(decode_value("\2\1", either));
}

TEST(Variants, AlternativesAreMatchedByNameAndTuplesByPlace) {
    using Before = std::variant<std::int8_t, Phase>;
    using After = std::variant<bool, std::string, std::int64_t>;
    EXPECT_EQ(deployed_as<After>(Before(std::int8_t{-3})), R"({"held":{"int":-3}})");
    EXPECT_THAT(deployed_as<After>(Before(Phase{})), HasSubstr("it holds Phase, but the variant has only"));
    EXPECT_THAT(list_changes(schema_of<Holder<Before>>(), schema_of<Holder<After>>()),
                testing::IsSupersetOf({"Holder.held can no longer be Phase", "Holder.held can now be bool"}));

    EXPECT_EQ((deployed_as<std::tuple<std::int64_t, bool>>(std::pair(1, true))), R"({"held":[1,true]})");
    EXPECT_THAT((deployed_as<std::tuple<int, bool, int>>(std::pair(1, true))), HasSubstr("pair and is now tuple of 3"));
}

TEST(SavedAs, ATypeIsWhatItIsSavedAs) {
    EXPECT_EQ((through_json<std::pair<Cents, std::array<Cents, 2>>>("[1,[2,300]]")), "[1,[2,300]]");
    EXPECT_EQ(encode_message(Holder<std::vector<Cents>>{{Cents(300)}}),
              encode_message(Holder<std::vector<int>>{{300}}));
    EXPECT_EQ(deployed_as<Cents>(5), R"({"held":5})");
    Cents cents;
    EXPECT_FALSE(decode_value(encode_value(-1), cents));
}

}  // namespace
}  // namespace samples
