#include <gmock/gmock.h>

#include <cstdlib>
#include <ctime>
#include <tandem/zone.hpp>

namespace tandem {
namespace {

using namespace std::chrono;

// NOLINTBEGIN(concurrency-mt-unsafe)
TEST(Zones, AgreeWithTheCLibraryInEveryZoneFrom1900To2100) {
    ASSERT_GT(detail::tandem_zone_count, 300U);
    for (const detail::ZonePlace& place : std::span(detail::tandem_zone_table, detail::tandem_zone_count)) {
        const std::string name = reinterpret_cast<const char*>(detail::tandem_zone_table) + place.name;
        ::setenv("TZ", (":" ZONEINFO "/" + name).c_str(), 1);
        ::tzset();
        const auto expected_at = [](sys_seconds time) {
            std::tm parts{};
            const std::time_t count = time.time_since_epoch().count();
            return seconds(::localtime_r(&count, &parts)->tm_gmtoff);
        };
        const Zone zone(name);
        for (sys_seconds time = sys_days(1900y / 1 / 1); time < sys_days(2100y / 1 / 1); time += days(40)) {
            // The two seconds around a change, if there is one.
            sys_seconds before = time;
            sys_seconds after = time + days(40);
            while (after - before > 1s && expected_at(before) != expected_at(after)) {
                const sys_seconds middle = before + (after - before) / 2;
                (expected_at(middle) == expected_at(before) ? before : after) = middle;
            }
            for (const sys_seconds moment : {before, after}) {
                ASSERT_EQ(zone.offset_at(moment), expected_at(moment)) << name << moment.time_since_epoch().count();
                ASSERT_THAT(Time(moment), testing::AnyOf(zone.to_sys(zone.to_local(moment), Choose::earliest),
                                                         zone.to_sys(zone.to_local(moment), Choose::latest)))
                    << name;
            }
        }
    }
    ::unsetenv("TZ");
    ::tzset();
}
// NOLINTEND(concurrency-mt-unsafe)

TEST(Zones, LocalTimesThatAreSkippedOrRepeated) {
    const Zone berlin("Europe/Berlin");
    EXPECT_EQ(berlin.to_sys(local_days(2027y / 3 / 28) + 2h + 30min), sys_days(2027y / 3 / 28) + 1h);
    const LocalTime twice = local_days(2027y / 10 / 31) + 2h + 30min;
    EXPECT_EQ(berlin.to_sys(twice), sys_days(2027y / 10 / 31) + 30min);
    EXPECT_EQ(berlin.to_sys(twice, Choose::latest), sys_days(2027y / 10 / 31) + 90min);
    EXPECT_EQ(berlin.start_of(2027y / 11 / 1) - berlin.start_of(2027y / 10 / 31), 25h);

    const Zone sao_paulo("America/Sao_Paulo");  // That day began at one o'clock.
    EXPECT_EQ(sao_paulo.to_local(sao_paulo.start_of(2018y / 11 / 4)), local_days(2018y / 11 / 4) + 1h);
}

TEST(Zones, RulesByTheDayOfTheYear) {
    const auto offset = [](sys_seconds time) { return detail::ZoneRule::offset_at("AAA0BBB,J60/0,300\n", time); };
    EXPECT_EQ(offset(sys_days(2028y / 3 / 1) - 1s), 0h);
    EXPECT_EQ(offset(sys_days(2028y / 3 / 1)), 1h);
    EXPECT_EQ(offset(sys_days(2028y / 10 / 27) + 59min), 1h);
    EXPECT_EQ(offset(sys_days(2028y / 10 / 27) + 60min), 0h);
}

TEST(Zones, AnUnknownNameIsRefused) {
    for (const char* name : {"", "Europe", "Europe/Berlinn", "zzz"}) EXPECT_THROW(Zone{name}, std::invalid_argument);
}

}  // namespace
}  // namespace tandem
