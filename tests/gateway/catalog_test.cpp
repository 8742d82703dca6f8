// What a gateway makes of a C++ client's own types.
#include "gateway/catalog.hpp"

#include "gateway/refusal.hpp"
#include "schema/samples.hpp"
#include "tandem/tandem.hpp"

namespace samples {
namespace {

using testing::HasSubstr;

namespace bought {
struct Reading {
    std::int64_t watt_hours = 0;
};
TANDEM_FIELDS(Reading, watt_hours)
}  // namespace bought

namespace sold {
struct Reading {
    std::int64_t watt_hours = 0;
};
TANDEM_FIELDS(Reading, watt_hours)
}  // namespace sold

namespace copied {
struct Reading {
    std::int64_t watt_hours = 0;
};
TANDEM_FIELDS(Reading, watt_hours)

struct Batch {
    std::vector<Nothing> days;
};
TANDEM_FIELDS(Batch, days)
}  // namespace copied

namespace misspelt {
struct Reading {
    std::int64_t watthours = 0;
};
TANDEM_FIELDS(Reading, watthours)
}  // namespace misspelt

struct Day {
    std::array<double, 96> usage{};
};
TANDEM_FIELDS(Day, usage)
struct Batch {
    std::vector<Day> days;
};
TANDEM_FIELDS(Batch, days)

// What would be logged, or why it is refused.
template <class Message>
std::string input(const Message& message) {
    const Schema module = schema_of<Nothing, bought::Reading, Batch>(
        [](detail::Describer& describer, Process& /*process*/) { describer.message<sold::Reading>(); });
    gateway::Catalog catalog;
    catalog.set_modules({.current = "01", .known = {"01"}}, [&](const std::string&) { return module.encoded(); });
    const Schema clients = schema_of<Nothing, Message>();
    try {
        return std::string(catalog.input_from_binary("p/1", encode_message(message), &clients));
    } catch (const gateway::Refusal& refusal) {
        return refusal.what();
    }
}

TEST(Catalog, TakesAClientsCopyOfAStructButNotAnotherOfTheModulesOwn) {
    EXPECT_EQ(input(copied::Reading{500}), encode_message(bought::Reading{500}));
    EXPECT_THAT(input(sold::Reading{500}), HasSubstr("a different struct that is also named Reading"));
}

TEST(Catalog, DescribesTheRuntimesOwnMessagesThoughNoModuleDoes) {
    Buffer json;
    gateway::Catalog().append_json(encode_message(tandem::Undelivered{"p/1", "Reading", "not running"}), json);
    EXPECT_EQ(json.view(), R"({"type":"Undelivered","body":{"name":"p/1","type":"Reading","why":"not running"}})");
}

TEST(Catalog, RefusesAFieldThatTheModuleLacks) {
    EXPECT_THAT(input(misspelt::Reading{500}), HasSubstr(R"(unknown field "watthours")"));
}

TEST(Catalog, StopsFillingInDefaultsAtTheLimitOfAMessage) {
    EXPECT_THAT(input(copied::Batch{std::vector<Nothing>(1'000'000)}),
                HasSubstr("days[1365].usage: the message is over"));
}

}  // namespace
}  // namespace samples
