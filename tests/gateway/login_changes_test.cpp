// What single sign-on keeps in the map stays true and bounded.
#include <gmock/gmock.h>

#include "cluster/coordinator/changes.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Optional;

class LoginChanges : public testing::Test {
protected:
    std::optional<std::string> make(const change::Any& change) {
        ++map.version;
        return apply_change(map, change);
    }
    std::optional<std::string> end_session(std::uint32_t person, WallTime now) {
        return make(change::EndPersonsSession{{person, wire::Fixed64{++serial}, now + 5min}, now});
    }

    Map map;
    const change::SetLogin set{{.terms = {"https://id.example", "tandem"}, .roles = {{"ops"}}}};
    const WallTime start{1000h};
    std::uint64_t serial = 0;
};

TEST_F(LoginChanges, WaitForTheUpgrade) {
    map.protocol = oldest_protocol;
    EXPECT_THAT(make(set), Optional(HasSubstr("tandem upgrade")));
    EXPECT_EQ(map.since_11(), MapOfProtocol11{});
}

TEST_F(LoginChanges, ALateAnswerOfTheProviderBringsNoKeyBack) {
    ASSERT_FALSE(make(set));
    const std::uint64_t version = map.login()->provider.noted_in;
    EXPECT_FALSE(make(change::NoteProvider{{version, {{"new"}}}}));
    EXPECT_TRUE(make(change::NoteProvider{{version, {{"old"}}}}));
    EXPECT_EQ(map.login()->provider.keys.at(0).id, "new");
}

TEST_F(LoginChanges, EndedSessionsAreListedOnlyWhileTheyCouldBeUsed) {
    ASSERT_FALSE(make(set));
    for (std::uint32_t person = 0; person < 12'000; ++person) ASSERT_FALSE(end_session(person, start + person * 1s));
    EXPECT_LT(map.login()->ended_sessions.size(), 400);

    const WallTime outage = start + 12'000s;
    ASSERT_FALSE(make(change::NoteProvider{{.noted_in = map.login()->provider.noted_in, .away_since = outage}}));
    const wire::Fixed64 last{serial};
    ASSERT_FALSE(end_session(0, outage + 20h));
    EXPECT_TRUE(map.login()->has_ended(last));
}

TEST_F(LoginChanges, OnePersonCannotFillTheListOfEndedSessions) {
    ASSERT_FALSE(make(set));
    while (!end_session(7, start)) ASSERT_LT(serial, 100);
    EXPECT_TRUE(map.login()->has_ended(wire::Fixed64{1}));
    for (std::uint32_t person = 8; !end_session(person, start); ++person) ASSERT_LT(person, 3000);
    EXPECT_EQ(map.login()->ended_sessions.size(), 2000);
}

}  // namespace
}  // namespace tandem
