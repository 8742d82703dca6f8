// A key's repeat is known whichever client, build or token of its owner sends it, and nothing else passes for one.
#include <tandem/tandem.hpp>

#include "fixture.hpp"
#include "module/schema/schema.hpp"
#include "speaker.hpp"
#include "support/known_bug.hpp"
#include "support/settled.hpp"

namespace first_build {
enum class Channel : std::uint8_t { bank, card };
struct Pay {
    Channel channel{};
    std::string note;
};
TANDEM_FIELDS(Pay, channel, note)

struct Measure {
    double value = 0;
};
TANDEM_FIELDS(Measure, value)
}  // namespace first_build

namespace second_build {
enum class Channel : std::uint8_t { cash, bank, card };
struct Pay {
    Channel channel{};
    std::string note;
};
TANDEM_FIELDS(Pay, channel, note)
}  // namespace second_build

namespace tandem {
namespace {

class KeyDigests : public GatewayTest {
protected:
    void SetUp() override {
        ASSERT_EQ(cluster.tandem({"deploy", TALLY6_MODULE}).status, 0);
        support::wait_settled(cluster);
    }

    // Each of these says whether the input was taken for the one that has the key.
    template <class Message>
    bool takes_binary(const std::string& key, const Message& message) {
        detail::Describer describer;
        describer.message<Message>();
        Speaker client(connect(), admin_token());
        client.say(from_client::Describe{encode_value(describer.module())});
        for (;;) {
            client.say(from_client::KeyedInput{1, "tally/a", key, encode_message(message)});
            to_client::Any answer;
            while (!std::holds_alternative<to_client::Saved>(answer) &&
                   !std::holds_alternative<to_client::Failed>(answer))
                answer = client.next_of_any_kind();
            const auto* const failed = std::get_if<to_client::Failed>(&answer);
            if (failed == nullptr) return true;
            if (failed->fault == to_client::Fault::busy || failed->fault == to_client::Fault::unknown) continue;
            EXPECT_EQ(failed->fault, to_client::Fault::reused) << failed->detail;
            return false;
        }
    }

    bool takes_json(const std::string& key, const std::string& body, const std::string& token = "",
                    const std::string& type = "Pay") {
        Headers headers{{"Idempotency-Key", key}};
        if (!token.empty()) headers["Authorization"] = "Bearer " + token;
        const rest::Response answer = insist({"POST", "/v1/processes/tally/a/inputs/" + type, body, headers});
        EXPECT_THAT(answer.status, testing::AnyOf(200, 422)) << answer.body;
        return answer.ok();
    }

    std::string token_for(const std::string& body) {
        return std::string(call("POST", "/v1/tokens", body).json().at("token").as_string());
    }
};

TEST_F(KeyDigests, EachClientKnowsTheRepeatOfEveryOther) {
    const std::vector<std::function<bool(const std::string& key, bool is_card)>> clients{
        [&](const std::string& key, bool is_card) {
            using enum first_build::Channel;
            return takes_binary(key, first_build::Pay{is_card ? card : bank, "é"});
        },
        [&](const std::string& key, bool is_card) {
            using enum second_build::Channel;
            return takes_binary(key, second_build::Pay{is_card ? card : bank, "é"});
        },
        [&](const std::string& key, bool is_card) {
            return takes_json(key, fmt::format(R"({{"note":"\u00e9","channel":"{}"}})", is_card ? "card" : "bank"));
        },
        [&](const std::string& key, bool is_card) {
            return takes_json(key, fmt::format(R"({{"note":"é","channel":{}}})", is_card ? 1 : 0));
        }};
    for (std::size_t first = 0; first < clients.size(); ++first) {
        const std::string key = std::to_string(first);
        ASSERT_TRUE(clients[first](key, true));
        for (std::size_t second = 0; second < clients.size(); ++second) {
            EXPECT_TRUE(clients[second](key, true)) << second << " after " << first;
            EXPECT_FALSE(clients[second](key, false)) << second << " after " << first;
        }
    }
    EXPECT_EQ(cluster.state("tally/a").at("total"), clients.size());
}

TEST_F(KeyDigests, NoOtherEnumeratorPassesForANumberThatADeployHasGivenIt) {
    ASSERT_TRUE(takes_json("k", R"({"channel":1,"note":""})"));
    ASSERT_EQ(cluster.tandem({"deploy", TALLY7_MODULE}).status, 0);
    EXPECT_FALSE(takes_json("k", R"({"channel":"bank","note":""})"));
    EXPECT_FALSE(takes_binary("k", second_build::Pay{second_build::Channel::bank}));
    EXPECT_TRUE(takes_json("k", R"({"channel":1,"note":""})"));
}

// As the libraries mark a value beyond 2^53, so that no integer field takes it.
constexpr const char* marked_measure = R"({"value":1700000000123456768.5})";

TEST_F(KeyDigests, AMarkedNumberRepeatsTheValueThatCppSent) {
    ASSERT_TRUE(takes_binary("k", first_build::Measure{1700000000123456768.0}));
    EXPECT_TRUE(takes_json("k", marked_measure, "", "Measure"));
}

using KnownBugKeyDigests = KeyDigests;

TEST_F(KnownBugKeyDigests, CppRepeatsAValueThatAnotherLibraryMarked) {
    ASSERT_TRUE(takes_json("k", marked_measure, "", "Measure"));
    const bool is_repeat = takes_binary("k", first_build::Measure{1700000000123456768.0});
    KNOWN_BUG(EXPECT_TRUE(is_repeat));
}

TEST_F(KeyDigests, TextsDifferByBytesThatAreNotUtf8) {
    ASSERT_TRUE(takes_binary("k", first_build::Pay{.note = "a\xfe"}));
    EXPECT_FALSE(takes_binary("k", first_build::Pay{.note = "a\xff"}));
    EXPECT_TRUE(takes_binary("k", second_build::Pay{second_build::Channel::bank, "a\xfe"}));
}

TEST_F(KeyDigests, AKeyBelongsToItsOwnerWhateverTheTokensRights) {
    ASSERT_TRUE(takes_json("k", "{}", token_for(R"({"name":"till","role":"send","prefix":"tally/"})")));
    EXPECT_TRUE(takes_json("k", "{}", token_for(R"({"name":"stand-in","role":"admin","as":"till"})")));
    EXPECT_FALSE(takes_json("k", "{}", token_for(R"({"name":"other","role":"send","prefix":"tally/"})")));
}

TEST_F(KeyDigests, TheCommandSendsAKeyAsALibraryDoes) {
    for (const std::string key : {R"("row 1")", R"("a\"b")", R"("row 1)"}) {
        const boost::json::object line{
            {"to", "tally/a"}, {"type", "Pay"}, {"body", boost::json::object{}}, {"key", key}};
        ASSERT_TRUE(support::eventually([&] {
            return insist({"POST", "/v1/inputs", serialize(line)}).json().at("status") != "unknown";
        }));
        EXPECT_EQ(cluster.tandem({"send", "tally/a", "Pay", "{}", "--key", key}).status, 0);
    }
    EXPECT_EQ(cluster.state("tally/a").at("total"), 3);
}

}  // namespace
}  // namespace tandem
